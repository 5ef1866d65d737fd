// Calls, notifications and soft refusals, at the target. Order and exactly once are
// target_apply.cpp's: what gets here is ready and wanted.
#include "protocol/markers.hpp"
#include "protocol/target.hpp"

namespace stile::protocol {

// Memory must not run out between a handler and the record that it has run.
OutcomeLog& Target::room_for_outcome() {
  if (!outcomes_) outcomes_ = std::make_unique<OutcomeLog>();
  outcomes_->make_room();
  applied_.make_room();
  return *outcomes_;
}

void Target::apply_call(TargetChannel& channel, const Arrival& call) {
  OutcomeLog& log = room_for_outcome();
  const Range batch{Sequence{raw(call.sequence) - call.descriptor.offset}, call.sequence};
  if (const Errc reason = log.refusal_among(batch); reason != Errc::ok) {
    STILE_RARE("target: a call is refused with its batch");
    return reject(channel, call.sequence, reason);
  }
  channel.pins.release();  // The handler may revoke the key that was last used.
  host_.regions.finish_unpinning();
  const auto service = static_cast<Service>(call.descriptor.key);
  log.log_result(call.sequence, host_.calls.handle(service, {call.data, call.descriptor.length},
                                                   {host_.clock, lease_.deadline()}));
  mark_applied(call);
}

// It has been dealt with, unless the lease has expired on return.
void Target::apply_notification(TargetChannel& channel, const Arrival& notification) {
  const Bytes data(notification.data, notification.descriptor.length);
  if (!credit_.covers(data.size()) || !host_.calls.takes_notifications()) {
    return reject(channel, notification.sequence, Errc::access_denied);
  }
  applied_.make_room();
  if (!host_.calls.notify(data, {host_.clock, lease_.deadline()})) return lease_.read(host_.clock);
  credit_.spend(data.size());
  mark_applied(notification);
}

// It counts as dealt with, so the floor passes it, and no copy of it is looked at again.
void Target::refuse_softly(Sequence sequence, Errc reason) {
  OutcomeLog& log = room_for_outcome();
  const bool landed = landings_ && landings_->first_begun(sequence) == sequence;
  log.log_refusal(sequence, reason, landed || (begun_ && begun_->contains(sequence)));
  log.note_refusal(sequence, reason);
  applied_.insert(sequence);
}

// Even if a duplicate has been answered, since the origin takes whichever reply comes first.
void Target::refuse_get_softly(Sequence get, Errc reason) {
  STILE_RARE_IF(applied_.contains(get), "target: a get's duplicate is refused softly");
  room_for_outcome().note_refusal(get, reason);
  if (!held_.contains(get)) applied_.insert(get);
}

// To the welcome or the ack that begins at `frame_at`, and is the last in the output.
void Target::append_credit(ByteQueue& output, std::size_t frame_at) {
  if (!credit_.is_asked_for()) return;
  const bool has_room = host_.calls.has_room_for_notifications();
  const std::uint64_t limit = credit_.extend(has_room ? tuning_.credit_bytes : 0);
  wire::Header header = wire::peek_frame(output.bytes().subspan(frame_at)).header;
  header.credit = true;
  header.body_bytes += sizeof limit;
  output.append_value(limit);
  output.overwrite(frame_at, header);
}

}  // namespace stile::protocol
