#include "node/outbound/outbound_health.hpp"

#include <utility>

namespace stile::node {
namespace {

/// A dial that is given up sooner was only overtaken, or is no longer needed.
constexpr Duration kUnanswered = protocol::kPeerDeadline / 2;

}  // namespace

void OutboundHealth::note_change(const protocol::OriginChannel& channel, const Counters& counters) {
  const unsigned index = protocol::raw(channel.lane);
  const LaneState before = lanes_[index].state;
  const LaneState state = channel.health();
  lanes_[index] = {state, channel.generation};
  failed_ = false;
  // After a reset, the new connection may be up before the old one's task has ended.
  const bool replaced = counters.lanes_replaced != replacements_;
  replacements_ = counters.lanes_replaced;

  if (state == LaneState::silent) {
    tell(index, LaneEvent::silent);
  } else if (state == LaneState::slow) {
    tell(index, LaneEvent::slow);
  } else if (before != LaneState::idle && before != LaneState::up) {
    tell(index, LaneEvent::recovered);
  } else {
    tell(index, replaced ? LaneEvent::replaced : LaneEvent::connected);
  }
}

void OutboundHealth::note_closing(const protocol::OriginChannel& channel, std::string_view error,
                                  Instant now) {
  if (channel.is_extra() || channel.dial.is_renewal()) return;
  const unsigned index = protocol::raw(channel.lane);
  Lane& lane = lanes_[index];
  const bool in_use = lane.state != LaneState::idle;
  if (lane.state == LaneState::down || (in_use && channel.generation != lane.generation)) return;

  if (!channel.is_closed()) {
    lane.generation = channel.generation;
    note_down(index, error);
  } else if (works(lane.state)) {
    lane.state = LaneState::idle;
    tell(index, LaneEvent::closed);
  } else if (channel.dial.took() == Duration::zero() &&
             now - channel.dial.began_at() >= kUnanswered) {
    lane.generation = channel.generation;
    note_down(index, "no answer");
  }
}

void OutboundHealth::note_failure(Errc code) {
  if (code == Errc::cancelled || peer_.is_unreported()) return;
  news_.count_endpoint_error(code);
  if (code != Errc::peer_failed && code != Errc::origin_failed) return;
  failed_ = true;
  const std::string_view reason = code == Errc::peer_failed ? "no answer" : kOutOfMemory;
  for (unsigned lane = 0; lane < peer_.address().lanes.size(); ++lane) note_down(lane, reason);
}

void OutboundHealth::describe(EndpointSnapshot& snapshot, Instant now) const {
  const bool matters = snapshot.queued_operations + snapshot.unacknowledged_operations > 0 ||
                       (failed_ && snapshot.error);
  const bool forgotten = !matters && now - worked_at_ >= kTroubleRemembered;
  for (LaneSnapshot& lane : snapshot.lanes) {
    // The protocol begins afresh when it fails.
    if (failed_ && lane.state == LaneState::idle) lane.state = LaneState::down;
    if (!forgotten) continue;
    const bool connected = works(lane.state) || lane.state == LaneState::silent;
    lane.state = connected ? LaneState::up : LaneState::idle;
  }
}

void OutboundHealth::note_down(unsigned lane, std::string_view reason) {
  if (std::exchange(lanes_[lane].state, LaneState::down) == LaneState::down) return;
  tell(lane, LaneEvent::down, reason);
}

void OutboundHealth::tell(unsigned lane, LaneEvent event, std::string_view reason) {
  // Memory may run out before the lanes are paired. Then the usual pairing will have to do.
  const ports::Partner own_lane = partners_.knows(lane) ? partners_[lane] : lane;
  if (!own_lane || peer_.is_unreported()) return;
  news_.tell({.event = event,
              .lane = *own_lane,
              .peer = peer_.name(),
              .generation = protocol::raw(lanes_[lane].generation)},
             reason);
}

}  // namespace stile::node
