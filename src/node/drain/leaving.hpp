// Which processes are draining, and so get no new work: this node's own, and those that have said
// so.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>

#include "stile/address.hpp"
#include "stile/error.hpp"

namespace stile::node {

/// Every issuing call asks, so asking takes no lock, and one load until anybody has drained. A
/// drain is for good and no incarnation comes back, so an entry goes only when its place is needed.
class Leaving {
 public:
  [[nodiscard]] bool any() const { return any_.load(std::memory_order_acquire); }
  [[nodiscard]] bool is_self() const { return self_; }
  [[nodiscard]] bool has(std::uint64_t process) const;

  void add_self() { any_ = self_ = true; }
  void add(std::uint64_t process);

  /// Whether new work for `process`, which is 0 if that is unknown, may be accepted.
  [[nodiscard]] Status admit(std::uint64_t process, const Address& peer) const {
    return any() ? judge(process, peer) : Status();
  }

 private:
  using Bucket = std::array<std::atomic<std::uint64_t>, 8>;  // The newest first.
  using Table = std::array<Bucket, 512>;

  [[nodiscard]] Status judge(std::uint64_t process, const Address& peer) const;

  std::atomic<bool> any_{false};
  std::atomic<bool> self_{false};
  std::atomic<Table*> table_{nullptr};
  std::mutex adding_;
  std::unique_ptr<Table> owned_;
};

/// Whether work may be for that peer. `process` is the one that the work has met or names. Until
/// there is one, it may be for whoever has a socket of the address that it `dials`.
[[nodiscard]] bool may_be_for(const Address& peer, std::uint64_t process, const Address& dials);

/// Whom a request is for. It is asked under the lock of the queue that takes the request, so a
/// drain either finds it there or has it refused.
struct Recipient {
  [[nodiscard]] Status admit() const {
    return leaving != nullptr ? leaving->admit(process, *peer) : Status();
  }

  const Leaving* leaving = nullptr;  ///< Null if no drain refuses it.
  std::uint64_t process = 0;
  const Address* peer = nullptr;
};

}  // namespace stile::node
