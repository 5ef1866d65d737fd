// The rules by which the target touches memory: in order, exactly once, never late.
#include <algorithm>

#include "protocol/markers.hpp"
#include "protocol/target.hpp"

namespace stile::protocol {

using wire::Opcode;

// The fence, as the target enforces it.
bool Target::is_ready(const Arrival& arrival) const {
  return arrival.barrier <= applied_.floor();
}

// Asked before the key is looked at, so that an add that was applied still
// reports success after a revocation. The first copy to arrive in full is the one
// that counts, so once it is held or admitted, no other is wanted, whatever that contains.
bool Target::is_wanted(const Arrival& arrival) const {
  return arrival.sequence < rejected_ && !applied_.contains(arrival.sequence) &&
         !held_.contains(arrival.sequence) &&
         !(landings_ && landings_->has_admitted(arrival.sequence));
}

// Only one copy of a put is written at a time. Otherwise this one could finish,
// and the slot be handed on, while its duplicate is still inside a read.
// Nor is anything applied while the duplicate of a get that it is fenced behind is being copied.
// And a handler may revoke a key, so none runs while a landing that has a pin needs us to go on.
bool Target::duplicate_is_at_work(const Arrival& arrival) const {
  if (arrival.descriptor.opcode == Opcode::call && landings_ && landings_->has_unstarted())
    return true;
  STILE_RARE_IF(oldest_copy_ < arrival.barrier, "target: an operation waits for a get's duplicate");
  if (oldest_copy_ < arrival.barrier) return true;
  if (has_met_references_ && is_being_pulled(arrival.sequence)) return true;
  return (arrival.is_bulk() || arrival.by_reference) &&
         std::any_of(channels_.begin(), channels_.end(),
                     [&](const auto& c) { return c->writing.contains(arrival.sequence); });
}

// A duplicate on another lane may have finished since this frame began, or the key
// been revoked, and the slot may hold a newer block. So ask before every write.
Target::Destination Target::destination(TargetChannel& channel, const Arrival& put) {
  using Kind = Destination::Kind;
  const auto missing = [&](std::byte* start) {
    return MutableBytes(start, put.descriptor.length).subspan(channel.received_bytes);
  };
  STILE_RARE_IF(channel.received_bytes > 0 && !is_wanted(put), "target: half a put is unwanted");
  if (!channel.staging && !is_wanted(put)) return {Kind::discard};
  if (!channel.staging && !is_due(put)) {
    if (!lease_.has_expired() && channel.composed_at >= channel.gave_up_on) {
      channel.wait = Wait::barrier;
      return {Kind::wait};
    }
    if (auto held = held_.reserve(put)) channel.staging = std::move(held->payload);
    if (!channel.staging) {
      STILE_RARE("target: no room to stage a put");
      channel.wait = Wait::memory;
      return {Kind::wait};
    }
    STILE_RARE_IF(channel.received_bytes > 0, "target: a put expires half way");
    channel.arrivals[channel.next].landed_bytes =
        static_cast<std::uint32_t>(channel.received_bytes);
  }
  if (channel.staging) return {Kind::staging, missing(channel.staging.get())};

  if (duplicate_is_at_work(put)) {
    STILE_RARE("target: put waits for its duplicate");
    hurry_duplicate_of(put);
    channel.wait = Wait::duplicate;
    return {Kind::wait};
  }
  const auto [at, error, device] = channel.pins.resolve(put);
  if (device != nullptr) return {.kind = Kind::device, .resolved = {at, error, device}};
  if (error == Errc::ok)
    return {Kind::region, put.layout_at(at).slice_at(channel.received_bytes), {at}};
  STILE_RARE_IF(channel.received_bytes > 0, "target: key revoked in mid-put");
  reject(channel, put.sequence, error);
  return {Kind::discard};
}

// For an operation that is here in full, and ready. False if it has to wait for a buffer, or has
// just expired.
bool Target::apply(TargetChannel& channel, const Arrival& arrival, bool was_held) {
  if (!is_wanted(arrival)) {
    STILE_RARE_IF(arrival.descriptor.opcode == Opcode::fetch, "target: unwanted fetch");
    if (arrival.sequence < rejected_) ++counters_.duplicates_dropped;
  } else if (wire::is_call(arrival.descriptor.opcode) && has_expired_by_now()) {
    return false;
  } else if (arrival.descriptor.opcode == Opcode::call) {
    apply_call(channel, arrival);
  } else if (arrival.descriptor.opcode == Opcode::notify) {
    apply_notification(channel, arrival);
    return !lease_.has_expired();
  } else if (const Resolved to = channel.pins.resolve(arrival); to.error != Errc::ok) {
    reject(channel, arrival.sequence, to.error);
  } else if (to.device != nullptr) {
    return admit(channel, arrival, to, was_held);
  } else {
    return apply_in_place(channel, arrival, to.at);
  }
  return true;
}

bool Target::apply_in_place(TargetChannel& channel, const Arrival& arrival, std::byte* at) {
  // Memory must not run out after this: what was applied and not recorded is applied again.
  applied_.make_room();
  if (arrival.descriptor.opcode == Opcode::fetch) results_.reserve(results_.size() + 1);
  if (arrival.descriptor.opcode == Opcode::put) {
    bool whole = true;
    arrival.layout_at(at).for_each_slice(
        arrival.landed_bytes, [&](MutableBytes slice, std::size_t position) {
          const Bytes from(arrival.data + position, slice.size());
          whole = whole && copy_in_time(arrival.sequence, from, slice.data()) == from.size();
        });
    if (!whole) {
      mark_begun({arrival.sequence, arrival.sequence + 1});
      return reject_unless_expired(channel, arrival.sequence);
    }
  } else {
    const auto old = channel.pins.apply_atomic(arrival, at, host_.clock, lease_.deadline());
    if (!old) {
      lease_.read(host_.clock);
      return reject_unless_expired(channel, arrival.sequence);
    }
    if (arrival.descriptor.opcode == Opcode::fetch) results_.push({arrival.sequence, *old});
    STILE_TOUCHED(arrival.sequence, at, arrival.descriptor.length);
  }
  mark_applied(arrival);
  return true;
}

// A write has come short, and the clock has been read since. True if it has been rejected.
bool Target::reject_unless_expired(TargetChannel& channel, Sequence write) {
  if (lease_.has_expired()) return false;
  reject(channel, write, kMissingMemory);
  return true;
}

// A key can be revoked in mid-put, and the origin must not then be told that nothing was written.
void Target::mark_begun(Range puts) {
  constexpr std::size_t kMostRuns = 256;  // Far more than lanes make. Beyond it, gaps are filled.
  if (!begun_) begun_ = std::make_unique<SequenceSet>();
  begun_->erase_below(applied_.floor());
  if (begun_->ranges().size() >= kMostRuns) {
    begun_->insert({begun_->ranges().begin()->begin, begun_->ranges().rbegin()->end});
  }
  begun_->insert(puts);
}

void Target::mark_applied(const Arrival& arrival) {
  applied_.insert(arrival.sequence);
  ++counters_.applied_operations;
  if (arrival.descriptor.opcode == Opcode::put)
    counters_.applied_bytes += arrival.descriptor.length;
}

// A rejected operation never counts as applied. The floor stops at it, so no
// barrier above it is ever met.
void Target::reject(TargetChannel& channel, Sequence sequence, Errc reason) {
  if (soft_) return refuse_softly(sequence, reason);
  stop_at(sequence, reason);
  channel.ack_due = true;
}

void Target::stop_at(Sequence sequence, Errc reason) {
  rejected_ = sequence;
  rejection_ = reason;
  held_.discard({sequence, Sequence::none});
  flushes_.insert(Sequence{raw(sequence) - 1});
}

// A whole window may have been waiting for one put. It is applied a part at a time,
// so that the thread is free for other peers in between.
void Target::release_held(TargetChannel& channel) {
  constexpr std::size_t kOperationBytes = 1 << 10;  // As long as one takes, in bytes copied.
  std::size_t bytes = 0;
  while (const Arrival* ready = next_due()) {
    // The duplicate's own follow-up will come back to it.
    STILE_RARE_IF(duplicate_is_at_work(*ready), "target: held put waits for its duplicate");
    if (has_met_references_) hurry_duplicate_of(*ready);
    if (duplicate_is_at_work(*ready)) break;
    if (bytes >= tuning_.release_bytes) {
      STILE_RARE("target: held operations are left for the next turn");
      wake(channel);
      break;
    }
    HeldOperations::Held held = held_.pop(*ready);
    bool taken = false;
    try {
      taken = apply(channel, held.arrival, true);
    } catch (...) {
      held_.release(held);
      throw;
    }
    if (!taken) return held_.hold(std::move(held));
    held_.release(held);
    bytes += kOperationBytes + held.arrival.descriptor.length;
  }
}

// Does whatever this channel's work has made possible, on any lane.
void Target::follow_up(TargetChannel& channel) {
  release_held(channel);
  channel.pins.release();

  if (!flushes_.empty() && flushes_.ranges().begin()->begin < applied_.floor()) {
    flushes_.erase_below(applied_.floor());
    channel.ack_due = true;
  }
  if (has_met_references_) wake_those_that_can_pull(channel);
  wake_next_in_line();  // First, since the last to be woken are the first to be polled.
  for (const auto& other : channels_) {
    if (other->state == TargetChannel::State::greeted) wake(*other);
    if (!other->is_open() || other->wait == Wait::none || other->wait == Wait::output) continue;
    const Arrival& next = other->arrivals[other->next];
    if ((other->wait == Wait::buffer || other->wait == Wait::mover) && is_wanted(next)) continue;
    if (!is_wanted(next) || (is_due(next) && !duplicate_is_at_work(next))) wake(*other);
  }
}

}  // namespace stile::protocol
