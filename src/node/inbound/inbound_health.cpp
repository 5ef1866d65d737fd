#include "node/inbound/inbound_health.hpp"

#include <algorithm>
#include <utility>

namespace stile::node {
namespace {

/// An origin that hangs up has left nothing on its other lanes after this long.
constexpr std::chrono::milliseconds kLastWords{250};

}  // namespace

InboundHealth::InboundHealth(LaneNews& news, std::span<const ports::Port> ours,
                             const SocketAddress& peer)
    : news_(news), peer_(peer), lanes_(ours.size()) {
  for (std::size_t at = 0; at < lanes_.size(); ++at) lanes_[at].fallback = ours[at].fallback;
}

void InboundHealth::note_opened(unsigned lane, const protocol::wire::Hello& hello,
                                Instant accepted_at) {
  // An origin begins an era by hanging up on everything, so those were no losses.
  if (std::exchange(era_, hello.era) != hello.era) {
    for (Lane& each : lanes_) each.lost_at = kNever;
  }
  heard_at_ = std::max(heard_at_, accepted_at);
  if (hello.stream != 0) return;

  Lane& opened = lanes_[lane];
  opened.newest = hello.generation;
  if (++opened.connections > 1) return;

  const bool redial = std::exchange(opened.generation, hello.generation) < hello.generation;
  const bool lost = std::exchange(opened.lost_at, kNever) != kNever && redial;
  if (std::exchange(opened.down, false)) {
    tell(lane, LaneEvent::recovered);
  } else {
    tell(lane, lost ? LaneEvent::replaced : LaneEvent::connected);
  }
}

void InboundHealth::note_closed(unsigned lane, const protocol::Greeting& hello, bool by_us,
                                Instant now) {
  if (hello.stream != 0) return;
  Lane& closed = lanes_[lane];
  const bool same_era = hello.era == era_;
  if (--closed.connections > 0) {
    // A replacement that lost, or one of several lanes of the origin's that came in by this one.
    if (hello.generation != closed.generation || closed.newest <= closed.generation) return;
    closed.generation = closed.newest;
    if (std::exchange(closed.down, false)) {
      tell(lane, LaneEvent::recovered);
    } else {
      tell(lane, same_era ? LaneEvent::replaced : LaneEvent::connected);
    }
    return;
  }
  if (closed.down) return;
  tell(lane, LaneEvent::closed);
  // Going on without the fallback is what an origin usually does.
  if (by_us || !same_era || closed.fallback) return;
  closed.lost_at = now;
  judge_at_ = std::min(judge_at_, now + kLastWords);
}

void InboundHealth::note_broken(unsigned lane, std::string_view reason) {
  if (!std::exchange(lanes_[lane].down, true)) tell(lane, LaneEvent::down, reason);
}

void InboundHealth::judge(Instant now) {
  judge_at_ = kNever;
  for (unsigned lane = 0; lane < lanes_.size(); ++lane) {
    Instant& lost_at = lanes_[lane].lost_at;
    if (lost_at == kNever) continue;
    if (now < lost_at + kLastWords) {
      judge_at_ = std::min(judge_at_, lost_at + kLastWords);
    } else {
      lost_at = kNever;
      note_broken(lane, "the peer goes on without it");
    }
  }
}

void InboundHealth::describe(OriginSnapshot& snapshot, Instant now) const {
  const bool forgotten = now - heard_at_ >= kTroubleRemembered;
  for (const Lane& lane : lanes_) {
    const LaneState working = lane.connections > 0 ? LaneState::up : LaneState::idle;
    snapshot.lanes.push_back({.state = lane.down && !forgotten ? LaneState::down : working,
                              .generation = protocol::raw(lane.generation),
                              .received_bytes = lane.received_bytes});
  }
}

void InboundHealth::tell(unsigned lane, LaneEvent event, std::string_view reason) {
  news_.tell({.event = event,
              .lane = lane,
              .inbound = true,
              .peer = peer_,
              .generation = protocol::raw(lanes_[lane].generation)},
             reason);
}

}  // namespace stile::node
