// From a connection's bytes to operations. Descriptors come ahead of payloads,
// so one read can scatter a whole bundle into the regions.
#include <algorithm>
#include <utility>

#include "protocol/markers.hpp"
#include "protocol/target.hpp"

namespace stile::protocol {
namespace {

// What is read beyond the bytes whose place is known has to be copied there. So
// look only a little ahead among bulk puts, and far among small operations.
constexpr std::size_t kShortLookahead = 512;
constexpr std::size_t kLongLookahead = 64 << 10;
/// Those that a read does not reach are listed in vain.
constexpr std::size_t kEnoughStridedSlices = 1024;

}  // namespace

std::span<const MutableBytes> Target::begin_read(TargetChannel& channel, Instant now) {
  channel.slices.clear();
  channel.awaited_bytes = 0;
  if (!channel.is_open()) return {};
  if (metered_) collect_credit(channel);
  if (now >= channel.parked_until) reconsider_parking(channel);
  advance(channel, now);
  if (channel.is_open() && channel.wait == Wait::none) plan_read(channel);
  channel.reading = !channel.slices.empty();
  return channel.slices;
}

bool Target::may_join_read(const Arrival& put) const {
  return put.is_bulk() && is_wanted(put) && is_ready(put) && !duplicate_is_at_work(put);
}

void Target::plan_read(TargetChannel& channel) {
  channel.payload_slices = 0;
  std::size_t lookahead_bytes = std::max<std::size_t>(channel.lookahead_bytes, kShortLookahead);
  Range writing;

  if (channel.in_bundle()) {
    const auto rest = std::span(channel.arrivals).subspan(channel.next);
    const Destination first = destination(channel, rest.front());
    std::size_t count = first.bytes.empty() ? 0 : 1;
    if (count == 1) channel.slices.push_back(first.bytes);

    if (first.kind == Destination::Kind::region) {
      const auto aim_at = [&](MutableBytes slice, std::size_t /*position*/) {
        channel.slices.push_back(slice);
      };
      if (const std::size_t placed = channel.received_bytes + first.bytes.size();
          placed < rest.front().descriptor.length) {
        rest.front().layout_at(first.resolved.at).for_each_slice(placed, aim_at);
      }
      for (; count < std::min(rest.size(), kMaxPayloadSlices) &&
             channel.slices.size() < kEnoughStridedSlices;
           ++count) {
        const Arrival& put = rest[count];
        if (!may_join_read(put) || !channel.pins.has_room_for(put.descriptor.key)) break;
        const Resolved to = channel.pins.resolve(put);
        if (to.error != Errc::ok) break;
        put.layout_at(to.at).for_each_slice(0, aim_at);
      }
      // What comes next is more pages, which would be copied from there under the session's lock.
      if (channel.slices.size() > count || count == kMaxPayloadSlices)
        lookahead_bytes = count < rest.size() ? 1 : kShortLookahead;
      writing = {rest.front().sequence, rest.front().sequence + count};
    } else if (first.kind == Destination::Kind::device) {
      count = plan_landing(channel, first.resolved);
      if (channel.is_waiting()) return;
      writing = {rest.front().sequence, rest.front().sequence + count};
    } else if (first.kind == Destination::Kind::discard) {
      // The key may have gone since advance() looked, which the others should hear of.
      follow_up(channel);
      lookahead_bytes = kLongLookahead;
    }
    channel.payload_slices = channel.slices.size() & 0x7fffU;
  }
  channel.slices.push_back(channel.input.room(lookahead_bytes));
  if (writing.empty()) return;
  mark_begun(writing);  // Last, since there is no read if memory has run out.
  channel.writing = writing;
}

void Target::end_read(TargetChannel& channel, std::size_t count, Instant now) {
  channel.reading = false;
  const bool written = !std::exchange(channel.writing, {}).empty();
  if (!channel.is_open()) {
    // Its operations may belong to an era that has ended.
    STILE_RARE_IF(written, "target: closed in mid-write");
    if (landings_) landings_->drop(channel, Landing::State::filling);
    channel.pins.release();
    for (const auto& other : channels_) wake(*other);
    return;
  }
  if (count > 0) handle_activity(channel, now);
  const bool came_short = count < total_size(std::span<const MutableBytes>(channel.slices));
  channel.read_bytes += count;
  unreported_bytes_ += static_cast<std::uint32_t>(count);
  take_read(channel, count, written);
  advance(channel, now);
  const bool trickles = came_short && channel.in_bundle() && !channel.is_waiting() &&
                        now - channel.bundle_opened_at >= tuning_.retransmit_after;
  if (trickles && count > 0) await_payload(channel, now);
  if (count > 0) observe_link(channel, count, trickles, now);
  if (channel.delivered_at == now) time_trickle(channel, count, trickles, now);
}

// The rest of the put is still to be read, and will be discarded.
void Target::handle_missing_memory(TargetChannel& channel) {
  if (!channel.is_open()) return;
  if (channel.in_bundle() && is_wanted(channel.arrivals[channel.next]))
    reject(channel, channel.arrivals[channel.next].sequence, kMissingMemory);
  wake(channel);
}

void Target::take_read(TargetChannel& channel, std::size_t count, bool written) {
  if (Landing* landing = landings_ ? landings_->find(channel, Landing::State::filling) : nullptr)
    return end_filling(channel, *landing, count);
  const std::span<const MutableBytes> slices(channel.slices);
  const std::size_t filled = std::min(count, total_size(slices.first(channel.payload_slices)));
  if (filled > 0) received(channel, filled, written);
  count -= filled;
  channel.input.commit(count);
  if (count == channel.slices.back().size()) {
    channel.lookahead_bytes = std::min(8 * count, kLongLookahead) & 0x1'ffffU;
  }
}

// Only a read that leaves a bundle unfinished, and finds less than a piece, shows that the wait was
// for the network and not for us. A connection that brings nothing takes nothing of the link.
void Target::time_trickle(TargetChannel& channel, std::size_t count, bool ran_dry, Instant now) {
  Incast* incast = host_.sockets.incast(channel);
  if (incast == nullptr) return;
  incast->observe_bytes(count, now);
  Instant& from = channel.member.trickles_from;
  const Duration piece_time = kTrickleTime + 2 * channel.round_trip;
  channel.member.observe_read(count, channel.in_bundle() && !channel.is_waiting(),
                              tuning_.piece_bytes, piece_time, now);
  if (!ran_dry || count >= tuning_.piece_bytes) {
    from = now + piece_time;
    return;
  }
  if (now > from) incast->observe_trickle(channel.member, tuning_.piece_bytes, now);
  const Duration earned = piece_time * count / tuning_.piece_bytes;
  from = std::min(std::max(from, now) + earned, now + piece_time);
}

// The network is slow to bring this bundle. Waking for each packet would cost far more than
// copying it. And the origin is to learn just how slow.
void Target::await_payload(TargetChannel& channel, Instant now) {
  const std::size_t have = channel.received_bytes + channel.input.size();
  const std::size_t enough = have + tuning_.bundle_bytes;
  std::size_t bytes = 0;
  for (std::size_t at = channel.next; at < channel.arrivals.size() && bytes < enough; ++at) {
    if (channel.arrivals[at].is_bulk()) bytes += channel.arrivals[at].descriptor.length;
  }
  channel.awaited_bytes = static_cast<std::uint32_t>(std::min(bytes, enough) - have);
  // Later, heartbeats will do. It must not take every report from its siblings: it may lose them.
  const bool fresh = now < channel.bundle_opened_at + kHeartbeat;
  if (fresh && unreported_bytes_ >= std::max(2 * tuning_.bundle_bytes, tuning_.piece_bytes))
    channel.ack_due = true;
}

void Target::handle_activity(TargetChannel& channel, Instant now) {
  channel.delivered_at = now;
  if (now - channel.acknowledged_at >= kHeartbeat) channel.ack_due = true;
}

// Works through what has been read, until more is needed or something is in the way.
void Target::advance(TargetChannel& channel, Instant now) {
  channel.wait = Wait::none;
  lease_.read(host_.clock);
  for (bool going = true; going && channel.is_open();) {
    if (!channel.in_bundle()) {
      going = take_frame(channel, now);
    } else if (const Arrival& arrival = channel.arrivals[channel.next]; arrival.is_bulk()) {
      going = take_payload(channel, arrival);
    } else if (arrival.is_put_by_reference()) {
      going = take_references(channel);
    } else {
      going = take_small(channel, arrival);
    }
  }
  time_parking(channel, now);
  follow_up(channel);
}

bool Target::take_frame(TargetChannel& channel, Instant now) {
  const wire::Frame frame = wire::peek_frame(channel.input.bytes());
  if (frame.state == wire::Frame::State::incomplete) return false;

  bool valid = false;
  if (frame.state == wire::Frame::State::malformed) {
    valid = false;
  } else if (frame.header.type == wire::FrameType::bundle) {
    valid = open_bundle(channel, frame, now);
  } else if (frame.header.type == wire::FrameType::probe) {
    const auto probe = wire::exactly<wire::Probe>(frame.body);
    valid = probe && confirm(probe->confirmed);
    if (valid) lease_.extend_to(probe->deadline);
    channel.report_due = true;
    // The last credit may have been lost with another lane.
    channel.credit_due |= channel.has_demanded;
  } else if (frame.header.type == wire::FrameType::demand) {
    valid = handle_demand(channel, frame, now);
  } else if (frame.header.type == wire::FrameType::mover) {
    Lender* const lender = host_.sockets.lender(channel);
    valid = lender != nullptr && lender->handle_message(frame.body);
  }
  if (valid) {
    if (frame.header.type != wire::FrameType::mover)
      channel.priority = wire::priority_in(frame.header);
    channel.has_demanded = frame.header.type == wire::FrameType::demand;
    if (frame.header.credit) credit_.handle_question();
    channel.input.consume(frame.size());
  } else {
    refuse(channel);
  }
  return valid;
}

bool Target::open_bundle(TargetChannel& channel, const wire::Frame& frame, Instant now) {
  channel.bundle_opened_at = now;
  channel.table.clear();
  channel.table.append(frame.body);
  channel.next = 0;
  const Lender* const lender = host_.sockets.lender(channel);
  const auto bundle = wire::decode_bundle(channel.table.bytes(), frame.header.count,
                                          channel.arrivals, lender != nullptr);
  if (!bundle || !confirm(bundle->confirmed)) return false;
  if (lender != nullptr && !lender->is_open() &&
      std::ranges::any_of(channel.arrivals, &Arrival::by_reference)) {
    return false;
  }

  // The window bounds all that this origin can make us remember.
  const Sequence last = channel.arrivals.back().sequence;
  if (last >= confirmed_ + wire::kWindowOperations) return false;
  // No origin sends a get before its flush is over. To find that out in its turn would be too late
  // for whatever changes memory ahead of it.
  const auto is_get = [](const Arrival& each) {
    return each.descriptor.opcode == wire::Opcode::get;
  };
  if (std::any_of(std::ranges::find_if_not(channel.arrivals, is_get), channel.arrivals.end(),
                  [&](const Arrival& each) { return is_get(each) && !is_ready(each); })) {
    return false;
  }
  for (const Arrival& each : channel.arrivals) replied_ = std::max(replied_, each.barrier);
  channel.composed_at = bundle->confirmed;
  lease_.extend_to(bundle->deadline);
  one_lane_ = frame.header.one_lane;
  if (frame.header.flush) flushes_.insert(last);
  const auto put = std::ranges::find_if(channel.arrivals, &Arrival::is_bulk);
  if (put != channel.arrivals.end()) {
    channel.credit_due |= !channel.has_demanded && is_metered(channel, now);
    channel.lookahead_bytes =
        std::max(kShortLookahead, frame.size() + frame.size() / 2) & 0x1'ffffU;
  }
  return true;
}

bool Target::confirm(Sequence confirmed) {
  if (confirmed > applied_.floor()) return false;
  confirmed_ = std::max(confirmed_, confirmed);
  while (!results_.empty() && results_.front().sequence < confirmed_) results_.pop();
  if (outcomes_) outcomes_->confirm(confirmed_);
  if (has_met_references_) release_loans();
  return true;
}

bool Target::take_small(TargetChannel& channel, const Arrival& arrival) {
  if (arrival.descriptor.opcode == wire::Opcode::get) {
    if (!take_get(channel, arrival)) return false;
  } else if (const bool goes =
                 (is_due(arrival) && !duplicate_is_at_work(arrival)) || !is_wanted(arrival);
             goes && apply(channel, arrival)) {
    // It has been dealt with.
  } else if (goes && !lease_.has_expired()) {
    channel.wait = Wait::buffer;
    return false;
  } else if (auto held = held_.reserve(arrival)) {
    if (held->payload) std::copy_n(arrival.data, arrival.descriptor.length, held->payload.get());
    STILE_RARE("target: small operation held");
    held_.hold(std::move(*held));
  } else {
    STILE_RARE("target: no room to hold an operation");
    channel.wait = Wait::memory;
    return false;
  }
  ++channel.next;
  return true;
}

// Places the part of a bulk payload that was read along with its descriptor.
bool Target::take_payload(TargetChannel& channel, const Arrival& put) {
  const Destination to = destination(channel, put);
  if (to.kind == Destination::Kind::wait || channel.input.empty()) return false;
  if (to.kind == Destination::Kind::device) {  // It takes a put whole, or not at all.
    Arrival whole = put;
    whole.data = channel.input.bytes().data();
    if (channel.input.size() < put.descriptor.length || !take_small(channel, whole)) return false;
    channel.input.consume(put.descriptor.length);
    return true;
  }

  const std::size_t missing = put.descriptor.length - channel.received_bytes;
  std::size_t count = std::min(channel.input.size(), to.bytes.empty() ? missing : to.bytes.size());
  if (to.kind == Destination::Kind::region) {
    mark_begun({put.sequence, put.sequence + 1});
    const Bytes from = channel.input.bytes().first(std::min(channel.input.size(), missing));
    count = copy_slices(put, to.resolved.at, channel.received_bytes, from);
    if (count < from.size()) reject_unless_expired(channel, put.sequence);
  } else if (!to.bytes.empty()) {
    std::copy_n(channel.input.bytes().data(), count, to.bytes.data());
  }
  channel.input.consume(count);
  received(channel, count, to.kind == Destination::Kind::region);
  return true;
}

// To the put's bytes from `position` on. Gives how many were copied, as copy_in_time() does.
std::size_t Target::copy_slices(const Arrival& put, std::byte* at, std::size_t position,
                                Bytes from) {
  const Layout layout = put.layout_at(at);
  std::size_t done = 0;
  for (bool whole = true; whole && done < from.size();) {
    const MutableBytes to = layout.slice_at(position + done);
    const Bytes part = from.subspan(done, std::min(to.size(), from.size() - done));
    const std::size_t count = copy_in_time(put.sequence, part, to.data());
    whole = count == part.size();
    done += count;
  }
  return done;
}

// More of the current payload has arrived, and was `written` to its region or not.
// A put that is discarded in part is discarded to its end, so if its last bytes
// were written, all were.
void Target::received(TargetChannel& channel, std::size_t count, bool written) {
  channel.received_bytes += static_cast<std::uint32_t>(count);
  if (written) return mark_written(channel);
  const Arrival& put = channel.arrivals[channel.next];
  if (channel.received_bytes < put.descriptor.length) return;

  if (channel.staging) counters_.staged_bytes += put.descriptor.length;
  if (channel.staging && !is_wanted(put)) {
    STILE_RARE("target: staged put was overtaken");
    held_.release(channel.unstage());
  }
  if (channel.staging) {
    held_.hold(channel.unstage());
  } else if (put.sequence < rejected_ && !(outcomes_ && outcomes_->is_refused(put.sequence))) {
    ++counters_.duplicates_dropped;
  }
  channel.received_bytes = 0;
  ++channel.next;
}

// One read may have finished hundreds of pages, which are recorded together.
void Target::mark_written(TargetChannel& channel) {
  const auto rest = std::span(channel.arrivals).subspan(channel.next);
  std::size_t count = 0;
  std::size_t left_bytes = channel.received_bytes;
  for (; left_bytes > 0 && left_bytes >= rest[count].descriptor.length; ++count) {
    STILE_RARE_IF(held_.contains(rest[count].sequence), "target: held put was overtaken");
    left_bytes -= rest[count].descriptor.length;
  }
  if (count == 0) return;
  const Range puts{rest.front().sequence, rest.front().sequence + count};
  held_.discard(puts);  // A duplicate may have been staged in full during this read.
  applied_.insert(puts);
  counters_.applied_operations += count;
  counters_.applied_bytes += channel.received_bytes - left_bytes;
  channel.received_bytes = static_cast<std::uint32_t>(left_bytes);
  channel.next += static_cast<std::uint32_t>(count);
}

void Target::refuse(TargetChannel& channel) {
  ++counters_.connections_refused;
  close(channel);
}

}  // namespace stile::protocol
