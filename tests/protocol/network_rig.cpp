#include "network_rig.hpp"

#include <algorithm>

namespace stile::protocol {

NetworkRig::NetworkRig(Duration delay, const Tuning& tuning) : from(tuning), to(tuning) {
  for (Link& link : links) link.delay = delay;
  carry_datagrams();
  from.origin.reset({});
  from.send();
  drain();
}

void NetworkRig::carry_datagrams() {
  from.echo = [this](unsigned lane) -> std::optional<Duration> {
    const Link& link = links.at(lane);
    if (link.stalled || link.mute || to.asleep) return std::nullopt;
    return 2 * link.delay + kStep;
  };
}

void NetworkRig::advance(Duration time) {
  for (Duration passed{}; passed < time; passed += kStep) {
    from.advance(kStep);
    to.advance(kStep);
    to.now += drift;
    for (std::size_t at = 0; at < from.ends.size(); ++at) {
      if (at == connections_.size()) connections_.emplace_back();
      carry_out(from.ends[at], connections_[at]);
    }
    for (std::size_t at = 0; at < connections_.size(); ++at) {
      carry_back(from.ends[at], connections_[at]);
    }
    for (std::size_t at = 0; origin_reads && at < connections_.size(); ++at) {
      if (!from.ends[at].unread.empty()) from.run(&from.ends[at]);
    }
  }
}

Duration NetworkRig::drain() {
  const Instant began = from.now;
  while (!from.origin.idle() && from.now - began < 10s) advance(kStep);
  return from.now - began;
}

void NetworkRig::hand_off(unsigned blocks, std::size_t block_bytes) {
  for (unsigned block = 0; block < blocks; ++block) {
    from.put(0, 'a', block_bytes);
    from.origin.fence();
    from.add(++handoffs);
  }
  from.send();
}

Rate NetworkRig::stream(Duration time) {
  const std::uint64_t before = to.counter();
  for (Duration passed{}; passed < time; passed += kStep) {
    if (handoffs - to.counter() < 8) hand_off();
    advance(kStep);
  }
  return Rate::of((to.counter() - before) * kBlockBytes, time);
}

void NetworkRig::set_rates(Rate rate) {
  for (Link& link : links) link.rate = rate;
}

std::uint64_t NetworkRig::sent_bytes(unsigned lane) const {
  return from.origin.sent_bytes(LaneId{static_cast<std::uint8_t>(lane)});
}

void NetworkRig::put_on_link(Buffer& written, Rate rate, Duration delay, Flying& flying) const {
  const std::size_t count = std::min(written.size(), rate.bytes_in(kStep));
  if (count == 0) return;
  Buffer rest = cut_off(written, written.size() - count);
  flying.emplace_back(from.now + delay, std::exchange(written, rest));
}

Buffer NetworkRig::land(Flying& flying) const {
  Buffer bytes;
  for (; !flying.empty() && flying.front().first <= from.now; flying.pop_front()) {
    bytes = std::move(bytes) + flying.front().second;
  }
  return bytes;
}

// What `near` has written is what its socket holds, and has yet to put on the link.
void NetworkRig::carry_out(OriginEnd& near, Connection& connection) {
  const Link& link = links.at(near.lane);
  if (link.stalled || near.stalled) return;
  if (connection.far != nullptr && near.is_closed() != connection.far->is_closed()) {
    near.is_closed() ? to.kill(*connection.far) : from.kill(near);
  }
  if (near.is_closed()) return;

  put_on_link(near.written, connection.far == nullptr ? kFastestLane : link.rate, link.delay,
              connection.out);
  near.room_bytes = socket_bytes - std::min(socket_bytes, near.written.size());
  if (near.channel->output.is_blocked() && near.room_bytes >= socket_bytes / 2) from.run(&near);

  const Buffer bytes = land(connection.out);
  if (bytes.empty()) return;
  if (connection.far == nullptr) {
    connection.far = &to.greet(Transcript(bytes).hellos.at(0));
  } else {
    to.tell(*connection.far, bytes);
  }
}

void NetworkRig::carry_back(OriginEnd& near, Connection& connection) {
  const Link& link = links.at(near.lane);
  if (connection.far == nullptr || near.is_closed()) return;
  put_on_link(connection.far->written, link.back_rate, link.delay, connection.back);
  if (!link.mute && origin_reads) near.unread = std::move(near.unread) + land(connection.back);
}

}  // namespace stile::protocol
