#include "sim/flow.hpp"

#include <utility>

#include "sim/markers.hpp"

namespace stile::sim {
namespace {

/// Of a jumbo frame.
constexpr std::size_t kSegmentBytes = 8948 / kScale;
/// The node's TCP_NOTSENT_LOWAT.
constexpr std::size_t kMostUnsentBytes = (1 << 20) / kScale;
/// Before a round trip has been measured.
constexpr Duration kFirstTimeout = 1s;
constexpr unsigned kMostTimeouts = 6;

}  // namespace

Flow::Flow(World& world, const Route& there, const Route& back, Ends& ends)
    : world_(world),
      ends_(ends),
      there_(world, there, [this](const Packet& packet) { receive(packet); }),
      back_(world, back, [this](const Packet& ack) { handle_ack(ack); }) {}

void Flow::open() {
  segments_.push({});
  transmit(0);
  restart_timer();
}

std::size_t Flow::room_bytes() const {
  return std::min(world_.scenario.links->send_buffer_bytes - (written_ - acknowledged_),
                  kMostUnsentBytes - std::min(kMostUnsentBytes, written_ - cut_));
}

bool Flow::writable() const {
  return 3 * (written_ - acknowledged_) <= 2 * world_.scenario.links->send_buffer_bytes &&
         2 * (written_ - cut_) < kMostUnsentBytes;
}

void Flow::write(std::size_t bytes) {
  written_ += bytes;
  send_soon();
}

void Flow::allow(std::uint64_t end) {
  if (cut_ < written_ && allowed_ < cut_ + kSegmentBytes) send_soon();
  allowed_ = end;
}

void Flow::abort() {
  send_what_fits();
  stopped_ = true;
  there_.send({.reset = true});
}

// Not at once, so that the slices of one system call share their segments.
void Flow::send_soon() {
  if (in_flight_.size() < window_) world_.clock.schedule(*this, world_.now());
}

void Flow::act() {
  if (stopped_) return;
  if (world_.now() >= timer_at_) time_out();
  send_what_fits();
  world_.clock.schedule(*this, timer_at_);
}

void Flow::send_what_fits() {
  if (stopped_) return;
  // Slow start after an idle spell.
  if (segments_.empty() && world_.now() - sent_at_ > timeout()) {
    window_ = std::min(window_, kInitialWindow);
  }
  const std::uint64_t first = in_flight_.tail();
  while (in_flight_.size() < window_ && send_next()) {
  }
  if (in_flight_.tail() == first) return;
  window_was_full_ = in_flight_.size() >= window_;
  if (timeouts_ == 0) restart_timer();
  ends_.handle_room();
}

bool Flow::send_next() {
  for (; !lost_.empty(); lost_.pop()) {
    if (lost_.front() < segments_.head()) continue;
    transmit(lost_.front());
    lost_.pop();
    return true;
  }
  const std::size_t bytes = std::min(kSegmentBytes, written_ - cut_);
  if (bytes == 0 || cut_ + bytes > allowed_) return false;
  cut_ += bytes;
  segments_.push({.end = cut_, .bytes = bytes});
  transmit(segments_.tail() - 1);
  return true;
}

void Flow::transmit(std::uint64_t segment) {
  sent_at_ = world_.now();
  in_flight_.push({segment, sent_at_});
  there_.send({.transmission = in_flight_.tail() - 1,
               .segment = segment,
               .bytes = segments_[segment].bytes});
}

void Flow::receive(const Packet& packet) {
  if (packet.reset) return ends_.handle_reset();
  if (packet.transmission >= in_flight_.head()) in_flight_[packet.transmission].arrived = true;
  if (packet.segment >= expected_) segments_[packet.segment].received = true;
  while (expected_ < segments_.tail() && segments_[expected_].received) {
    ends_.handle_delivered(segments_[expected_++].end);
  }
  back_.send({.transmission = packet.transmission, .segment = expected_});
}

// A path keeps its packets in order, so whatever left before this one and has not arrived is lost.
void Flow::handle_ack(const Packet& ack) {
  if (stopped_) return;
  acknowledged_at_ = world_.now();
  if (ack.transmission < in_flight_.head()) {
    window_ = std::max(window_, std::exchange(window_before_timeout_, 0));
  } else {
    observe_round_trip(world_.now() - in_flight_[ack.transmission].at);
  }
  for (; in_flight_.head() <= ack.transmission; in_flight_.pop()) {
    const bool recovering = in_flight_.head() < recovered_by_;
    if (in_flight_.front().arrived) {
      if (!recovering) grow();
      continue;
    }
    STILE_RARE("network: fast retransmit");
    lost_.push(in_flight_.front().segment);
    if (!recovering) retreat();
  }
  if (ack.segment > segments_.head()) {
    acknowledged_ = segments_[ack.segment - 1].end;
    while (segments_.head() < ack.segment) segments_.pop();
    timeouts_ = 0;
    tail_probed_ = false;
    restart_timer();
    ends_.handle_room();
  }
  send_what_fits();
}

// RFC 6298.
void Flow::observe_round_trip(Duration sample) {
  if (round_trip_ == 0ns) {
    round_trip_ = sample;
    variation_ = sample / 2;
  }
  variation_ += (std::chrono::abs(sample - round_trip_) - variation_) / 4;
  round_trip_ += (sample - round_trip_) / 8;
}

// A segment for each one acknowledged, and later for every two round trips.
void Flow::grow() {
  if (!window_was_full_) return;
  if (window_ < threshold_ || ++acks_toward_growth_ >= 2 * window_) {
    ++window_;
    acks_toward_growth_ = 0;
  }
}

void Flow::retreat() {
  window_ = threshold_ = std::max<std::size_t>(2, window_ * 7 / 10);
  recovered_by_ = in_flight_.tail();
}

void Flow::time_out() {
  if (!std::exchange(tail_probed_, true) && round_trip_ != 0ns) {
    STILE_RARE("network: tail-loss probe");
    if (!send_next()) transmit(segments_.tail() - 1);
    return restart_timer();
  }
  STILE_RARE_IF(timeouts_ > 0, "network: a timeout backs off");
  if (timeouts_ == 0) {
    window_before_timeout_ = window_;
    retreat();
  }
  window_ = 1;
  recovered_by_ = in_flight_.tail();
  in_flight_.clear();
  lost_.clear();
  lost_.push(segments_.head());
  for (auto segment = segments_.head() + 1; segment < segments_.tail(); ++segment) {
    if (!segments_[segment].received) lost_.push(segment);
  }
  timeouts_ = std::min(timeouts_ + 1, kMostTimeouts);
  restart_timer();
}

// The appointment is only ever brought forward. Moving it at each acknowledgement would fill
// the clock with stale ones.
void Flow::restart_timer() {
  Duration wait = timeout() * (1 << timeouts_);
  // A lone segment's acknowledgement may have been delayed, so it is not worth an early probe.
  if (!tail_probed_ && round_trip_ != 0ns && in_flight_.size() > 1) {
    wait = std::min(wait, 2 * round_trip_ + 2ms);
  }
  timer_at_ = segments_.empty() ? kNever : world_.now() + wait;
  if (timer_at_ < due()) world_.clock.schedule(*this, timer_at_);
}

Duration Flow::timeout() const {
  if (round_trip_ == 0ns) return kFirstTimeout;
  return round_trip_ + std::max(4 * variation_, world_.scenario.links->shortest_timeout);
}

}  // namespace stile::sim
