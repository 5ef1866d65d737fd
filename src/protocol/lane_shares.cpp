// How much of a block each lane should take, so that they all finish it at once.
#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "protocol/lane_table.hpp"
#include "protocol/markers.hpp"

namespace stile::protocol {

/// The lanes as vessels of different widths, some of them part full, and a block poured over them.
class LaneTable::Pouring {
 public:
  void add(Rate rate, std::uint64_t ahead_bytes) { vessels_[count_++] = {rate, ahead_bytes}; }

  /// When they would finish `bytes` more, shared out as well as can be.
  [[nodiscard]] Duration level(std::uint64_t bytes) const {
    Duration level = Duration::max();
    // A lane that is busy until after that gets none, which lowers the level for the rest.
    for (std::size_t round = 0; round < count_; ++round) {
      Rate rate(0);
      std::uint64_t total_bytes = bytes;
      for (const Vessel& vessel : std::span(vessels_).first(count_)) {
        if (vessel.rate.time_for(vessel.ahead_bytes) > level) continue;
        rate = rate + vessel.rate;
        total_bytes += vessel.ahead_bytes;
      }
      level = std::min(level, rate.time_for(total_bytes));
    }
    return level;
  }

 private:
  struct Vessel {
    Rate rate{0};
    std::uint64_t ahead_bytes = 0;
  };

