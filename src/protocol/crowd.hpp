// How a target shares out a link that has too many senders (docs/protocol.md#a-crowded-link).
//
// TCP cannot give a connection less than a packet or two of a queue. With hundreds it times out
// instead, and unevenly. So each sender is told to *rest* after each piece, and all for the same
// time. That time grows while more than a few are trickling at once, and shrinks while fewer are.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "protocol/tuning.hpp"

namespace stile::protocol {

/// One for each of a node's links, shared by its Targets. Any thread may call it: a sample that is
/// lost in a race does no harm.
class Crowd {
 public:
  /// One connection's part in it.
  struct Member {
    Instant trickles_from{};  ///< Unless more of its bundle comes by then.
    Instant counted_at{};
  };

  /// So many have arrived, by any connection.
  void observe_bytes(std::size_t count, Instant now);
  /// The member has had bytes, and waits for more. It has trickled since its `trickles_from`.
  void observe_trickle(Member& member, std::size_t piece_bytes, Instant now);

  /// For each piece. Zero if there is no crowd.
  [[nodiscard]] Duration rest(Instant now) const;

 private:
  [[nodiscard]] std::size_t count(Member& member, Instant now);

  std::atomic<Instant> over_at_{};   // If nobody trickles any more.
  std::atomic<Instant> grown_to_{};  // The time that the rest's growth has used up.

  std::atomic<Rate> link_rate_{Rate(0)};
  std::atomic<std::size_t> bytes_{0};
  std::atomic<Instant> bytes_since_{};

  // Those that have trickled: in this spell of kLongestPieceRest, and in the last.
  std::atomic<std::size_t> members_{0};
  std::atomic<std::size_t> earlier_members_{0};
  std::atomic<Instant> members_since_{};
};

}  // namespace stile::protocol
