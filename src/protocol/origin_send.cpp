// What may leave the endpoint's queue, and the bundles in which it leaves.
#include <algorithm>
#include <array>

#include "protocol/markers.hpp"
#include "protocol/origin.hpp"
#include "values/check.hpp"

namespace stile::protocol {
namespace {

using wire::Opcode;

/// Leaves room for one more descriptor of the largest kind.
constexpr std::size_t kFullTableBytes =
    wire::kMaxBodyBytes - sizeof(wire::Descriptor) - kMaxCallBytes;

static_assert(wire::kMaxListedPages * (sizeof(std::uint64_t) + sizeof(Reference)) <= kMaxCallBytes);

/// All but its barrier. Its opcode is the one on the wire.
wire::Descriptor describe_for_wire(const Operation& operation, bool opens_bundle) {
  wire::Descriptor descriptor{.opcode = operation.page ? Opcode::put_page : operation.opcode,
                              .atomic = operation.atomic,
                              .length = static_cast<std::uint32_t>(operation.length),
                              .key = operation.at.key,
                              .offset = operation.at.offset};
  const bool get = operation.opcode == Opcode::get;
  // A get's first piece in a bundle speaks for those behind it.
  const bool has_parts = get ? opens_bundle || operation.expected == 0 || operation.length == 0
                             : operation.opcode == Opcode::put;
  if (operation.is_list()) {
    descriptor.opcode = get ? Opcode::get_list : Opcode::put_list;
    descriptor.offset = operation.length / operation.entries();
  } else if (operation.remote_stride()) {
    descriptor.opcode = get ? Opcode::get_strided : Opcode::put_strided;
  } else if (has_parts && !operation.strided && (!operation.last_piece || operation.expected > 0)) {
    descriptor.opcode = get ? Opcode::get_part : Opcode::put_part;
  }
  return descriptor;
}

/// It is the small operation right behind a bulk put that is on its way, as a block's add is.
bool announces_a_block(const EndpointQueue& queue, Sequence sequence) {
  if (sequence <= queue.floor()) return false;
  const Operation& operation = queue[sequence];
  return !operation.is_bulk() && operation.opcode != Opcode::get &&
         queue[Sequence{raw(sequence) - 1}].is_bulk();
}

}  // namespace

// The fence, as the origin enforces it.
bool Origin::may_leave(Sequence sequence, const OriginChannel& channel) const {
  const Operation& operation = queue_[sequence];
  if (operation.opcode == Opcode::notify && sequence >= unsent_ &&
      !credit_.covers(operation.length))
    return false;
  if (meters_ && credit_for(sequence) == 0) return false;
  if (queue_.unlanded().get < operation.barrier || queue_.awaits_bytes(sequence)) return false;
  if (!paths_.extra_streams().empty() && would_clog(sequence, channel)) return false;
  // The flush is over: nothing before the fence is unacknowledged.
  if (operation.barrier <= queue_.floor()) return true;
  // A get may be retransmitted until its reply is here, and must not read newer data.
  if (operation.opcode == Opcode::get || queue_.oldest_open_get() < operation.barrier) return false;
  if (tuning_.send_ahead && queue_.floor() >= cautious_until_) return true;
  // The weak fence: a connection keeps its own bytes in order.
  return !operation.is_bulk() && carries_all_earlier_work(channel);
}

// An early put stays in its socket, and hides all behind it until the target has staged it. With
// extra streams that would be tens of megabytes. So they take the early puts, and each lane's own
// connection takes the probes and the retransmissions (journal/a-clear-connection.md).
bool Origin::would_clog(Sequence sequence, const OriginChannel& channel) const {
  const bool retransmit = sequence < unsent_;
  if (channel.is_extra()) return retransmit;
  const Operation& operation = queue_[sequence];
  if (!operation.is_bulk() || operation.barrier <= queue_.floor()) return false;
  // On a long path, to wait for each block's turn would cost more than staging does.
  if (retransmit && paths_.min_rtt() >= tuning_.park_for) return false;
  STILE_RARE_IF(paths_.is_kept_clear(channel), "streams: a lane's own connection is kept clear");
  return paths_.is_kept_clear(channel);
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
  if (unsent_ >= held_from_) return {};
  const Range run{unsent_, std::min({queue_.cut_end(), rejected_, held_from_,
                                     queue_.floor() + tuning_.window_operations})};
  if (flight_bytes() > 0 && window_room() == 0) {
    STILE_RARE("origin: window full");
    if (!owes_flush() && takers_beyond_window(unsent_).none()) {
      // It takes next to no room, and the block would be a round trip late without it.
      if (run.empty() || !announces_a_block(queue_, unsent_)) return {};
      STILE_RARE("origin: an add passes a full window");
      return {unsent_, unsent_ + 1};
    }
    STILE_RARE_IF(owes_flush(), "origin: stopped before a flush");
  }
  return run;
}

void Origin::begin_stripe(Range run, Instant now) {
  stripe_ = plan_stripe(run);
  if (std::max(stripe_.bytes, queue_[run.begin].payload_bytes()) > wire::kMaxInlineBytes) {
    begin_trials(paths_, tuning_, way_, now);  // Gets bring no reports.
    if (!is_metered())
      alarm_.observe_block(paths_, striper(), std::max(stripe_.bytes, tuning_.opening_bytes), now);
  }
}

void Origin::compose_bundle(OriginChannel& channel, Instant now) {
  const Range run = channel.is_up() && paths_.carries(paths_[channel]) ? next_run() : Range{};
  if (run.empty() || !takers_of(run.begin)[paths_.place(channel)] ||
      !find_source(channel, run.begin)) {
    channel.invited = false;
    return;
  }
  if (!stripe_.range.contains(run.begin)) begin_stripe(run, now);
  const std::size_t most_bytes = bundle_limit(channel, run.begin);
  stripe_.takers.set(paths_.place(channel));
  append_bundle(channel, run, most_bytes, now);
}

void Origin::append_bundle(OriginChannel& channel, Range run, std::size_t most_bytes, Instant now) {
  const bool retransmit = run.begin < unsent_;
  channel.output.begin_bundle(retransmit);
  STILE_RARE_IF(retransmit && paths_[channel.lane].fallback, "origin: retransmit on the fallback");
  ByteQueue& frames = channel.output.frames();
  const std::size_t demand_at = frames.size();
  if (meters_ && bundle_needs_demand(run.begin)) append_demand(channel);
  const std::size_t frame_at = frames.size();
  const wire::Bundle bundle{run.begin, queue_.floor(), lease_.grant(now)};
  wire::append_frame(frames, wire::FrameType::bundle, bundle);
  Sequence end = run.begin;
  std::size_t payload_bytes = 0;
  std::size_t reply_bytes = 0;
  std::size_t bulk_bytes = 0;
  bool awaited = retransmit;
  const auto more = [&] {
    return end < run.end && !(retransmit && queue_.is_settled(end)) && may_leave(end, channel) &&
           (!meters_ || payload_bytes < credit_for(end));
  };
  do {
    const Operation& operation = queue_[end];
    append_operation(channel, end, end == run.begin);
    payload_bytes += operation.payload_bytes();
    if (operation.opcode == Opcode::get) reply_bytes += operation.length;
    if (operation.is_bulk()) bulk_bytes += operation.length;
    awaited |= operation.tagged || !operation.is_bulk();
    if (!retransmit) unsent_bytes_ -= operation.length;
    ++end;
    // The add behind a block's last put should not need a bundle of its own, however late it came.
  } while (frames.size() - frame_at < kFullTableBytes && more() &&
           (stripe_.range.empty() || end < stripe_.range.end || announces_a_block(queue_, end)) &&
           (queue_[end].payload_bytes() == 0 || payload_bytes < most_bytes) &&
           find_source(channel, end));

  // The flush rides on the data. One acknowledgement, on whichever lane finishes
  // last, answers for all the lanes that carried the epoch.
  stripe_.left_bytes -= std::min(stripe_.left_bytes, payload_bytes);
  const std::size_t frame_bytes = frames.size() - frame_at;
  const bool pulls = reply_bytes > frames.size() + bulk_bytes + wire::kMaxInlineBytes;
  const auto end_bytes =
      channel.progress.written_bytes() + frames.size() - channel.unwritten_hello_bytes + bulk_bytes;
  const Flight flight{.range = {run.begin, end},
                      .retransmit = retransmit,
                      .bytes = frames.size() - demand_at + payload_bytes,
                      .reply_bytes = pulls ? reply_bytes : 0,
                      .backlog_bytes = pulls ? channel.flights.reply_bytes() + reply_bytes
                                             : end_bytes - channel.progress.arrived_bytes(),
                      .end_bytes = end_bytes};
  if (!retransmit) {
    unflushed_bytes_ += static_cast<std::uint32_t>(flight.bytes);
    known_at_ = now;
  }
  // The lane's next bundle waits for news of this one.
  awaited |= paths_[channel].pacer.is_crowded() || striper().is_full(paths_[channel], flight.bytes);
  // What only the weak fence lets follow cannot leave by another lane, should this one get no more.
  awaited |= more() && !queue_[end].is_bulk() && queue_[end].barrier > queue_.floor();
  const bool flush = awaited || !more() || owes_flush();
  // A retransmission's flush asks nothing about the later work that has left already.
  if (flush && !retransmit) unflushed_bytes_ = 0;
  frames.overwrite(
      frame_at,
      wire::Header{.type = wire::FrameType::bundle,
                   .flush = flush,
                   .one_lane = dialer_.keeps_to_one_lane(),
                   .credit = credit_.asks(),
                   .count = static_cast<std::uint16_t>(flight.range.size()),
                   .body_bytes = static_cast<std::uint32_t>(frame_bytes - sizeof(wire::Header))}
          .with(channel.priority));
  launch(channel, flight, payload_bytes);
  if (meters_) end_metered_bundle(channel, demand_at, frame_at);
}

void Origin::append_operation(OriginChannel& channel, Sequence sequence, bool opens_bundle) {
  const Operation& operation = queue_[sequence];
  // What is below the floor is applied, so the barrier loses nothing by this.
  const Sequence barrier = std::max(operation.barrier, queue_.floor());
  const bool get = operation.opcode == Opcode::get;
  wire::Descriptor descriptor = describe_for_wire(operation, opens_bundle);
  descriptor.barrier_distance = static_cast<std::uint16_t>(sequence - barrier);
  ByteQueue& frames = channel.output.frames();
  const std::size_t descriptor_at = frames.size();
  frames.append_value(descriptor);
  if (descriptor.opcode == Opcode::get_part || descriptor.opcode == Opcode::put_part)
    frames.append_value(std::array{operation.operand, operation.expected});
  if (const Stride stride = operation.remote_stride()) frames.append_value(stride);
  if (operation.is_list()) frames.append(std::as_bytes(operation.remote_offsets()));
  if (channel.lender != nullptr && append_reference(channel, sequence, descriptor_at)) return;
  if (operation.is_bulk()) {
    operation.local_layout().for_each_slice(0, [&](Bytes slice, std::size_t /*position*/) {
      channel.output.add_payload(sequence, slice);
    });
  } else if (operation.opcode == Opcode::put) {
    frames.append({operation.local, operation.length});
  } else if (wire::is_call(operation.opcode)) {
    frames.append({operation.local, operation.length});
    if (operation.opcode == Opcode::notify && sequence >= unsent_) credit_.spend(operation.length);
  } else if (!get) {
    frames.append_value(operation.operand);
    if (operation.atomic == AtomicOp::compare_swap) frames.append_value(operation.expected);
  }
}

void Origin::launch(OriginChannel& channel, const Flight& flight, std::size_t payload_bytes) {
  channel.flights.push(flight);
  questions_ += static_cast<std::uint32_t>(flight.range.size());
  paths_[channel.lane].sent_bytes += payload_bytes;
  if (paths_[channel.lane].fallback) fallback_bytes_ += payload_bytes;
  if (channel.output.has_payloads())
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
  }
}

}  // namespace stile::protocol
