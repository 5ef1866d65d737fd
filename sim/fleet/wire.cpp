#include "sim/fleet/wire.hpp"

#include <algorithm>
#include <utility>

namespace stile::fleet {
namespace {

constexpr Duration kShortestTimeout = 200ms;
constexpr Duration kDelayedAck = 40ms;
constexpr Duration kLastAcceptAfter = 16s;
constexpr int kMostTimeouts = 8;

Way opposite(Way way) {
  return way == Way::out ? Way::back : Way::out;
}

}  // namespace

void Events::run_until(Instant end) {
  while (!due_.empty() && due_.begin()->first <= end) {
    const auto event = due_.extract(due_.begin());
    now_ = event.key();
    event.mapped()();
  }
  now_ = end;
}

void Wire::send(Way way, Action arrive, int packets) {
  if (is_cut) return;
  if (way == Way::back && reverse != nullptr)
    return reverse->send(Way::out, std::move(arrive), packets);
  const Instant now = events_.now();
  if (way == Way::back) return events_.at(now + latency, std::move(arrive));
  // It allows a burst, as a token bucket does. The jitter keeps senders from locking others out.
  constexpr int kBurst = 32;
  const Instant starts = std::max(free_at_, now - kBurst * packet_time);
  if (starts + Duration(random_.below(2 * packet_time.count() + 1)) > now + longest_queue) return;
  free_at_ = starts + packets * packet_time;
  passed += packets;
  events_.at(std::max(free_at_, now) + latency, std::move(arrive));
}

void Tcp::send(Way way, Action arrive, int packets) {
  if (is_dead_) return;
  wire_.send(
      way, [self = shared_from_this(), arrive = std::move(arrive)] { arrive(); }, packets);
}

void Tcp::dial(Duration timeout) {
  if (is_connected_ || stream(Way::out).is_closed) return;
  Events& events = wire_.events();
  events.at(events.now() + timeout,
            [self = shared_from_this(), timeout] { self->dial(2 * timeout); });
  send(Way::out, [this, sent_at = events.now()] {
    const bool repeats = wire_.reverse != nullptr && !std::exchange(is_accepting_, true);
    accept(sent_at, repeats ? 1s : 0s);
  });
}

// The far end repeats its answer too, which matters only if the way back has a queue.
void Tcp::accept(Instant dialled_at, Duration timeout) {
  send(Way::back, [this, dialled_at] {
    if (stream(Way::out).is_closed) return send_reset(Way::out);
    if (std::exchange(is_connected_, true)) return;
    const Duration round_trip = wire_.events().now() - dialled_at;
    for (Stream& each : streams_) each.round_trip = round_trip;
    handlers_.connected(round_trip);
  });
  if (timeout == 0s || timeout > kLastAcceptAfter) return;
  Events& events = wire_.events();
  events.at(events.now() + timeout, [self = shared_from_this(), dialled_at, timeout] {
    if (!self->is_accepted_ && !self->stream(Way::back).is_closed)
      self->accept(dialled_at, 2 * timeout);
  });
}

void Tcp::write(Way way, Buffer bytes, int packets) {
  Stream& own = stream(way);
  if (own.is_closed) return;
  own.segments.push_back({std::move(bytes), packets, wire_.events().now()});
  own.arrived.push_back(false);
  // After a timeout its window is one packet.
  if (own.timeouts == 0) transmit(way, own.segments.size() - 1);
  if (own.acknowledged + 1 == own.segments.size()) start_timer(way);
}

void Tcp::abort(Way way) {
  if (!std::exchange(stream(way).is_closed, true) && is_connected_) send_reset(way);
}

void Tcp::send_reset(Way way) {
  send(way, [this, way] {
    if (!std::exchange(stream(opposite(way)).is_closed, true)) handlers_.reset(way);
  });
}

void Tcp::transmit(Way way, std::size_t segment) {
  Stream& other = stream(opposite(way));
  other.is_owed_an_ack = false;
  send(
      way,
      [this, way, segment, acknowledged = other.delivered] { receive(way, segment, acknowledged); },
      segment == kBare ? 1 : stream(way).segments[segment].packets);
}

void Tcp::receive(Way way, std::size_t segment, std::size_t acknowledged) {
  const Way back = opposite(way);
  if (stream(back).is_closed) return send_reset(back);
  is_accepted_ = true;
  handle_ack(back, acknowledged);
  if (segment == kBare) return;
  Stream& own = stream(way);
  const bool is_in_order = segment == own.delivered;
  own.arrived[segment] = true;
  own.is_owed_an_ack = true;
  while (own.delivered < own.arrived.size() && own.arrived[own.delivered] &&
         !stream(back).is_closed)
    handlers_.delivered(way, Buffer(own.segments[own.delivered++].bytes));
  Events& events = wire_.events();
  events.at(events.now() + (is_in_order ? kDelayedAck : 0ns),
            [self = shared_from_this(), way, back] {
              if (self->stream(way).is_owed_an_ack && !self->stream(back).is_closed)
                self->transmit(back, kBare);
            });
}

void Tcp::handle_ack(Way way, std::size_t acknowledged) {
  Stream& own = stream(way);
  if (acknowledged <= own.acknowledged) return;
  own.acknowledged = acknowledged;
  if (const Instant sent_at = own.segments[acknowledged - 1].sent_at; sent_at != kNever)
    own.round_trip += (wire_.events().now() - sent_at - own.round_trip) / 4;
  if (std::exchange(own.timeouts, 0) > 0) {
    for (std::size_t at = acknowledged; at < own.segments.size(); ++at) transmit(way, at);
  }
  start_timer(way);
}

void Tcp::start_timer(Way way) {
  Stream& own = stream(way);
  const std::uint64_t timer = ++own.timer;
  if (own.acknowledged == own.segments.size() || own.timeouts == kMostTimeouts) return;
  const Duration timeout = own.round_trip + std::max(kShortestTimeout, own.round_trip);
  Events& events = wire_.events();
  events.at(events.now() + timeout * (1 << own.timeouts), [self = shared_from_this(), way, timer] {
    Stream& late = self->stream(way);
    if (late.timer != timer || late.is_closed) return;
    ++late.timeouts;
    late.segments[late.acknowledged].sent_at = kNever;
    self->transmit(way, late.acknowledged);
    self->start_timer(way);
  });
}

}  // namespace stile::fleet
