// What may leave the endpoint's queue, and on which lane.
//
// Lanes are not given work; they take it, a bundle at a time, whenever their
// socket has room. Where they are not alike, each takes only what it would finish first.
#include <algorithm>
#include <array>

#include "protocol/markers.hpp"
#include "protocol/origin.hpp"
#include "values/check.hpp"

namespace stile::protocol {
namespace {

using wire::Opcode;

/// More than this, and it is not a block but a stream, which needs no planning.
constexpr std::size_t kMostSmallPerStripe = 64;
/// Leaves room for one more descriptor of the largest kind.
constexpr std::size_t kFullTableBytes =
    wire::kMaxBodyBytes - sizeof(wire::Descriptor) - kMaxCallBytes;

/// What a frame is finished with when its buffer has gone back to the caller.
const std::array<std::byte, wire::kMaxPieceBytes> kFiller{};

}  // namespace

// The fence, as the origin enforces it.
bool Origin::may_leave(Sequence sequence, const OriginChannel& channel) const {
  const Operation& operation = queue_[sequence];
  if (operation.opcode == Opcode::notify && sequence >= unsent_ &&
      !credit_.covers(operation.length))
    return false;
  if (queue_.unlanded().get < operation.barrier) return false;
  // The flush is over: nothing before the fence is unacknowledged.
  if (operation.barrier <= queue_.floor()) return true;
  // A get may be reissued until its reply is here, and must not read newer data.
  if (operation.opcode == Opcode::get || queue_.oldest_open_get() < operation.barrier) return false;
  if (tuning_.send_ahead && queue_.floor() >= cautious_until_) return true;
  // The weak fence: a connection keeps its own bytes in order.
  return !operation.is_bulk() && carries_all_earlier_work(channel);
}

bool Origin::carries_all_earlier_work(const OriginChannel& channel) const {
  return std::all_of(paths_.channels().begin(), paths_.channels().end(), [&](const auto& other) {
    return other.get() == &channel || other->flights.empty();
  });
}

void Origin::head_for(const Operation& next) {
  if (next.payload_bytes() == 0) return;
  way_ = next.opcode == Opcode::get ? Direction::in : Direction::out;
}

// The operations to send next: the oldest orphans, or else what the window allows.
Range Origin::next_run() {
  if (session_in_doubt_) return {};
  SequenceSet& orphans = paths_.orphans();
  orphans.erase_below(queue_.floor());
  while (!orphans.empty()) {
    const Range run = queue_.skip_settled(*orphans.ranges().begin());
    orphans.erase_below(run.begin);
    if (run.empty()) continue;
    head_for(queue_[run.begin]);
    return {run.begin, std::min(run.end, rejected_)};
  }
  queue_.cut(unsent_ + tuning_.cut_ahead_pieces);
  if (unsent_ < queue_.cut_end() && unsent_ >= queue_.floor()) head_for(queue_[unsent_]);
  if (flight_bytes() > 0 && window_room() == 0) {
    STILE_RARE("origin: window full");
    if (!owes_flush() && takers_beyond_window(unsent_).none()) return {};
    STILE_RARE_IF(owes_flush(), "origin: stopped before a flush");
  }
  return {unsent_,
          std::min({queue_.cut_end(), rejected_, queue_.floor() + tuning_.window_operations})};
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

// A little more than the path holds. Anything beyond that only queues, where it cannot change
// lanes, and falls out of the caches.
std::size_t Origin::window_bytes() const {
  const auto within = [](std::size_t bytes, std::uint32_t room_bytes) {
    return room_bytes == 0 ? bytes : std::min<std::size_t>(bytes, room_bytes);
  };
  const Duration rtt = paths_.min_rtt();
  const Duration loop = 2 * rtt + detector_.return_delay();
  // A busy target serves most whoever has most waiting, so there a low pace must not feed itself.
  // And lanes that share blocks need one in hand, or a lost packet on one would stop them all.
  // But a reissue waits behind all that they hold, so slow links hold less.
  // Where one lane is slow, those that are only presumed fast may well be behind the same queue.
  const bool queues =
      paths_.carriers_that([&](const Path& each) { return each[way_].queues(); }).any();
  Rate capacity = striper().capacity();
  if (queues && pace_ > Rate(0)) capacity = std::min(capacity, pace_);
  const std::size_t least_bytes = std::min(tuning_.opening_bytes * (2 * streams_.per_lane() - 1),
                                           capacity.bytes_in(kLongestQueueTime + loop));
  // Until the pace is known, the round trip must not be what limits it.
  const std::size_t bytes =
      pace_ > Rate(0) ? pace_.bytes_in(kQueueTime + loop)
                      : within(std::min(kFastestLane, striper().proven() * 2).bytes_in(rtt),
                               room_.opening_bytes);
  const std::size_t most_bytes =
      tuning_.window_bytes * std::min<std::size_t>(streams_.per_lane() + rtt / 500us, 4);
  return std::min(
      std::max(within(std::max(bytes, least_bytes), room_.window_bytes), tuning_.bundle_bytes),
      most_bytes);
}

// The window may shrink while all that is in flight is bytes that the target has not been asked
// to acknowledge.
bool Origin::owes_flush() const {
  return 2 * unflushed_bytes_ >= std::min(tuning_.window_bytes, window_bytes());
}

std::size_t Origin::window_room() const {
  const std::size_t bytes = window_bytes();
  return bytes - std::min(bytes, flight_bytes());
}

std::size_t Origin::flight_bytes() const {
  std::size_t bytes = 0;
  for (const auto& channel : paths_.channels()) bytes += channel->flight_bytes;
  return bytes;
}

void Origin::pace_lanes(Instant now) {
  if (credit_.asks()) follow_hold(now);
  // A piece that was lost would earn a rest for each try, and use up kProgressDeadline.
  oldest_is_pressing_ = now - progress_at_ >= kProgressDeadline / 2;
  bool unanswered = false;
  for (Path& path : paths_.all()) {
    path.pacer.update(path.is_sending(), path.works(), now);
    const bool rests = path.pacer.rests() || (path.works() && is_held());
    unanswered |= rests && path.current->probe_wanted_at != kNever;
  }
  if (is_resting() && !unanswered) rested_at_ = now;
}

bool Origin::is_resting() const {
  const bool held = is_held();
  return paths_.carriers_that([&](const Path& path) { return held || path.pacer.rests(); }).any() &&
         flight_bytes() == 0;
}

// Extra streams are for as long as blocks queue up. Once the caller is the limit, they would only
// keep more threads awake.
void Origin::follow_backlog(Instant now) {
  const std::uint64_t bytes = dialer_.keeps_to_one_lane() ? 0 : unsent_bytes_ + flight_bytes();
  const std::size_t block_bytes = tuning_.opening_bytes + tuning_.piece_bytes;
  if (has_backlog() && bytes > 2 * block_bytes) streams_.set_backlog(true, now);
  if (bytes <= block_bytes || !queue_.waiting()) streams_.set_backlog(false, now);
}

// Wakes as many lanes as there are bundles for. A stream of small operations
// therefore stays on one lane, where it costs one system call a batch.
void Origin::invite_lanes(OriginChannel* running) {
  const Range run = next_run();
  const PathSet::Mask takers = run.empty() ? PathSet::Mask() : takers_of(run.begin);
  if (running != nullptr && !running->blocked && !takers[paths_.place(*running)])
    running->invited = false;
  if (takers.none()) return;
  const auto lanes = paths_.all();
  std::size_t wanted = lanes.size();
  if (run.begin == unsent_) {
    const auto bytes = has_backlog() ? std::min<std::uint64_t>(unsent_bytes_, window_room()) : 0;
    wanted = std::max<std::size_t>(1, bytes / least_share());
  }

  const auto is_free = [&](const OriginChannel* channel) {
    return channel != nullptr && takers[paths_.place(*channel)] && !channel->blocked;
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

bool Origin::has_more_to_write(const OriginChannel& channel) const {
  return !channel.holds_back && (channel.invited || channel.owes_probe());
}

std::span<const Bytes> Origin::begin_write(OriginChannel& channel, Instant now) {
  channel.slices.clear();
  if (channel.is_suspect()) channel.standing = OriginChannel::Standing::rewritten;
  if (channel.is_closed()) return {};
  if (channel.is_up() && queue_.waiting()) excuse_delay_in_asking(now);
  if (!channel.in_mid_frame()) compose(channel, now);
  // Round trips are timed from here. After the write the thread may have been kept
  // from its clock until the answer was back, and the shortest is never forgotten.
  channel.dial.note_write(now);
  if (!channel.flights.empty()) {
    channel.flights.back().composed_at = std::min(channel.flights.back().composed_at, now);
  }

  if (channel.holds_back) {
    if (channel.lone_bytes > 0)
      channel.slices.push_back(channel.output.bytes().first(channel.lone_bytes));
    return channel.slices;
  }
  if (!channel.output.empty()) channel.slices.push_back(channel.output.bytes());
  for (auto at = channel.payloads.head(); at != channel.payloads.tail(); ++at) {
    const auto& [sequence, unsent] = channel.payloads[at];
    if (sequence < queue_.floor()) {
      // A twin got there first, so the target discards the rest of this one.
      STILE_RARE("origin: frame finished with filler");
      channel.slices.push_back(Bytes(kFiller).first(unsent.size()));
    } else {
      channel.slices.push_back(unsent);
      channel.in_use = std::min(channel.in_use, sequence);
    }
  }
  return channel.slices;
}

void Origin::end_write(OriginChannel& channel, std::size_t count, Instant now) {
  channel.in_use = Sequence::none;
  channel.found_in_use_at = kNever;
  if (channel.blocked && count > 0) {
    // If the target has heard nothing, that is because we were slow to write more.
    channel.drained_at = now;
    channel.clear_suspicion();
  }
  if (channel.is_up()) clock_.handle_asked();
  if (channel.is_up() && count > 0) {
    channel.written_bytes += count;
    channel.written_at = now;
  }
  const std::size_t of_output = std::min(count, channel.output.size());
  channel.output.consume(of_output);
  channel.lone_bytes -=
      static_cast<std::uint8_t>(std::min<std::size_t>(of_output, channel.lone_bytes));
  for (count -= of_output; count > 0;) {
    Bytes& unsent = channel.payloads.front().unsent;
    const std::size_t taken = std::min(count, unsent.size());
    unsent = unsent.subspan(taken);
    count -= taken;
    if (unsent.empty()) channel.payloads.pop();
  }
  channel.blocked = channel.holds_back ? channel.lone_bytes > 0 : channel.in_mid_frame();

  // Stamped now and not when composed: until the socket has been offered the
  // bytes, any delay is ours and not the lane's.
  if (channel.probe_composed_at != kNever)
    channel.probe_sent_at = std::min(channel.probe_sent_at, now);
  if (!channel.flights.empty() && !channel.holds_back) {
    Flight& flight = channel.flights.back();
    flight.sent_at = std::min(flight.sent_at, now);
    if (!channel.blocked) flight.written_at = std::min(flight.written_at, now);
  }
  follow_up(&channel);
}

void Origin::compose(OriginChannel& channel, Instant now) {
  if (channel.state == OriginChannel::State::dialling) compose_hello(channel, now);
  if (!channel.is_up()) return;
  if (predates_a_debt(channel)) {
    STILE_RARE("origin: a connection predates a debt");
    return paths_.hang_up(channel);
  }
  if (channel.owes_probe()) {
    channel.probe_composed_at = now;
    channel.output.append_value(wire::Header{.type = wire::FrameType::probe,
                                             .credit = credit_.asks(),
                                             .body_bytes = sizeof(wire::Probe)});
    channel.output.append_value(wire::Probe{queue_.floor(), lease_.grant(now)});
    ++questions_;
    ++counters_.control_frames;
  }
  const bool invited = channel.invited;
  const std::size_t probe_bytes = channel.output.size();
  if (invited) compose_bundle(channel, now);
  // The deadline may hang on this connection's first answer. A full queue lets small packets in and
  // drops large ones, and TCP would make one packet of the probe and puts, or its answer and
  // replies. A lane's first connection is not held up, since on a busy node each wait is long.
  if (channel.dial.is_rival() && !channel.answered && channel.probe_composed_at != kNever &&
      channel.output.size() > probe_bytes && channel.flights.back().bytes > wire::kMaxInlineBytes &&
      now - clock_.since() >= kLongestDoubt) {
    STILE_RARE("origin: a first probe goes alone");
    channel.holds_back = true;
    channel.lone_bytes = static_cast<std::uint8_t>(probe_bytes);
    channel.lending = false;
  }
  channel.composed_bytes = channel.written_bytes + channel.bytes_to_write();
  // What is left may be for another lane to take.
  if (invited && (stripe_.lend || streams_.carry() || !striper().are_even())) {
    invite_lanes(nullptr);
  }
}

void Origin::compose_hello(OriginChannel& channel, Instant now) {
  if (!dialer_.handle_opening(channel, now)) return;
  const Debts::Statement owed = debts_.statement(channel.proved);
  channel.debts_seen = owed.count;
  const OriginChannel* other = paths_.other(channel);
  wire::append_frame(channel.output, wire::FrameType::hello,
                     wire::Hello{.endpoint = id_,
                                 .incarnation = incarnation_,
                                 .session = session_,
                                 .start = era_start_,
                                 .era = era_,
                                 .generation = channel.generation,
                                 .keep = other != nullptr ? other->generation : Generation::none,
                                 .lane = channel.lane,
                                 .stream = channel.stream,
                                 .soft = queue_.is_soft(),
                                 .asks_for_credit = credit_.asks(),
                                 .deadline = lease_.grant(now),
                                 .debts = owed.count,
                                 .cutoff = owed.cutoff});
  channel.questions_seen = questions_++;
  channel.state = OriginChannel::State::greeting;
  ++counters_.control_frames;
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
    if (!operation.is_bulk()) ++small_operations;
    if (operation.payload_bytes() == 0) continue;
    // A put in the next epoch. Releases have barriers of their own, and no payload.
    if (operation.barrier != barrier && bytes > 0) break;
    bytes += operation.payload_bytes();
  }
  // A lone block arrives sooner if it is copied.
  // And until something has, the path may be congested, where a hedge would spoil the loan.
  const bool in_train = unsent_bytes_ > bytes + tuning_.bundle_bytes && pace_ > Rate(0);
  const bool lend = lending_ == Lending::all || (lending_ == Lending::trains && in_train);
  // Blocks that are too small to be worth sharing go several to a bundle.
  if (carriers < 2 || bytes < 2 * tuning_.bundle_bytes) return {.lend = lend};
  return {.range = {run.begin, end},
          .bytes = bytes,
          .left_bytes = bytes,
          .lend = lend,
          .behind_a_fence = barrier > queue_.floor()};
}

PathSet::Mask Origin::able_to_take(Sequence next) const {
  const PathSet::Mask able =
      paths_.carriers_that([&](const Path& each) { return may_leave(next, *each.current); });
  if (next < unsent_) return paths_.least_lately_tried(able, progress_at_);
  const PathSet::Mask needed = able & ~striper().redundant(paths_[last_lane_]);
  return needed.any() ? needed : able;
}

std::size_t Origin::bytes_to_allot(Sequence next) const {
  const bool reissue = next < unsent_;
  const std::size_t unplanned = reissue ? 0 : std::min(unsent_bytes_, tuning_.opening_bytes);
  const std::size_t bytes = stripe_.range.contains(next) ? stripe_.left_bytes : unplanned;
  // A slow lane's share of a whole block may be all of the window, with none left for the others.
  return reissue ? bytes : std::min(bytes, window_room());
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
  // All of a fabric's senders come to the fallback at once, before its target can know of a crowd.
  const bool untried = lane.fallback && lane[way_].proven() == Rate(0);
  if (way_ == Direction::out && (untried || lane.pacer.is_crowded())) return tuning_.piece_bytes;
  if (takers_beyond_window(next).any()) return tuning_.piece_bytes;
  if (!stripe_.range.empty()) {
    const std::size_t shares = std::max<std::size_t>(stripe_.bytes / least_share(), 1);
    share = std::max(striper().share(lane, stripe_.bytes), (stripe_.bytes + shares - 1) / shares);
  }
  if (next >= unsent_) share = std::min(share, striper().headroom(lane));
  // Of a lane's part of the window, some is on its way while some is being acknowledged.
  if (lane[way_].is_measured() || way_ == Direction::in)
    share = std::min(share, window_bytes() / (3 * able_to_take(next).count()));
  if (striper().are_even()) return share;
  // Replies free the window a little at a time. To ask for as little would cost more than to be off
  // by so much.
  const std::size_t least_bytes =
      way_ == Direction::in ? lane[way_].rate().bytes_in(tuning_.reissue_after) : 0;
  return std::min(share, std::max(least_bytes, striper().allotment(lane, bytes_to_allot(next),
                                                                   able_to_take(next))));
}

// The lanes that may begin a bundle with this operation.
PathSet::Mask Origin::takers_of(Sequence next) const {
  const PathSet::Mask able = able_to_take(next);
  const PathSet::Mask free =
      able & paths_.carriers_that([](const Path& each) { return !each.current->blocked; });
  PathSet::Mask takers = able;
  if (const PathSet::Mask beyond = takers_beyond_window(next); beyond.any()) {
    takers = beyond;
  } else if (!striper().are_even()) {
    takers = striper().allotted(bytes_to_allot(next), able);
  }

  // Gets never fill a socket, so the first lane to wake would ask for the whole window.
  if (queue_[next].opcode == Opcode::get) {
    std::size_t least_bytes = SIZE_MAX - tuning_.bundle_bytes;
    for (const Path& each : paths_.all()) {
      if (each.current == nullptr || !(takers & free)[paths_.place(*each.current)]) continue;
      least_bytes = std::min(least_bytes, each.current->flight_bytes);
    }
    return takers & paths_.carriers_that([&](const Path& each) {
      return each.current->flight_bytes < least_bytes + tuning_.bundle_bytes &&
             (next < unsent_ ? !striper().is_full(each) : striper().headroom(each) > 0);
    });
  }
  if (queue_[next].is_bulk()) {
    // New work waits only for an acknowledgement that has been asked for.
    const bool may_wait = next < unsent_ || unflushed_bytes_ == 0;
    const bool may_rest = !oldest_is_pressing_ || next > queue_.floor();
    takers &= ~paths_.carriers_that([&](const Path& each) {
      return (may_rest && each.pacer.rests()) || (each.pacer.is_crowded() && each.is_sending()) ||
             (may_wait && striper().is_full(each));
    });
  }
  if (streams_.carry() && queue_[next].barrier > queue_.floor() && stripe_.bytes > 0 &&
      (takers & free).any()) {
    return takers & striper().next_in_turn(takers & free);
  }
  // A share may be so quickly written that the first lane to wake would take them all, and
  // leave the target to copy them on one thread.
  const bool spread = stripe_.range.contains(next) && stripe_.lend && !streams_.carry();
  if (spread && (takers & free & ~stripe_.takers).any()) takers &= ~stripe_.takers;
  return takers;
}

void Origin::compose_bundle(OriginChannel& channel, Instant now) {
  const Range run = channel.is_up() && paths_.carries(paths_[channel]) ? next_run() : Range{};
  if (run.empty() || !takers_of(run.begin)[paths_.place(channel)]) {
    channel.invited = false;
    return;
  }
  if (!stripe_.range.contains(run.begin)) {
    stripe_ = plan_stripe(run);
    if (std::max(stripe_.bytes, queue_[run.begin].payload_bytes()) > wire::kMaxInlineBytes) {
      begin_trials(paths_, tuning_, way_, now);  // Gets bring no reports.
      alarm_.observe_block(paths_, striper(), std::max(stripe_.bytes, tuning_.opening_bytes), now);
    }
  }
  const std::size_t most_bytes = bundle_limit(channel, run.begin);
  stripe_.takers.set(paths_.place(channel));
  const bool reissue = run.begin < unsent_;
  channel.reissuing = reissue;
  // Pages that wait in a queue may be hedged, and changed by the caller, which costs the
  // connection.
  channel.lending =
      stripe_.lend && !reissue && (lending_ == Lending::all || !paths_[channel][way_].queues());
  const Sequence limit = stripe_.range.empty() ? run.end : stripe_.range.end;
  STILE_RARE_IF(reissue && paths_[channel.lane].fallback, "origin: reissue on the fallback");
  const std::size_t frame_at = channel.output.size();
  const wire::Bundle bundle{run.begin, queue_.floor(), lease_.grant(now)};
  wire::append_frame(channel.output, wire::FrameType::bundle, bundle);

  Sequence end = run.begin;
  std::size_t payload_bytes = 0;
  std::size_t reply_bytes = 0;
  std::size_t frame_bytes = 0;
  bool awaited = reissue;
  const auto more = [&] {
    return end < run.end && !(reissue && queue_.is_settled(end)) && may_leave(end, channel);
  };
  do {
    const Operation& operation = queue_[end];
    append_operation(channel, end, end == run.begin);
    payload_bytes += operation.payload_bytes();
    if (operation.opcode == Opcode::get) reply_bytes += operation.length;
    awaited |= operation.tagged || !operation.is_bulk();
    if (!reissue) unsent_bytes_ -= operation.length;
    frame_bytes = channel.output.size() - frame_at;
    ++end;
    // The add behind a block's last put should not need a bundle of its own.
  } while (frame_bytes < kFullTableBytes && end < limit && more() &&
           (queue_[end].payload_bytes() == 0 || payload_bytes < most_bytes));

  // The flush rides on the data. One acknowledgement, on whichever lane finishes
  // last, answers for all the lanes that carried the epoch.
  stripe_.left_bytes -= std::min(stripe_.left_bytes, payload_bytes);
  const bool pulls = reply_bytes > channel.bytes_to_write() + wire::kMaxInlineBytes;
  const std::uint64_t end_bytes = channel.written_bytes + channel.bytes_to_write();
  const Flight flight{.range = {run.begin, end},
                      .reissue = reissue,
                      .bytes = frame_bytes + payload_bytes,
                      .reply_bytes = pulls ? reply_bytes : 0,
                      .backlog_bytes = pulls ? channel.reply_bytes + reply_bytes
                                             : end_bytes - channel.arrived_bytes,
                      .end_bytes = end_bytes};
  if (!reissue) {
    unflushed_bytes_ += flight.bytes;
    known_at_ = now;
  }
  // The lane's next bundle waits for news of this one.
  awaited |= paths_[channel].pacer.is_crowded() || striper().is_full(paths_[channel], flight.bytes);
  // What only the weak fence lets follow cannot leave by another lane, should this one get no more.
  awaited |= more() && !queue_[end].is_bulk() && queue_[end].barrier > queue_.floor();
  const bool flush = awaited || !more() || owes_flush();
  // A reissue's flush asks nothing about the later work that has left already.
  if (flush && !reissue) unflushed_bytes_ = 0;
  channel.output.overwrite(
      frame_at,
      wire::Header{.type = wire::FrameType::bundle,
                   .flush = flush,
                   .one_lane = dialer_.keeps_to_one_lane(),
                   .credit = credit_.asks(),
                   .count = static_cast<std::uint16_t>(flight.range.size()),
                   .body_bytes = static_cast<std::uint32_t>(frame_bytes - sizeof(wire::Header))});
  launch(channel, flight, payload_bytes);
}

void Origin::append_operation(OriginChannel& channel, Sequence sequence, bool opens_bundle) {
  const Operation& operation = queue_[sequence];
  // What is below the floor is applied, so the barrier loses nothing by this.
  const Sequence barrier = std::max(operation.barrier, queue_.floor());
  const bool get = operation.opcode == Opcode::get;
  // A get's first piece in a bundle speaks for those behind it.
  const bool has_parts =
      get ? opens_bundle || operation.expected == 0 : operation.opcode == Opcode::put;
  const bool part =
      has_parts && !operation.strided && (!operation.last_piece || operation.expected > 0);
  const Opcode as_part = get ? Opcode::get_part : Opcode::put_part;
  Opcode whole = operation.page ? Opcode::put_page : operation.opcode;
  const Stride stride = operation.remote_stride();
  if (stride) whole = get ? Opcode::get_strided : Opcode::put_strided;
  channel.output.append_value(
      wire::Descriptor{.opcode = part ? as_part : whole,
                       .atomic = operation.atomic,
                       .barrier_distance = static_cast<std::uint16_t>(sequence - barrier),
                       .length = static_cast<std::uint32_t>(operation.length),
                       .key = operation.at.key,
                       .offset = operation.at.offset});
  if (part) channel.output.append_value(std::array{operation.operand, operation.expected});
  if (stride) channel.output.append_value(stride);
  if (operation.is_bulk()) {
    operation.local_place().for_each_slice(0, [&](Bytes slice, std::size_t /*position*/) {
      channel.payloads.push({sequence, slice});
    });
    // A short page costs more to pin than to copy.
    if (operation.page) channel.lending = false;
  } else if (operation.opcode == Opcode::put) {
    channel.output.append({operation.local, operation.length});
  } else if (wire::is_call(operation.opcode)) {
    channel.output.append({operation.local, operation.length});
    if (operation.opcode == Opcode::notify && sequence >= unsent_) credit_.spend(operation.length);
  } else if (!get) {
    channel.output.append_value(operation.operand);
    if (operation.atomic == AtomicOp::compare_swap) channel.output.append_value(operation.expected);
  }
}

void Origin::launch(OriginChannel& channel, const Flight& flight, std::size_t payload_bytes) {
  channel.flights.push(flight);
  questions_ += static_cast<std::uint32_t>(flight.range.size());
  channel.flight_bytes += flight.bytes;
  channel.reply_bytes += flight.reply_bytes;
  paths_[channel.lane].sent_bytes += payload_bytes;
  if (!channel.payloads.empty())
    paths_[channel].pacer.handle_launched(payload_bytes, tuning_.piece_bytes);
  last_lane_ = channel.lane;
  if (flight.range.begin < unsent_) {
    paths_.orphans().erase_below(flight.range.end);
    counters_.reissued_bytes += payload_bytes;
    counters_.reissued_operations += flight.range.size();
  } else {
    STILE_CHECK(flight.range.begin == unsent_);
    unsent_ = flight.range.end;
    counters_.payload_bytes += payload_bytes;
    if (channel.lending && !channel.payloads.empty()) counters_.lent_bytes += payload_bytes;
  }
}

}  // namespace stile::protocol
