// A socket with a bad network behind it, on demand.
//
// Whoever uses it sees only what a real fault would show: writes are taken until
// a buffer's worth has piled up, reads find nothing, or the connection is reset.
#pragma once

#include <atomic>
#include <cstdint>
#include <forward_list>
#include <memory>
#include <utility>

#include "lanes/carrier.hpp"
#include "lanes/fault_table.hpp"
#include "lanes/socket.hpp"
#include "os/pages.hpp"

namespace stile::lanes {

/// What to wait for before trying again.
struct Interest {
  bool readable = false;
  bool writable = false;
  bool hangup = false;
  Instant until = kNever;
};

class FaultySocket {
 public:
  FaultySocket(Socket socket, const FaultTable& faults, Path path);
  ~FaultySocket() {
    if (carrier_) carrier_->finish(std::move(socket_));
  }

  /// From now on that moves the bytes. Not while a stall holds_bytes() of the socket's.
  void carry_by(std::unique_ptr<Carrier> carrier) { carrier_ = std::move(carrier); }
  [[nodiscard]] bool holds_bytes() const { return !held().empty(); }
  [[nodiscard]] bool has_carrier() const { return carrier_ != nullptr; }
  [[nodiscard]] bool carrier_has_failed() const { return carrier_ && carrier_->has_failed(); }
  [[nodiscard]] std::string carrier_failure() const { return carrier_->failure(); }

  /// For when the handshake has told more than was known.
  void identify(const Path& path);

  /// Catches up with the faults, and delivers what a stall has let go of.
  /// Returns an errno if the connection has been killed.
  [[nodiscard]] int service();
  /// Whether it has delivered such bytes since the last call. A network would not have waited for
  /// our thread, so those bytes are late through no fault of the lane's.
  [[nodiscard]] bool take_release() { return std::exchange(released_, false); }

  [[nodiscard]] IoResult read(std::span<const MutableBytes> into);
  [[nodiscard]] IoResult write(std::span<const Bytes> from, Sending how = Sending::copy);

  [[nodiscard]] bool has_faults() const { return sent_.faulty() || received_.faulty(); }
  /// For payload that a mover is to bring in beside the socket. False if a fault is in its way.
  [[nodiscard]] bool admit_pull(std::size_t bytes);

  /// Narrows or widens what the user wants to what there is any point in. The result is
  /// for the socket; a carrier is told the rest.
  [[nodiscard]] Interest filter(Interest wanted) const;

  /// May be called from any thread.
  [[nodiscard]] std::size_t unread_bytes() const {
    if (deaf_) return 0;
    return carrier_ ? carrier_->unread_bytes() : socket_.unread_bytes();
  }

  /// The network would still be holding bytes, or hiding the hang-up. Whoever has
  /// finished with the connection goes on calling service() until this is false.
  [[nodiscard]] bool must_linger() const;

  void limit_bursts(std::size_t bytes) { socket_.limit_bursts(bytes); }

  [[nodiscard]] const Socket& socket() const { return socket_; }
  [[nodiscard]] const Path& path() const { return path_; }

 private:
  struct Direction {
    // Each one's `after_bytes` counts down. An empty list costs a connection only a pointer.
    std::forward_list<FaultTable::Effect> effects;
    bool severed = false;  // It has lost bytes, and never resumes.

    [[nodiscard]] bool faulty() const { return !effects.empty(); }
    [[nodiscard]] bool shut() const { return allowance() == 0; }
    /// A drop that has begun outweighs a stall.
    [[nodiscard]] bool stalled() const { return shut() && !dropping(); }
    [[nodiscard]] bool dropping(bool both_ways = false) const;
    [[nodiscard]] std::size_t allowance() const;
    void passed(std::size_t bytes);
    /// Those that it had already keep their counts.
    void adopt(std::forward_list<FaultTable::Effect> current);
  };

  struct Store {
    explicit Store(bool much);

    MappedPages pages;
    MutableBytes held;
  };

  [[nodiscard]] MutableBytes held() const { return store_ ? store_->held : MutableBytes(); }
  void refresh();
  void sever(Direction& direction);
  [[nodiscard]] IoResult send(std::span<const Bytes> from, Sending how = Sending::copy);
  [[nodiscard]] std::size_t absorb(std::span<const Bytes> from, std::size_t skip);
  void hold(Bytes more, bool much);
  [[nodiscard]] IoResult receive(std::span<const MutableBytes> into, std::size_t limit);
  [[nodiscard]] IoResult read_and_lose();

  Socket socket_;
  std::unique_ptr<Carrier> carrier_;
  const FaultTable& faults_;
  Path path_;

  std::uint64_t seen_version_;
  Instant changes_at_ = kNever;
  std::unique_ptr<Store> store_;  // Holding bytes is the network's work, and must cost us little.
  [[no_unique_address]] Direction sent_;
  std::uint32_t lost_bytes_ = 0;
  [[no_unique_address]] Direction received_;
  bool released_ = false;
  bool killed_ = false;
  bool hangup_hidden_ = false;
  std::atomic<bool> deaf_{false};
};

}  // namespace stile::lanes
