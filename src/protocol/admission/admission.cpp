#include "protocol/admission/admission.hpp"

namespace stile::protocol {
namespace {

using State = Ticket::State;

// Other threads read these all the time, and their cache line should be left alone.
template <typename T>
void publish(std::atomic<T>& to, T value) {
  if (to.load(std::memory_order_relaxed) != value) to.store(value, std::memory_order_relaxed);
}

}  // namespace

void Admission::ask(Ticket& ticket, Work work, PeerKey peer, Instant now) {
  const std::lock_guard lock(mutex_);
  Gate& own = gate(work);
  serve(own, nullptr, now);
  if (!own.window.is_limited()) return;
  ticket.work_ = work;
  ticket.state_ = State::waiting;
  own.line.join(ticket, peer);
  serve(own, &ticket, now);
}

void Admission::remove(Ticket& ticket) {
  Gate& own = gate(ticket.work_);
  if (ticket.state() == State::waiting) own.line.leave(ticket);
  if (ticket.state() == State::placed) --own.placed;
  ticket.state_ = State::none;
}

void Admission::leave(Ticket& ticket, Instant now) {
  if (ticket.state() == State::none) return;
  const std::lock_guard lock(mutex_);
  remove(ticket);
  serve(gate(ticket.work_), nullptr, now);
}

void Admission::time_out(Ticket& ticket, Instant now) {
  const std::lock_guard lock(mutex_);
  Gate& own = gate(ticket.work_);
  remove(ticket);
  own.window.handle_timeout(!own.line.empty(), now);
  serve(own, nullptr, now);
}

// A card that is first met while another is behind a queue cannot be measured yet. It is presumed
// to be as far away as that one.
std::optional<Duration> Admission::delay_in(const Sample& sample, Instant now) {
  if (sample.of == Sample::Of::bundle) return bases_.delay(sample.card, sample.took, now);
  const bool is_blurred = now - queue_seen_at_ < kStableAfter && sample.took >= kFabricGrace;
  if (is_blurred && !bases_.knows(sample.card) && sample.work != Work::train)
    return bases_.delay(queued_card_, sample.took, now);
  bases_.lower(sample.card, sample.took);
  const std::optional<Duration> delay = bases_.delay(sample.card, sample.took, now);
  if (delay >= kFabricGrace) {
    queued_card_ = sample.card;
    queue_seen_at_ = now;
  }
  return delay;
}

Duration Admission::observe(const Sample& sample, Instant now) {
  using Of = Sample::Of;
  const std::lock_guard lock(mutex_);
  const std::optional<Duration> delay = delay_in(sample, now);
  if (!delay) return sample.took;
  Gate& own = gate(sample.work);
  const bool is_connect = sample.of == Of::connect;
  if ((sample.work == Work::train) != (sample.of == Of::bundle)) return *delay;
  if (is_connect && !own.window.is_late(*delay)) return *delay;
  own.window.observe({sample.peer, sample.took, *delay, is_connect}, !own.line.empty(), now);
  serve(own, nullptr, now);
  return *delay;
}

void Admission::observe_dial(PeerKey card, Duration took, Instant now) {
  const std::lock_guard lock(mutex_);
  bases_.weigh_loss(card, took, now);
}

void Admission::serve(Gate& gate, const Ticket* asker, Instant now) {
  while (!gate.line.empty() && gate.placed < gate.window.size()) {
    auto& ticket = static_cast<Ticket&>(gate.line.take_first());
    ++gate.placed;
    // Its owner may destroy it once it has left, for which it needs the lock.
    ticket.state_ = State::placed;
    if (&ticket != asker) ticket.handle_placed();
  }
  if (gate.line.empty() && asker == nullptr) gate.window.relax(now);
  const bool is_limited = gate.window.is_limited();
  publish(gate.is_limited, is_limited);
  publish(gate.is_wary, gate.window.is_wary());
  publish(gate.is_full, !gate.line.empty());
  publish(gate.timeout, gate.window.timeout());
  publish(gate.is_jammed_until, gate.window.is_jammed_until());
  publish(gate.grace, gate.window.grace());
  publish(gate.is_queued_until, gate.window.is_queued_until());
}

}  // namespace stile::protocol
