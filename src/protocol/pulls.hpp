// Payload by reference (docs/internals/movers.md): a put, or the reply to a get, says where its
// bytes are, and the end that owns the destination pulls them. This is what both ends share.
//
// A driver that gives a channel a Lender owes it four things:
//   - It asks poll_pull() until there is none, after every wakeup, read, copy and end_pull(), and
//     at the channel's pulls_due(). It first passes on every pull that has ended.
//   - It calls handle_broken() as soon as the connection or the mover has failed.
//   - It calls handle_closed() only once the mover has closed. That ends the remaining pulls.
//   - It calls handle_stuck() if the mover's device has kept it from closing for two seconds.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <list>
#include <optional>
#include <vector>

#include "protocol/ids.hpp"
#include "protocol/target_memory.hpp"
#include "values/reference.hpp"
#include "values/time.hpp"

namespace stile::protocol {

/// A channel's mover, as the protocol sees it. It is asked under the driver's lock, and only in
/// calls for that channel, so it makes no system call.
class Lender {
 public:
  /// Nothing, if the bytes are to go in the stream. A first request is the time to join.
  [[nodiscard]] virtual std::optional<Reference> lend(const Place& source) = 0;
  /// Likewise, for the destination of a get.
  [[nodiscard]] virtual bool will_pull(const Place& destination) = 0;
  /// A peer that sends a reference before then is refused.
  [[nodiscard]] virtual bool is_open() const = 0;

  /// In a call for any channel, once it has lent: a source may still be read, though a duplicate
  /// has settled its operation. The channel is then about to close.
  [[nodiscard]] virtual bool is_reading_in_vain() const { return false; }

  /// For the peer's mover, or empty. begin_write() asks, and copies it. At most kMaxMoverBytes.
  [[nodiscard]] virtual Bytes take_message() = 0;
  /// False if it is malformed.
  [[nodiscard]] virtual bool handle_message(Bytes message) = 0;

  /// At a target, for the pin of a pull or a loan. A driver that revokes without the lock keeps it,
  /// and gives a stand-in. It may let go of the real one once the mover has closed.
  [[nodiscard]] virtual RegionPin keep(RegionPin pin) { return pin; }

 protected:
  ~Lender() = default;
};

/// The References for one operation, as they are sent: one for each of its places.
class Sources {
 public:
  void add(const Reference& source);
  /// False unless all of it can be lent.
  [[nodiscard]] bool lend(Lender& lender, const Layout& source);
  [[nodiscard]] Bytes bytes() const { return Bytes(bytes_).first(size_bytes_); }

 private:
  std::array<std::byte, wire::kMaxListedPages * sizeof(Reference)> bytes_;
  std::size_t size_bytes_ = 0;
};

/// Consecutive operations, however many pages they are. From poll_pull() to end_pull() its driver
/// may read the first four fields, from any thread.
struct Pull {
  Range operations;
  std::vector<Read> reads;             ///< Their bytes, in order.
  Duration expires = Duration::max();  ///< By the BootClock.
  Device* device = nullptr;            ///< That of a target's destinations, if they are on one.

  std::size_t size_bytes = 0;
  std::vector<RegionPin> pins;

  /// For the operation at `operations.end`. `sources` has a Reference for each place.
  void add(Bytes sources, const Layout& destination);
};

/// The pulls of one channel that are under way, and whether they are getting anywhere.
class Pulls {
 public:
  /// They are searched for each duplicate.
  static constexpr std::size_t kMost = 16;

  [[nodiscard]] bool empty() const { return under_way_.empty(); }
  [[nodiscard]] bool is_full() const { return under_way_.size() >= kMost; }
  [[nodiscard]] const std::list<Pull>& all() const { return under_way_; }
  [[nodiscard]] bool contains(Sequence operation) const;
  /// The first operation that any of them has, or none.
  [[nodiscard]] Sequence oldest() const;
  /// When one last ended, or was started while there was none. Never, until the mover has it.
  [[nodiscard]] Instant moved_at() const { return moved_at_; }
  /// When they will have stood still for so long, or never.
  [[nodiscard]] Instant overdue_at(Duration timeout) const;

  [[nodiscard]] Pull& begin(Sequence first);
  /// The driver is back for more. Until then any delay was its thread's, and not the lane's.
  void note_started(Instant now) { moved_at_ = std::min(moved_at_, now); }
  void end(const Pull& pull, Instant now) noexcept;
  void trim() { spare_.clear(); }

 private:
  std::list<Pull> under_way_;
  std::list<Pull> spare_;  // So that a steady stream allocates nothing.
  Instant moved_at_{};
};

/// A channel whose pulls stand still for so long, beyond its round trips, is closed.
inline constexpr Duration kPullTimeout = std::chrono::milliseconds(100);
/// The same, once a duplicate waits for one of them. A revocation waits no longer either.
inline constexpr Duration kContestedPullTimeout = std::chrono::milliseconds(1);

/// Keeps a lane to bytes while its movers keep failing. The driver has one for each lane of a peer.
class JoinBackoff {
 public:
  [[nodiscard]] bool allows_joining(Instant now) const { return now >= retry_at_; }
  [[nodiscard]] Instant retry_at() const { return retry_at_; }
  /// A connection whose mover began to join at `joined_at` has ended while work waited.
  void handle_lost(Instant joined_at, Instant now);

 private:
  Duration delay_{};
  Instant retry_at_{};
};

}  // namespace stile::protocol
