// Which lanes take the next operations, and how much each takes.
//
// Lanes are not given work; they take it, a bundle at a time, whenever their
// socket has room. Where they are not alike, each takes only what it would finish first.
#include <algorithm>

#include "protocol/origin.hpp"

namespace stile::protocol {
namespace {

/// More than this, and it is not a block but a stream, which needs no planning.
constexpr std::size_t kMostSmallPerStripe = 64;

}  // namespace

// Wakes as many lanes as there are bundles for. A stream of small operations
// therefore stays on one lane, where it costs one system call a batch.
void Origin::invite_lanes(OriginChannel* running) {
  const Range run = next_run();
  const PathSet::Mask takers = run.empty() ? PathSet::Mask() : takers_of(run.begin);
  if (running != nullptr && !running->output.is_blocked() && !takers[paths_.place(*running)])
    running->invited = false;
  if (takers.none()) return;
  const auto lanes = paths_.all();
  std::size_t wanted = lanes.size();
  if (run.begin == unsent_) {
    const auto bytes = has_backlog() ? std::min<std::uint64_t>(unsent_bytes_, window_room()) : 0;
    wanted = std::max<std::size_t>(1, bytes / least_share());
  }

  const auto is_free = [&](const OriginChannel* channel) {
    return channel != nullptr && takers[paths_.place(*channel)] && !channel->output.is_blocked();
  };
  std::size_t invited = std::count_if(lanes.begin(), lanes.end(), [&](const auto& lane) {
    return is_free(lane.current) && lane.current->invited;
  });
  // Start with a lane that is awake anyway, or else with the one used last.
  const std::size_t first = running != nullptr ? paths_.place(*running) : raw(last_lane_);
  for (std::size_t step = 0; step < lanes.size() && invited < wanted; ++step) {
    OriginChannel* channel = lanes[(first + step) % lanes.size()].current;
    if (!is_free(channel) || channel->invited) continue;
    channel->invited = true;
    paths_.wake(*channel);
    ++invited;
  }
}

// A block is done when its slowest lane is, and the target cannot start on the
// next before then. So each lane should get its share of each, in one write.
Origin::Stripe Origin::plan_stripe(Range run) const {
  const std::size_t carriers = paths_.carriers();
  const std::size_t most_bytes = carriers * 4 * tuning_.bundle_bytes;
  const Sequence barrier = queue_[run.begin].barrier;
  std::size_t bytes = 0;
  std::size_t small_operations = 0;
  Sequence end = run.begin;
  for (; end < run.end && bytes < most_bytes && small_operations < kMostSmallPerStripe; ++end) {
    const Operation& operation = queue_[end];
    if (!operation.is_bulk() && operation.payload_bytes() <= wire::kMaxInlineBytes)
      ++small_operations;
    if (operation.payload_bytes() == 0) continue;
    // A put in the next epoch. Releases have barriers of their own, and no payload.
    if (operation.barrier != barrier && bytes > 0) break;
    bytes += operation.payload_bytes();
  }
  // Blocks that are too small to be worth sharing go several to a bundle.
  if (carriers < 2 || bytes < 2 * tuning_.bundle_bytes) return {};
  return {.range = {run.begin, end},
          .bytes = bytes,
          .left_bytes = bytes,
          .behind_a_fence = barrier > queue_.floor()};
}

// A suspect is judged at its next turn. With new work it would be acquitted, and waited for again.
PathSet::Mask Origin::able_to_take(Sequence next) const {
  const PathSet::Mask able = paths_.carriers_that([&](const Path& each) {
    return !each.current->is_suspect() && may_leave(next, *each.current);
  });
  if (next < unsent_) return paths_.least_lately_tried(able, progress_at_);
  const PathSet::Mask needed = able & ~striper().redundant(paths_[last_lane_]);
  return needed.any() ? needed : able;
}

// A slow link's window is a few pieces, and one lane may hold them all. But a full link is shared
// out by connection, so each lane that is idle loses the endpoint a share. It may take one piece.
PathSet::Mask Origin::takers_beyond_window(Sequence next) const {
  const PathSet::Mask starved = striper().starved();
  const bool is_new = next >= std::max(unsent_, queue_.floor()) && next < queue_.cut_end();
  if (starved.none() || !is_new || !queue_[next].is_bulk() || window_room() > 0 || owes_flush())
    return {};
  return starved & able_to_take(next);
}

// The lanes that may begin a bundle with this operation.
PathSet::Mask Origin::takers_of(Sequence next) const {
  const Striper striper = this->striper();
  const PathSet::Mask able = able_to_take(next);
  const PathSet::Mask free =
      paths_.those_that(able, [](const Path& each) { return !each.current->output.is_blocked(); });
  PathSet::Mask takers = able;
  if (const PathSet::Mask beyond = takers_beyond_window(next); beyond.any()) {
    takers = beyond;
  } else if (!striper.are_even()) {
    takers = striper.allotted(bytes_to_allot(next), able);
  }

  const auto in_turn = [&](const PathSet::Mask& all) {
    const bool rotates = meters_ && credit_for(next) != UINT64_MAX && (all & free).any();
    return rotates ? next_metered_taker(all & free) : all;
  };

  // Gets never fill a socket, so the first lane to wake would ask for the whole window.
  if (queue_[next].opcode == wire::Opcode::get) {
    std::size_t least_bytes = SIZE_MAX - tuning_.bundle_bytes;
    for (const Path& each : paths_.all()) {
      if (each.current == nullptr || !(takers & free)[paths_.place(*each.current)]) continue;
      least_bytes = std::min(least_bytes, each.current->flights.bytes());
    }
    return in_turn(paths_.those_that(takers, [&](const Path& each) {
      return each.current->flights.bytes() < least_bytes + tuning_.bundle_bytes &&
             (next < unsent_ ? !striper.is_full(each) : striper.headroom(each) > 0);
    }));
  }
  if (queue_[next].is_bulk()) {
    // New work waits only for an acknowledgement that has been asked for.
    const bool may_wait = next < unsent_ || unflushed_bytes_ == 0;
    const bool may_delay = !oldest_is_pressing_ || next > queue_.floor();
    takers &= ~paths_.those_that(takers, [&](const Path& each) {
      return (may_delay && each.pacer.is_delayed()) ||
             (each.pacer.is_crowded() && each.is_sending()) || (may_wait && striper.is_full(each));
    });
  }
  if (streams_.carry() && queue_[next].barrier > queue_.floor() && stripe_.bytes > 0 &&
      (takers & free).any()) {
    return takers & striper.next_in_turn(takers & free);
  }
  // A share may be so quickly written that the first lane to wake would take them all, and
  // leave the target to copy them on one thread.
  const bool spread = stripe_.range.contains(next) && stripe_.by_reference && !streams_.carry();
  if (spread && (takers & free & ~stripe_.takers).any()) takers &= ~stripe_.takers;
  return in_turn(takers);
}

std::size_t Origin::bytes_to_allot(Sequence next) const {
  const bool retransmit = next < unsent_;
  const std::size_t unplanned = retransmit ? 0 : std::min(unsent_bytes_, tuning_.opening_bytes);
  const std::size_t bytes = stripe_.range.contains(next) ? stripe_.left_bytes : unplanned;
  // A slow lane's share of a whole block may be all of the window, with none left for the others.
  return retransmit ? bytes : std::min(bytes, window_room());
}

// Each stream that has a share of a block must be woken when the fence ahead of it is passed, and
// the next block waits for the last of them. So few share each, while the others read ahead.
std::size_t Origin::least_share() const {
  return tuning_.bundle_bytes * (stripe_.behind_a_fence && streams_.carry() ? 4 : 1);
}

// A bundle cannot be taken back, so it is no more than the lane will soon have sent.
std::size_t Origin::bundle_limit(const OriginChannel& channel, Sequence next) const {
  const Path& lane = paths_[channel];
  std::size_t share = 2 * tuning_.bundle_bytes;
  // All of a fabric's senders come to the fallback at once, before its target can know of an
  // incast.
  const bool untried = lane.fallback && lane[way_].proven() == Rate(0);
  if (way_ == Direction::out && (untried || lane.pacer.is_crowded())) return tuning_.piece_bytes;
  if (takers_beyond_window(next).any()) return tuning_.piece_bytes;
  const Striper striper = this->striper();
  if (!stripe_.range.empty()) {
    const std::size_t shares = std::max<std::size_t>(stripe_.bytes / least_share(), 1);
    share = std::max(striper.share(lane, stripe_.bytes), (stripe_.bytes + shares - 1) / shares);
  }
  if (next >= unsent_) share = std::min(share, striper.headroom(lane));
  // Of a lane's part of the window, some is on its way while some is being acknowledged.
  if (lane[way_].is_measured() || way_ == Direction::in)
    share = std::min(share, window_bytes() / (3 * able_to_take(next).count()));
  const std::size_t limit = striper.queue_limit();
  share = std::min(share, next < unsent_ ? limit : limit - std::min(limit, flight_bytes()));
  if (striper.are_even()) return share;
  // Replies free the window a little at a time. To ask for as little would cost more than to be off
  // by so much.
  const std::size_t least_bytes =
      way_ == Direction::in ? lane[way_].rate().bytes_in(tuning_.retransmit_after) : 0;
  return std::min(share, std::max(least_bytes, striper.allotment(lane, bytes_to_allot(next),
                                                                 able_to_take(next))));
}

}  // namespace stile::protocol
