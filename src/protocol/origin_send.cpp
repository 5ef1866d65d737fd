// What may leave the endpoint's queue, and on which lane.
//
// Lanes are not given work; they take it, a bundle at a time, whenever their
// socket has room. So striping follows the load with nothing to estimate.
#include <algorithm>
#include <array>

#include "protocol/markers.hpp"
#include "protocol/origin.hpp"
#include "values/check.hpp"

namespace stile::protocol {
namespace {

using wire::Opcode;

/// Few enough for one system call on either side.
constexpr std::size_t kMaxBulkPerBundle = 120;
/// More than this, and it is not a block but a stream, which needs no planning.
constexpr std::size_t kMostSmallPerStripe = 64;
/// Leaves room for one more descriptor of the largest kind.
constexpr std::size_t kFullTableBytes = wire::kMaxBodyBytes - 2 * wire::kMaxInlineBytes;

static_assert(kLongestRoundTrip <= wire::kMaxLullMs * 1ms, "a lull must fit in a header");

/// What a frame is finished with when its buffer has gone back to the caller.
const std::array<std::byte, wire::kMaxPieceBytes> kFiller{};

}  // namespace

// The fence, as the origin enforces it.
bool Origin::may_leave(Sequence sequence, const OriginChannel& channel) const {
  const Operation& operation = queue_[sequence];
  // The flush is over: nothing before the fence is unacknowledged.
  if (operation.barrier <= queue_.floor()) return true;
  // A get may be reissued until its reply is here, and must not read newer data.
  if (operation.opcode == Opcode::get || queue_.oldest_open_get() < operation.barrier) return false;
  if (tuning_.send_ahead && queue_.floor() >= cautious_until_) return true;
  // The weak fence: a connection keeps its own bytes in order.
  return !operation.is_bulk() && carries_all_earlier_work(channel);
}

bool Origin::carries_all_earlier_work(const OriginChannel& channel) const {
  return std::all_of(lanes_.channels().begin(), lanes_.channels().end(), [&](const auto& other) {
    return other.get() == &channel || other->flights.empty();
  });
}

// The operations to send next: the oldest orphans, or else what the window allows.
Range Origin::next_run() {
  SequenceSet& orphans = lanes_.orphans();
  orphans.erase_below(queue_.floor());
  while (!orphans.empty()) {
    const Range run = queue_.skip_settled(*orphans.ranges().begin());
    orphans.erase_below(run.begin);
    if (!run.empty()) return {run.begin, std::min(run.end, rejected_)};
  }
  if (flight_bytes() >= window_bytes()) {
    STILE_RARE("origin: window full");
    if (!owes_flush()) return {};
    STILE_RARE("origin: credit shrank before a flush");
  }
  queue_.cut(unsent_ + tuning_.cut_ahead_pieces);
  return {unsent_,
          std::min({queue_.cut_end(), rejected_, queue_.floor() + tuning_.window_operations})};
}

// What is in flight sits in kernel buffers, and the less of it there is, the
// likelier it is to be still in a cache when the target reads it.
std::size_t Origin::window_bytes() const {
  const auto stretch = std::min<std::size_t>(1 + lanes_.round_trip() / 500us, 4);
  return std::min(tuning_.window_bytes * stretch, credit_bytes_);
}

// The window may shrink to its smallest, and must not be full of bytes that the
// target has not been asked to acknowledge.
bool Origin::owes_flush() const {
  return 2 * unflushed_bytes_ >= std::min(tuning_.window_bytes, credit_bytes_);
}

std::size_t Origin::flight_bytes() const {
  std::size_t bytes = 0;
  for (const auto& channel : lanes_.channels()) bytes += channel->flight_bytes;
  return bytes;
}

// Wakes as many lanes as there are bundles for. A stream of small operations
// therefore stays on one lane, where it costs one system call a batch.
void Origin::invite_lanes(OriginChannel* running) {
  const Range run = next_run();
  if (run.empty()) return;
  const auto lanes = lanes_.lanes();
  std::size_t wanted = lanes.size();
  if (run.begin == unsent_) {
    const std::size_t room = window_bytes() - std::min(window_bytes(), flight_bytes());
    const auto bytes = std::min<std::uint64_t>(unsent_bytes_, room);
    wanted = std::max<std::size_t>(1, bytes / tuning_.bundle_bytes);
  }

  const auto is_free = [&](const OriginChannel* channel) {
    return channel != nullptr && lanes_.carries_data(*channel) && !channel->blocked &&
           may_leave(run.begin, *channel) && !must_leave_to_others(*channel, run.begin);
  };
  std::size_t invited = std::count_if(lanes.begin(), lanes.end(), [&](const auto& lane) {
    return is_free(lane.current) && lane.current->invited;
  });
  // Start with a lane that is awake anyway, or else with the one used last.
  const std::size_t first = raw(running != nullptr ? running->lane : last_lane_);
  for (std::size_t step = 0; step < lanes.size() && invited < wanted; ++step) {
    OriginChannel* channel = lanes[(first + step) % lanes.size()].current;
    if (!is_free(channel) || channel->invited) continue;
    channel->invited = true;
    lanes_.wake(*channel);
    ++invited;
  }
}

std::span<const Bytes> Origin::begin_write(OriginChannel& channel, Instant now) {
  channel.slices.clear();
  channel.pleaded = channel.accused;
  if (channel.is_closed()) return {};
  if (!channel.in_mid_frame()) compose(channel);
  // Round trips are timed from here. After the write the thread may have been kept
  // from its clock until the answer was back, and the shortest is never forgotten.
  channel.greeted_at = std::min(channel.greeted_at, now);
  if (!channel.flights.empty()) {
    channel.flights.back().composed_at = std::min(channel.flights.back().composed_at, now);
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
  if (channel.blocked && count > 0) {
    // If the target has heard nothing, that is because we were slow to write more.
    channel.drained_at = now;
    channel.accused = false;
  }
  const std::size_t of_output = std::min(count, channel.output.size());
  channel.output.consume(of_output);
  for (count -= of_output; count > 0;) {
    Bytes& unsent = channel.payloads.front().unsent;
    const std::size_t taken = std::min(count, unsent.size());
    unsent = unsent.subspan(taken);
    count -= taken;
    if (unsent.empty()) channel.payloads.pop();
  }
  channel.blocked = channel.in_mid_frame();

  // Stamped now and not when composed: until the socket has been offered the
  // bytes, any delay is ours and not the lane's.
  if (channel.probe_queued) channel.probe_sent_at = std::min(channel.probe_sent_at, now);
  if (!channel.flights.empty()) {
    channel.flights.back().sent_at = std::min(channel.flights.back().sent_at, now);
  }
  follow_up(&channel);
}

void Origin::compose(OriginChannel& channel) {
  if (channel.state == OriginChannel::State::dialling) compose_hello(channel);
  if (channel.probe_wanted_at != kNever && !channel.probe_queued) {
    channel.probe_queued = true;
    wire::append_frame(channel.output, wire::FrameType::probe, wire::Probe{queue_.floor()});
    ++counters_.control_frames;
  }
  if (!channel.invited) return;
  compose_bundle(channel);
  if (stripe_.lend) invite_lanes(nullptr);
}

void Origin::compose_hello(OriginChannel& channel) {
  const OriginChannel* other = lanes_.other(channel);
  wire::append_frame(channel.output, wire::FrameType::hello,
                     wire::Hello{.endpoint = id_,
                                 .incarnation = incarnation_,
                                 .session = session_,
                                 .start = era_start_,
                                 .era = era_,
                                 .generation = channel.generation,
                                 .keep = other != nullptr ? other->generation : Generation::none,
                                 .lane = channel.lane});
  channel.state = OriginChannel::State::greeting;
  ++counters_.control_frames;
}

// A block is done when its slowest lane is, and the target cannot start on the
// next before then. So each lane should get an equal share of each, in one write.
Origin::Stripe Origin::plan_stripe(Range run) const {
  const std::size_t carriers = lanes_.carriers();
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
  const bool in_train = unsent_bytes_ > bytes + tuning_.bundle_bytes;
  const bool lend = lending_ == Lending::all || (lending_ == Lending::trains && in_train);
  const std::size_t shares = std::min(carriers, bytes / tuning_.bundle_bytes);
  // Blocks that are too small to be worth sharing go several to a bundle.
  if (shares < 2) return {.share_bytes = 2 * tuning_.bundle_bytes, .lend = lend};
  return {.range = {run.begin, end}, .share_bytes = (bytes + shares - 1) / shares, .lend = lend};
}

bool Origin::must_leave_to_others(const OriginChannel& channel, Sequence next) const {
  const auto is_free_among = [&](const auto& is_better) {
    return std::any_of(lanes_.channels().begin(), lanes_.channels().end(), [&](const auto& other) {
      return lanes_.carries_data(*other) && !other->blocked && is_better(*other) &&
             may_leave(next, *other);
    });
  };
  // Lanes that pass only small packets keep being acquitted, and would pass the work among them.
  if (next < unsent_ && lanes_.is_distrusted(channel)) {
    return is_free_among([&](const OriginChannel& other) { return !lanes_.is_distrusted(other); });
  }
  // Lending is so quick that the first lane to wake would take every share, and
  // leave the target to copy them all on one thread.
  return stripe_.lend && stripe_.range.contains(next) && stripe_.takers[raw(channel.lane)] &&
         is_free_among([&](const OriginChannel& other) {
           return !stripe_.takers[raw(other.lane)] && !lanes_.is_distrusted(other);
         });
}

void Origin::compose_bundle(OriginChannel& channel) {
  const Range run = lanes_.carries_data(channel) ? next_run() : Range{};
  if (run.empty() || !may_leave(run.begin, channel) || must_leave_to_others(channel, run.begin)) {
    channel.invited = false;
    return;
  }
  if (!stripe_.range.contains(run.begin)) stripe_ = plan_stripe(run);
  stripe_.takers.set(raw(channel.lane));
  const bool reissue = run.begin < unsent_;
  channel.reissuing = reissue;
  channel.lending = stripe_.lend && !reissue;
  const Sequence limit = stripe_.range.empty() ? run.end : stripe_.range.end;
  STILE_RARE_IF(reissue && lanes_[channel.lane].fallback, "origin: reissue on the fallback");
  const std::size_t frame_at = channel.output.size();
  wire::append_frame(channel.output, wire::FrameType::bundle,
                     wire::Bundle{.first = run.begin, .confirmed = queue_.floor()});

  Sequence end = run.begin;
  std::size_t payload_bytes = 0;
  std::size_t frame_bytes = 0;
  bool awaited = reissue;
  const auto more = [&] {
    return end < run.end && !(reissue && queue_.is_settled(end)) && may_leave(end, channel);
  };
  do {
    const Operation& operation = queue_[end];
    append_operation(channel, end);
    payload_bytes += operation.payload_bytes();
    awaited |= operation.tagged || !operation.is_bulk();
    if (!reissue) unsent_bytes_ -= operation.length;
    frame_bytes = channel.output.size() - frame_at;
    ++end;
    // The add behind a block's last put should not need a bundle of its own.
  } while (frame_bytes < kFullTableBytes && end < limit && more() &&
           (queue_[end].payload_bytes() == 0 ||
            (payload_bytes < stripe_.share_bytes && channel.payloads.size() < kMaxBulkPerBundle)));

  // The flush rides on the data. One acknowledgement, on whichever lane finishes
  // last, answers for all the lanes that carried the epoch.
  const Flight flight{.range = {run.begin, end}, .bytes = frame_bytes + payload_bytes};
  if (!reissue) unflushed_bytes_ += flight.bytes;
  const bool flush = awaited || !more() || owes_flush();
  // A reissue's flush asks nothing about the later work that has left already.
  if (flush && !reissue) unflushed_bytes_ = 0;
  channel.output.overwrite(
      frame_at,
      wire::Header{.type = wire::FrameType::bundle,
                   .flush = flush,
                   .lull_ms = static_cast<std::uint8_t>(lanes_.lull().count() & wire::kMaxLullMs),
                   .count = static_cast<std::uint16_t>(flight.range.size()),
                   .body_bytes = static_cast<std::uint32_t>(frame_bytes - sizeof(wire::Header))});
  launch(channel, flight, payload_bytes);
}

void Origin::append_operation(OriginChannel& channel, Sequence sequence) {
  const Operation& operation = queue_[sequence];
  // What is below the floor is applied, so the barrier loses nothing by this.
  const Sequence barrier = std::max(operation.barrier, queue_.floor());
  const bool part =
      operation.opcode == Opcode::put && (!operation.last_piece || operation.expected > 0);
  channel.output.append_value(
      wire::Descriptor{.opcode = part ? Opcode::put_part : operation.opcode,
                       .atomic = operation.atomic,
                       .barrier_distance = static_cast<std::uint16_t>(sequence - barrier),
                       .length = static_cast<std::uint32_t>(operation.length),
                       .key = operation.at.key,
                       .offset = operation.at.offset});
  if (part) channel.output.append_value(std::array{operation.operand, operation.expected});
  if (operation.is_bulk()) {
    channel.payloads.push({sequence, {operation.local, operation.length}});
  } else if (operation.opcode == Opcode::put) {
    channel.output.append({operation.local, operation.length});
  } else if (operation.opcode != Opcode::get) {
    channel.output.append_value(operation.operand);
    if (operation.atomic == AtomicOp::compare_swap) channel.output.append_value(operation.expected);
  }
}

void Origin::launch(OriginChannel& channel, const Flight& flight, std::size_t payload_bytes) {
  channel.flights.push(flight);
  channel.flight_bytes += flight.bytes;
  lanes_[channel.lane].sent_bytes += payload_bytes;
  last_lane_ = channel.lane;
  if (flight.range.begin < unsent_) {
    lanes_.orphans().erase_below(flight.range.end);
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
