// How a target shares a link among too many senders (docs/internals/protocol.md#a-crowded-link).
//
// TCP cannot give a connection less than a packet or two of a queue. With hundreds it times out
// instead, and unevenly. So each sender is told to wait a *pacing delay* after each piece, and all
// for the same time. That time grows while more than a few are trickling at once, and shrinks while
// fewer are. But their queue may be elsewhere. So a connection that shows that it is not behind it
// is spared, and nobody rests for the connections that another machine has beyond those of its own.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "protocol/tuning.hpp"

namespace stile::protocol {

/// One for each of a node's links, shared by its Targets. Any thread may call it: a sample that is
/// lost in a race does no harm.
class Incast {
 public:
  /// One connection's part in it.
  struct Member {
    Instant trickles_from{};       ///< Unless more of its bundle comes by then.
    std::uint16_t counted_in = 0;  ///< A spell.
    std::uint16_t machine = 0;     ///< The driver's: a digest of the address that it comes from.
    /// What it has brought lately, less what it should have brought while it was late.
    std::uint32_t lead_bytes : 29 = 0;
    std::uint32_t has_been_late : 1 = 0;
    std::uint32_t in_bundle : 1 = 0;  ///< After its last read.

    /// A read has brought `count`. `piece_time` is what a piece may take.
    void observe_read(std::size_t count, bool leaves_bundle_open, std::size_t piece_bytes,
                      Duration piece_time, Instant now);
    /// It has shown that it is not behind the incast's queue.
    [[nodiscard]] bool is_apart(std::size_t piece_bytes) const;
  };

  /// So many have arrived, by any connection.
  void observe_bytes(std::size_t count, Instant now);
  /// The member has had bytes, and waits for more. It has trickled since its `trickles_from`.
  void observe_trickle(Member& member, std::size_t piece_bytes, Instant now);

  /// For each piece. Zero if there is no incast.
  [[nodiscard]] Duration pacing_delay(Instant now) const;
  /// The same, or less if most of the incast comes from machines that are busier than the member's.
  [[nodiscard]] Duration pacing_delay_of(const Member& member, Instant now) const;

 private:
  /// How many of its connections have trickled, in this spell and in the last.
  struct alignas(8) Machine {
    std::uint16_t id = 0;
    std::uint16_t members = 0;
    std::uint32_t earlier_members = 0;

    [[nodiscard]] std::size_t size() const {
      return std::max<std::size_t>(members, earlier_members);
    }
  };
  /// So many machines are hardly all slow by themselves, and then all connections rest alike.
  static constexpr std::size_t kMostMachines = 64;

  [[nodiscard]] std::size_t count(Member& member, Instant now);
  void begin_spell(bool follows_the_last, Instant now);
  void count_in_machine(std::uint16_t id);
  [[nodiscard]] Duration outage_until(Instant now) const;

  std::atomic<Instant> over_at_{};   // If nobody trickles any more.
  std::atomic<Instant> grown_to_{};  // The time that the rest's growth has used up.

  std::atomic<Rate> link_rate_{Rate(0)};
  std::atomic<std::size_t> bytes_{0};
  std::atomic<Instant> bytes_since_{};
  std::atomic<Instant> heard_at_{};

  // Those that have trickled: in this spell of kLongestPacingDelay, and in the last.
  std::atomic<std::size_t> members_{0};
  std::atomic<std::size_t> earlier_members_{0};
  std::atomic<Instant> members_since_{};
  std::atomic<std::uint16_t> spell_{1};
  std::array<std::atomic<Machine>, kMostMachines> machines_{};
};

}  // namespace stile::protocol
