// The processes in which a write of this node's may have been under way when another process
// answered its endpoint's reset. All of a node's endpoints share this, from any threads.
//
// Expiry cannot stop a copy that has begun. So before the node sends such a process anything more,
// by any endpoint, a hello makes it drop the node's earlier connections and finish their copies.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>

#include "protocol/ids.hpp"

namespace stile::protocol {

class Debts {
 public:
  /// The debts to so many processes. An older one is taken to be owed to every process.
  static constexpr std::size_t kRemembered = 256;

  /// Debts are numbered from one.
  struct Statement {
    std::uint32_t count = 0;   ///< To anybody, ever.
    std::uint32_t cutoff = 0;  ///< The latest that may be to this process, or zero.
  };

  /// It takes no memory.
  void add(Incarnation process);
  /// For an unknown process, the cutoff is only of what is owed to every one.
  [[nodiscard]] Statement statement(Incarnation process) const;
  /// It takes no lock.
  [[nodiscard]] std::uint32_t count() const { return count_.load(std::memory_order_acquire); }

 private:
  struct Debt {
    Incarnation process{};
    std::uint32_t number = 0;
  };

  mutable std::mutex mutex_;
  std::atomic<std::uint32_t> count_{0};
  std::uint32_t forgotten_ = 0;
  std::array<Debt, kRemembered> latest_{};  // To each process.
};

}  // namespace stile::protocol