  std::array<Vessel, kMaxLanes + kMaxStreams> vessels_;
  std::size_t count_ = 0;
};

// Less than the time that it takes to notice a stall is noise.
Duration LaneTable::detour(const Lane& lane) const {
  const Duration longer = lane.estimate.round_trip() - round_trip();
  return longer < std::max(tuning_.reissue_after, round_trip() / 4) ? 0ns : longer;
}

// One with a queue is not like one without. Its socket would take the whole window, and the window
// would then shrink to that one lane's pace.
bool LaneTable::are_alike(const Lane& a, const Lane& b) const {
  const auto queue = [](const Lane& lane) {
    return lane.estimate.is_measured()
               ? lane.estimate.rate().time_for(lane.current->unarrived_bytes())
               : 0ns;
  };
  const Rate slower = std::min(a.estimate.rate(), b.estimate.rate());
  const Rate faster = std::max(a.estimate.rate(), b.estimate.rate());
  const bool same = slower * 4 >= faster * 3 && detour(a) == detour(b) &&
                    std::chrono::abs(queue(a) - queue(b)) < tuning_.reissue_after;
  return same || differ_little_beside_the_wait(a, b);
}

// Estimates leave out the wait for a thread. Where that is most of the time, a lane that is a
// little nearer would win every piece, and the endpoint have one connection's share of the thread.
bool LaneTable::differ_little_beside_the_wait(const Lane& a, const Lane& b) const {
  if (a.estimate.is_measured() || b.estimate.is_measured()) return false;
  const auto block_time = [&](const Lane& lane) {
    return lane.estimate.rate().time_for(ahead_bytes(lane) + tuning_.opening_bytes);
  };
  return std::chrono::abs(block_time(a) - block_time(b)) < (usual_wait_ - round_trip()) / 2;
}

bool LaneTable::are_even() const {
  const Lane* first = nullptr;
  return std::ranges::all_of(streams_, [&](const Lane& lane) {
    if (!carries_data(lane)) return true;
    if (first == nullptr) first = &lane;
    return are_alike(*first, lane);
  });
}

// A round trip that is longer counts as the bytes that could be sent meanwhile.
std::uint64_t LaneTable::ahead_bytes(const Lane& lane) const {
  return lane.current->unarrived_bytes() + lane.estimate.rate().bytes_in(detour(lane));
}

std::size_t LaneTable::share(const Lane& taker, std::size_t block_bytes) const {
  if (are_even()) return (block_bytes + carriers() - 1) / carriers();
  Pouring pouring;
  for (const Lane& lane : streams_) {
    const Rate rate = lane.estimate.rate();
    if (carries_data(lane)) pouring.add(rate, rate.bytes_in(detour(lane)));
  }
  return taker.estimate.rate().bytes_in(pouring.level(block_bytes) - detour(taker));
}

// Lanes that are alike go as one, so that whichever has a thread first can take the work.
std::size_t LaneTable::allotment(const Lane& taker, std::size_t bytes, const Lanes& able) const {
  const std::size_t piece_bytes = tuning_.piece_bytes;
  Pouring pouring;
  Rate pooled_rate(0);
  std::uint64_t pooled_bytes = 0;
  Duration own_finish = Duration::max();  // Of one more piece.
  Duration others_finish = Duration::max();
  for (std::size_t at = 0; at < streams_.size(); ++at) {
    const Lane& lane = streams_[at];
    if (!able[at]) continue;
    const Rate rate = lane.estimate.rate();
    const Duration finish = rate.time_for(ahead_bytes(lane) + piece_bytes);
    if (are_alike(lane, taker)) {
      pooled_rate = pooled_rate + rate;
      pooled_bytes += ahead_bytes(lane);
      own_finish = std::min(own_finish, finish);
    } else {
      pouring.add(rate, ahead_bytes(lane));
      others_finish = std::min(others_finish, finish);
    }
  }
  if (others_finish == Duration::max()) return SIZE_MAX;
  pouring.add(pooled_rate, pooled_bytes);
  const std::uint64_t room = pooled_rate.bytes_in(pouring.level(bytes));
  const std::size_t pieces = (room - std::min(room, pooled_bytes)) / piece_bytes;
  // The lane that would finish a piece first always takes it, so work never waits for nobody.
  return piece_bytes * std::max<std::size_t>(pieces, own_finish <= others_finish ? 1 : 0);
}

// Estimates are mostly of the other direction, and connections that share a queue differ tenfold.
// So each lane asks for little at a time, and for more as its replies come. One that crawls then
// holds a piece, and not the window.
std::size_t LaneTable::pull_room(const Lane& lane, Sequence next) const {
  std::size_t room =
      std::max(tuning_.piece_bytes, lane.pull_rate.bytes_in(2 * (kQueueTime + round_trip())));
  const Ring<Flight>& flights = lane.current->flights;
  for (auto at = flights.head(); at != flights.tail() && room > 0; ++at) {
    // A reissue does not wait for later work, which may be waiting for it.
    const Flight& flight = flights[at];
    if (flight.pulls && flight.range.begin < next) room -= std::min(room, flight.bytes);
  }
  return room;
}

// No piece is waited for beyond kStoppedAfter. So one now and then costs little, and shows whether
// a lane that has been left out is still slow.
std::size_t LaneTable::pull_lag_bytes(const Lane& lane, const Lanes& able) const {
  const Instant tried_at = std::max(lane.current->pulled_at, lane.current->dialled_at);
  if (lane.pull_rate == Rate(0) || tried_at < progress_at_ - 8 * kStoppedAfter) return 0;
  const Duration time = std::min(lane.pull_rate.time_for(tuning_.piece_bytes), kStoppedAfter);
  std::size_t lag_bytes = 0;
  for (std::size_t at = 0; at < streams_.size(); ++at) {
    const Lane& other = streams_[at];
    if (!able[at] || other.pull_rate <= lane.pull_rate) continue;
    const std::size_t bytes = other.pull_rate.bytes_in(time);
    lag_bytes += bytes - std::min(bytes, other.current->flight_bytes + tuning_.piece_bytes);
  }
  return lag_bytes;
}

void LaneTable::spare_routes(bool sparing) {
  if (std::exchange(sparing_, sparing) || sparing) choose_standbys();
}

// Connections between the same two addresses meet the same queues. Where those are the limit,
// several carry no more than one does, and lose more packets, each of which holds up the fence.
// The one in use stays so until they choose afresh, in case something does tell them apart.
// But reissues do not wait for room in its socket, since all that is in there waits for them.
void LaneTable::choose_standbys(bool afresh) {
  const auto merit = [&](const Lane& lane) {
    const bool can_reissue = !orphans_.empty() && !lane.current->blocked;
    return std::tuple(can_reissue, !afresh && !lane.stands_by, lane.estimate.rate());
  };
  const auto shares_route = [&](const Lane& lane) {
    return sparing_ && !lane.fallback && works(lane.current) && lane.current->route != 0;
  };
  Lanes beaten;
  for (std::size_t at = 0; at < lane_count_; ++at) {
    const Lane& lane = streams_[at];
    beaten[at] = shares_route(lane) && std::ranges::any_of(lanes(), [&](const Lane& other) {
                   return shares_route(other) && other.current->route == lane.current->route &&
                          std::pair(merit(other), &lane) > std::pair(merit(lane), &other);
                 });
  }
  STILE_RARE_IF(beaten.any(), "lanes: a lane stands by");
  for (std::size_t at = 0; at < lane_count_; ++at) streams_[at].stands_by = beaten[at];
  for (Lane& stream : extra_streams()) {
    stream.stands_by = !backlog_lasts() || stream.gone || stream.current == nullptr ||
                       !carries_data((*this)[stream.current->lane]);
  }
}

// Trials make a slow lane look sound for moments, and one stall makes a sound lane look slow. So
// it takes most of the blocks in two spells in a row, in each of which the lane was alive.
void LaneTable::note_block(std::size_t bytes, Instant now) {
  begin_trials(now);  // Gets bring no reports.
  const bool even = are_even();
  const bool spell_ends = now >= spell_began_ + kStableAfter / 2;
  std::uint64_t all_kib = 0;
  for (const Lane& lane : lanes()) all_kib += lane.spell_kib();
  for (Lane& lane : own_lanes()) {
    if (lane.current == nullptr || !lane.current->is_up() || lane.fallback) continue;
    const bool poor =
        carries_data(lane) ? !even && 4 * carriers() * share(lane, bytes) < bytes : !lane.stands_by;
    lane.poor_lead += poor ? 1 : -1;
    if (!spell_ends) continue;
    const bool alive = std::max(lane.current->advanced_at, lane.current->heard_at) >= spell_began_;
    // Estimates will not do alone: siblings that are on trial make a sound lane look poor.
    const bool starved = 4 * carrying_lanes() * lane.spell_kib() <= all_kib;
    if (std::exchange(lane.poor_lead, 0) <= 0 || !starved) {
      // One that loses packets looks sound between losses. Only work clears its name.
      const bool worked = 2 * carrying_lanes() * lane.spell_kib() >= all_kib;
      if (worked || lane.stands_by || lane.poor_spells < 2) lane.poor_spells = 0;
    } else if (alive || carries_data(lane)) {
      lane.poor_spells = std::min<std::uint8_t>(lane.poor_spells + 1, 2);
    }
    const bool slow = lane.poor_spells == 2 && (alive || carries_data(lane));
    STILE_RARE_IF(slow, "lanes: a lane is called slow");
    if (std::exchange(lane.current->slow, slow) != slow) wake(*lane.current);
  }
  if (!spell_ends) return;
  spell_began_ = now;
  for (Lane& lane : streams_) lane.kib_before_spell += lane.spell_kib();
  choose_standbys(true);
}

}  // namespace stile::protocol
