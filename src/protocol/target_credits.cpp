// Credits for bulk bytes, at the target (credits/scheduler.hpp). Nothing here enforces them: what
// comes unasked is applied as ever.
#include <utility>

#include "protocol/credits/meter.hpp"
#include "protocol/markers.hpp"
#include "protocol/target.hpp"

namespace stile::protocol {

void Target::MeteredDeleter::operator()(MeteredOrigin* origin) const {
  delete origin;
}

MeteredOrigin& Target::metered(CreditScheduler& scheduler, const TargetChannel& channel) {
  if (metered_) return *metered_;
  metered_.reset(new MeteredOrigin(scheduler));
  metered_->channel = &channel;
  return *metered_;
}

// `ran_dry` says that it is in a bundle, and that the network has yet to bring the rest.
void Target::observe_link(TargetChannel& channel, std::size_t count, bool ran_dry, Instant now) {
  const CreditLink link = host_.sockets.credit_link(channel);
  if (link.scheduler == nullptr || link.card == 0) return;
  link.scheduler->observe_bytes(count, now, link.card);
  if (ran_dry && link.scheduler->is_trickle(now - channel.bundle_opened_at, channel.round_trip)) {
    link.scheduler->handle_trickle(metered(*link.scheduler, channel).member, channel.priority, now,
                                   link.sends_to_many);
  }
}

bool Target::handle_demand(TargetChannel& channel, const wire::Frame& frame, Instant now) {
  const auto demand = wire::decode_demand(frame.body);
  if (!demand) return false;
  const CreditLink link = host_.sockets.credit_link(channel);
  if (link.scheduler == nullptr) {
    channel.credit_due = true;
    return true;
  }
  MeteredOrigin& origin = metered(*link.scheduler, channel);
  origin.channel = &channel;
  link.scheduler->handle_demand(origin.member, *demand, wire::priority_in(frame.header), link.waker,
                                now);
  collect_credit(channel);
  return true;
}

bool Target::is_metered(const TargetChannel& channel, Instant now) const {
  const CreditLink link = host_.sockets.credit_link(channel);
  return link.scheduler != nullptr && link.scheduler->is_metering(now);
}

void Target::collect_credit(TargetChannel& channel) {
  if (metered_->channel == &channel && metered_->member.take_news()) channel.credit_due = true;
}

void Target::compose_credit(TargetChannel& channel, Instant now) {
  CreditScheduler* const scheduler = host_.sockets.credit_link(channel).scheduler;
  const CreditScheduler::Member* const member = metered_ ? &metered_->member : nullptr;
  const wire::BulkCredit credit =
      scheduler != nullptr ? scheduler->credit_of(member, now) : wire::BulkCredit();
  STILE_RARE_IF(credit.quantum_bytes == 0, "target: credits are over");
  wire::append_frame(channel.output, wire::FrameType::credit, credit);
  channel.credit_due = false;
  ++counters_.control_frames;
}

// The origin's next demand makes it a member again.
void Target::forget_credits_of(const TargetChannel& channel) noexcept {
  if (metered_ && metered_->channel == &channel) metered_.reset();
}

}  // namespace stile::protocol
