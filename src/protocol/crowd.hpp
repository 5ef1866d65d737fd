// How a target shares out a link that has too many senders (docs/protocol.md#a-crowded-link).
//
// TCP cannot give a connection less than a packet or two of a queue. With hundreds it times out
// instead, and unevenly. So each sender is told to *rest* after each piece, and all for the same
// time. That time grows while more than a few are trickling at once, and shrinks while fewer are.
// But their queue may be elsewhere. So a connection that shows that it is not behind it is spared.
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
    Instant trickles_from{};       ///< Unless more of its bundle comes by then.
    std::uint32_t counted_in = 0;  ///< A spell.
    /// What it has brought lately, less what it should have brought while it was late.
    std::uint32_t lead_bytes : 30 = 0;
    std::uint32_t has_been_late : 1 = 0;
    std::uint32_t in_bundle : 1 = 0;  ///< After its last read.

    /// A read has brought `count`. `piece_time` is what a piece may take.
    void observe_read(std::size_t count, bool leaves_bundle_open, std::size_t piece_bytes,
                      Duration piece_time, Instant now);
    /// It has shown that it is not behind the crowd's queue.
    [[nodiscard]] bool is_apart(std::size_t piece_bytes) const;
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
  std::atomic<std::uint32_t> spell_{1};
};

}  // namespace stile::protocol
