// Credits for bulk bytes, at the origin (credits/scheduler.hpp). Only a first transmission needs
// them, so a failover never waits for what a dead lane holds.
#include <algorithm>
#include <utility>

#include "protocol/credits/meter.hpp"
#include "protocol/markers.hpp"
#include "protocol/origin.hpp"

namespace stile::protocol {
namespace {

/// More makes no difference to a scheduler, and could overflow the count.
constexpr std::uint64_t kMostDemandBytes = std::uint64_t{1} << 40U;

}  // namespace

void OriginState::MetersDeleter::operator()(Meters* meters) const {
  delete meters;
}

Meters& Origin::meters() {
  if (!meters_) meters_.reset(new Meters);
  return *meters_;
}

bool Origin::is_metered() const {
  return meters_ && (way_ == Direction::in ? meters_->gets : meters_->puts).is_on();
}

std::uint64_t OriginState::credit_for(Sequence sequence) const {
  if (!meters_ || sequence < unsent_) return UINT64_MAX;
  const Operation& operation = queue_[sequence];
  if (operation.is_bulk()) return meters_->puts.room(counters_.payload_bytes);
  if (operation.payload_bytes() <= wire::kMaxInlineBytes) return UINT64_MAX;
  return meters_->gets.room(counters_.payload_bytes);
}

// The next operation would leave but for that.
bool OriginState::lacks_bulk_credit() const {
  return meters_ && unsent_ >= queue_.floor() && unsent_ < std::min(queue_.cut_end(), held_from_) &&
         credit_for(unsent_) == 0;
}

void Origin::begin_train() {
  meters_->puts.begin_train(counters_.payload_bytes);
  meters_->gets.begin_train(counters_.payload_bytes);
}

bool Origin::handle_bulk_credit(Bytes body, Instant now) {
  const auto credit = wire::exactly<wire::BulkCredit>(body);
  if (!credit) return false;
  if (meters_ || credit->quantum_bytes > 0) take_credit(meters().puts, *credit, now);
  return true;
}

void Origin::take_credit(Meter& meter, const wire::BulkCredit& credit, Instant now) {
  const bool was_waiting = awaits_bulk_credit();
  if (was_waiting) pace_lanes(now);  // The wait that ends here was no sign of trouble.
  const bool was_on = meter.is_on();
  meter.handle_credit(credit);
  if (!was_on && !was_waiting && flight_bytes() == 0) meter.begin_train(counters_.payload_bytes);
  if (was_waiting && is_waiting()) deadline_ = std::min(deadline_, now + probe_timeout());
}

// Small work on its own has no part in it.
bool Origin::bundle_needs_demand(Sequence first) const {
  return queue_[first].is_bulk() || unsent_bytes_ > wire::kMaxInlineBytes ||
         meters_->puts.has_asked_beyond(counters_.payload_bytes);
}

void Origin::append_demand(OriginChannel& channel) {
  if (!meters_->puts.is_on()) return;
  ByteQueue& frames = channel.output.frames();
  frames.append_value(
      wire::Header{.type = wire::FrameType::demand, .body_bytes = sizeof(wire::Demand)}.with(
          channel.priority));
  frames.append_value(put_demand());
  ++questions_;
}

// A demand counts in the bundle behind it, so it is written again once that has been launched.
void Origin::end_metered_bundle(OriginChannel& channel, std::size_t demand_at,
                                std::size_t frame_at) {
  meters_->last_place = paths_.place(channel);
  if (frame_at > demand_at)
    channel.output.frames().overwrite(demand_at + sizeof(wire::Header), put_demand());
}

wire::Demand Origin::put_demand() {
  const std::uint64_t sent = counters_.payload_bytes;
  const bool gets_are_next = unsent_ >= queue_.floor() && unsent_ < queue_.cut_end() &&
                             queue_[unsent_].opcode == wire::Opcode::get;
  const std::uint64_t more = gets_are_next ? 0 : std::min(unsent_bytes_, kMostDemandBytes);
  return meters_->puts.make_demand(sent, sent + more);
}

// Credit comes by one connection, whose thread would always be first. A node's cards would then be
// shared out by chance.
PathSet::Mask Origin::next_metered_taker(const PathSet::Mask& free) const {
  const PathSet::Mask named = paths_.those_that(free, [&](const Path& each) {
    return way_ != Direction::in && meters_->puts.prefers(each.current->lane);
  });
  const PathSet::Mask& among = named.any() ? named : free;
  for (std::size_t step = 1; step <= among.size(); ++step) {
    if (const std::size_t place = (meters_->last_place + step) % among.size(); among[place])
      return PathSet::Mask().set(place);
  }
  return free;
}

// An endpoint that waits for credit probes as one that rests does. Each probe repeats its demand,
// and each answer is all the progress that there can be.
void Origin::follow_credits(Instant now) {
  queue_.cut(unsent_ + 1);
  const bool waits = awaits_bulk_credit();
  STILE_RARE_IF(waits, "origin: waits for bulk credit");
  if (std::exchange(meters_->is_waiting, waits))
    progress_at_ = std::max(progress_at_, clock_.since());
  if (lacks_bulk_credit() && queue_[unsent_].is_bulk() &&
      !meters_->puts.has_asked_beyond(counters_.payload_bytes)) {
    paths_.probe_all(now);
  }
}

void Origin::handle_replies(const CreditLink& link, const OriginChannel& channel, std::size_t count,
                            Priority priority, Instant now) {
  CreditScheduler& scheduler = *link.scheduler;
  const bool pulls = channel.flights.reply_bytes() > 0;
  if (pulls || !channel.copies.empty()) scheduler.observe_bytes(count, now);
  if (!channel.is_up() || !queue_.waiting()) return;
  // A short read that ends within a frame has waited for the network, and not for our thread.
  const bool trickles = pulls && count < scheduler.piece_bytes() &&
                        !channel.input.bytes().empty() && channel.unreplied_since() < now &&
                        scheduler.is_trickle(now - channel.unreplied_since(), paths_.min_rtt());
  const bool joins = way_ == Direction::in && has_bulk() && scheduler.is_metering(now) &&
                     !(meters_ && meters_->gets.is_on());
  if (!trickles && !joins) return;
  Meters& own = meters();
  if (!own.member) own.member.emplace(scheduler);
  own.waker = link.waker;
  if (trickles) scheduler.handle_trickle(*own.member, priority, now);
  if (joins) take_credit(own.gets, scheduler.credit_of(&*own.member, now), now);
}

void Origin::follow_gets(Priority priority, Instant now) {
  if (!meters_ || !meters_->member || !meters_->gets.is_on()) return;
  Meters& own = *meters_;
  CreditScheduler::Member& member = *own.member;
  const std::uint64_t asked = counters_.payload_bytes;
  std::uint64_t owed = 0;
  for (const auto& channel : paths_.channels()) owed += channel->flights.reply_bytes();
  own.replied_bytes = std::max(own.replied_bytes, asked - std::min(asked, owed));
  const bool has_more = way_ == Direction::in && is_at_work();
  const std::uint64_t wanted = asked + (has_more ? std::min(unsent_bytes_, kMostDemandBytes) : 0);
  member.scheduler().handle_demand(member, own.gets.make_demand(own.replied_bytes, wanted),
                                   priority, own.waker, now);
  if (!member.take_news()) return;
  STILE_RARE("origin: its own node meters its gets");
  take_credit(own.gets, member.scheduler().credit_of(&member, now), now);
  follow_up();
}

}  // namespace stile::protocol
