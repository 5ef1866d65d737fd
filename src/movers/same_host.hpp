// The mover between two processes of one user on one machine, by process_vm_readv.
//
// Such a read cannot be recalled. So it fills a private buffer, and takes the lender's *guard*
// last: a random word that close() clears. Only if that is intact are the bytes copied into place.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>

#include "movers/mover.hpp"
#include "os/file.hpp"

namespace stile::movers {

/// If either end cannot read the other, the dialler stays `joining`, and so keeps to bytes.
class SameHostMover final : public Mover {
 public:
  enum class Role : std::uint8_t { dialler, listener };
  /// The same at both ends of one connection. Nobody can make it the same for another.
  using Binding = std::array<std::uint8_t, 32>;

  /// It stays in a core's cache.
  static constexpr std::size_t kScratchBytes = 256 << 10;
  /// A node has thousands of movers, and only those that are inside poll() need a buffer.
  class ScratchOwner {
   public:
    /// The calling thread's, until poll() returns.
    [[nodiscard]] virtual std::span<std::byte, kScratchBytes> scratch() = 0;

   protected:
    ~ScratchOwner() = default;
  };

  /// The dialler's has its first message at once.
  SameHostMover(Role role, const Binding& binding, ScratchOwner& scratch_owner);
  SameHostMover(const SameHostMover&) = delete;
  SameHostMover& operator=(const SameHostMover&) = delete;
  ~SameHostMover() override { close(); }

  [[nodiscard]] Stage stage() const override { return stage_; }
  [[nodiscard]] Bytes take_message() override;
  [[nodiscard]] Status handle_message(Bytes message) override;
  [[nodiscard]] std::optional<Reference> lend(const Place& source) override;
  [[nodiscard]] std::size_t window_bytes() const override;
  void start(PullId id, std::span<const Read> reads, Duration expires) override;
  [[nodiscard]] std::size_t poll(std::span<EndedPull> ended) override;
  void close() noexcept override;

 private:
  /// All zeros says that its sender has no more use for the receiver's socket.
  struct Guard {
    std::uint64_t address = 0;
    std::uint64_t value = 0;
  };
  struct Job {
    PullId id{};
    std::span<const Read> reads;
    Duration expires{};
  };
  class Batch;

  void offer();
  [[nodiscard]] bool meet(const Guard& peers);

  const Role role_;
  const Binding binding_;
  ScratchOwner& scratch_owner_;
  Stage stage_ = Stage::joining;
  std::atomic<std::uint64_t> guard_;
  os::File socket_;  // Until the peer has asked the kernel whose it is.
  std::optional<Guard> unsent_;
  Guard sent_;
  unsigned messages_heard_ = 0;
  pid_t peer_ = 0;
  Guard peers_guard_;
  std::deque<Job> jobs_;
};

}  // namespace stile::movers
