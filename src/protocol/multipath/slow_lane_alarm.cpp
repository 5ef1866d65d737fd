#include "protocol/multipath/slow_lane_alarm.hpp"

#include <utility>

#include "protocol/markers.hpp"

namespace stile::protocol {
namespace {

/// It is longer than the others by more than its answers usually wait.
bool is_surely_long(const Path& lane, const Striper& striper) {
  const Duration waits = lane.rtt.smoothed() - std::max(lane.rtt.minimum(), lane.rtt.least_ever());
  return lane.rtt.is_minimum_sure() && striper.detour(lane) > waits;
}

// Puts are timed until they reach the target's socket, but replies until our thread has read them.
// Where threads set the pace, any request takes as long as another. So a sound lane seems as much
// slower as it is asked for less, which in a trial is an eighth.
bool is_surely_slower(const Path& lane, const PathSet& paths, Direction way) {
  const auto keeps_up = [&](const Path& each) { return !each[way].is_measured(); };
  const unsigned margin = paths.carriers_that(keeps_up).any() ? 16 : 4;
  const auto is_faster = [&](const Path& each) {
    if (way == Direction::out) return each[way].rate() > lane[way].rate() * 2;
    return &each != &lane && each[way].proven() > lane[way].shown_rate() * margin;
  };
  return paths.carriers_that(is_faster).any();
}

// The striper acts on any estimate, since a wrong guess costs it little. But on a busy host the
// waits for threads get into them, and nobody should be sent to look at a cable for that.
bool is_to_blame(const Path& lane, const PathSet& paths, const Striper& striper) {
  return is_surely_long(lane, striper) || is_surely_slower(lane, paths, striper.way());
}

}  // namespace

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
    const bool shunned =
        lane.works() && !even && 4 * paths.carriers() * striper.share(lane, bytes) < bytes;
    if (shunned && lane.poor_spells < 2 && striper.detour(lane) > 0ns &&
        !lane.rtt.is_minimum_sure())
      paths.probe(*lane.current, now);
    const bool poor =
        !lane.works() || lane.fails_trials || (shunned && is_to_blame(lane, paths, striper));
    lane.poor_lead += poor ? 1 : -1;
    if (!spell_ends) continue;
    OriginChannel& channel = *lane.current;
    const bool alive = lane.works() ||
                       std::max(channel.delivery.advanced_at(), channel.heard.at()) >= spell_began_;
    // Estimates will not do alone: siblings that are on trial make a sound lane look poor.
    if (std::exchange(lane.poor_lead, 0) <= 0 || 4 * spell_bytes(lane) > even_bytes) {
      // One that loses packets looks sound between losses. Only work clears its name.
      if (2 * spell_bytes(lane) >= even_bytes || lane.poor_spells < 2) lane.poor_spells = 0;
    } else if (alive) {
      lane.poor_spells = lane.poor_spells == 0 ? 1 : 2;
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
