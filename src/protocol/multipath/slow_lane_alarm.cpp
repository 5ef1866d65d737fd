#include "protocol/multipath/slow_lane_alarm.hpp"

#include <utility>

#include "protocol/markers.hpp"

namespace stile::protocol {

// Trials make a slow lane look sound for moments, and one stall makes a sound lane look slow. So
// it takes most of the blocks in two spells in a row, in each of which the lane was alive.
void SlowLaneAlarm::observe_block(PathSet& paths, const Striper& striper, std::size_t bytes,
                                  Instant now) {
  const auto spell_bytes = [](const Path& lane) {
    return lane.sent_bytes - lane.bytes_before_spell;
  };
  const bool even = striper.are_even();
  const bool spell_ends = now >= spell_began_ + kStableAfter / 2;
  std::uint64_t even_bytes = 0;
  for (const Path& lane : paths.lanes()) even_bytes += spell_bytes(lane);
  even_bytes /= std::max<std::size_t>(paths.carrying_lanes(), 1);

  for (Path& lane : paths.lanes()) {
    if (!lane.is_up() || lane.fallback) continue;
    const bool poor =
        !lane.works() || (!even && 4 * paths.carriers() * striper.share(lane, bytes) < bytes);
    lane.poor_lead += poor ? 1 : -1;
    if (!spell_ends) continue;
    OriginChannel& channel = *lane.current;
    const bool alive =
        lane.works() || std::max(channel.advanced_at, channel.heard_at) >= spell_began_;
    // Estimates will not do alone: siblings that are on trial make a sound lane look poor.
    if (std::exchange(lane.poor_lead, 0) <= 0 || 4 * spell_bytes(lane) > even_bytes) {
      // One that loses packets looks sound between losses. Only work clears its name.
      if (2 * spell_bytes(lane) >= even_bytes || lane.poor_spells < 2) lane.poor_spells = 0;
    } else if (alive) {
      lane.poor_spells = std::min<std::uint8_t>(lane.poor_spells + 1, 2);
    }
    const bool slow = lane.poor_spells == 2 && alive;
    STILE_RARE_IF(slow, "lanes: a lane is called slow");
    if (std::exchange(channel.slow, slow) != slow) paths.wake(channel);
  }
  if (!spell_ends) return;
  spell_began_ = now;
  for (Path& lane : paths.lanes()) lane.bytes_before_spell = lane.sent_bytes;
}

}  // namespace stile::protocol
