#include "bench/fleet/waits.hpp"

#include <algorithm>

namespace stile::bench::fleet {
namespace {

// Only a snapshot shows a hold, and it visits every endpoint. So shorter holds pass for dialling.
constexpr Time kLookEvery = std::chrono::milliseconds(200);

}  // namespace

WaitWatch::WaitWatch(const Rank& rank, Node& node)
    : rank_(rank), node_(node), lanes_(node.watch_lanes(/*routine=*/true)) {}

WaitWatch::Key WaitWatch::key_of(const Departure& departure) const {
  const SocketAddress& first = rank_.placement.addresses[departure.train.dst].lanes[0].socket;
  return {first.ip, first.port};
}

void WaitWatch::note_issue(Departure& departure) {
  read_changes();
  departure.was_cold = !lanes_up_.contains(key_of(departure));
  if (departure.was_cold) unconnected_.emplace(key_of(departure), &departure);
}

Time WaitWatch::step() {
  read_changes();
  Time oldest = replay::kNever;
  for (const auto& [key, departure] : unconnected_) oldest = std::min(oldest, departure->issued);
  if (oldest == replay::kNever) return replay::kNever;
  next_look_ = std::max(next_look_, oldest + kLookEvery);
  if (const Time now = rank_.ledger.now(); now >= next_look_) {
    look_for_holds(now);
    next_look_ = rank_.ledger.now() + kLookEvery;
  }
  return next_look_;
}

void WaitWatch::note_end(Departure& departure) {
  read_changes();
  if (std::erase_if(unconnected_, [&](const auto& each) { return each.second == &departure; }) > 0)
    departure.connected = departure.ended;
  departure.connected = std::clamp(departure.connected, departure.issued, departure.ended);
  departure.held = std::min(departure.held, departure.connected - departure.issued);
}

void WaitWatch::read_changes() {
  for (const LaneChange& change : lanes_.wait({}).changes) {
    if (change.inbound || is_about_a_port(change.event)) continue;
    const Key key{change.peer.ip, change.peer.port};
    if (change.event == LaneEvent::closed || change.event == LaneEvent::down) {
      if ((lanes_up_[key] &= ~(1U << change.lane)) == 0) lanes_up_.erase(key);
      continue;
    }
    lanes_up_[key] |= 1U << change.lane;
    const Time at = rank_.ledger.now() - (std::chrono::system_clock::now() - change.at);
    for (auto [each, end] = unconnected_.equal_range(key); each != end; ++each) {
      each->second->connected = at;
    }
    unconnected_.erase(key);
  }
}

// A hold that the next look no longer sees is taken to have ended half way there.
void WaitWatch::look_for_holds(Time now) {
  for (const EndpointSnapshot& endpoint : node_.snapshot().endpoints) {
    if (endpoint.held != Held::by_own_node) continue;
    const SocketAddress& first = endpoint.peer.lanes[0].socket;
    for (auto [each, end] = unconnected_.equal_range({first.ip, first.port}); each != end; ++each) {
      Departure& departure = *each->second;
      const Time so_far = std::min<Time>(endpoint.held_for, now - departure.issued);
      departure.held = std::max(departure.held, so_far + kLookEvery / 2);
    }
  }
}

}  // namespace stile::bench::fleet
