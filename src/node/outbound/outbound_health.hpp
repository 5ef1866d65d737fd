// Turns what happens to an endpoint's connections into changes of its lanes. A dead
// lane is dialled many times a second, and replacements come and go; none of that is news.
#pragma once

#include <string_view>
#include <vector>

#include "node/lane_news.hpp"
#include "node/peers/partners.hpp"
#include "node/peers/peer_lanes.hpp"
#include "protocol/origin.hpp"
#include "values/compact_vector.hpp"

namespace stile::node {

/// Under the endpoint's lock.
class OutboundHealth {
 public:
  OutboundHealth(LaneNews& news, const PeerLanes& peer, const Partners& partners, std::size_t lanes)
      : news_(news), peer_(peer), partners_(partners), lanes_(lanes) {}

  /// Makes room for lanes that have been learnt.
  void grow(std::size_t lanes) { lanes_.resize(std::max(lanes, lanes_.size())); }
  /// After every read, which is where a channel is welcomed, silenced or acquitted. That it
  /// has become slow, or is so no longer, is told at the next.
  void observe(const protocol::OriginChannel& channel, const Counters& counters) {
    const Lane& lane = lanes_[protocol::raw(channel.lane)];
    if (channel.is_up() && !channel.is_extra() &&
        (lane.state != channel.health() || lane.generation != channel.generation)) {
      note_change(channel, counters);
    }
  }
  /// Before the channel is freed. `error` is why its socket failed, if that is the cause.
  void note_closing(const protocol::OriginChannel& channel, std::string_view error, Instant now);
  void note_failure(Errc code);
  void note_work(Instant now) { worked_at_ = now; }

  /// Corrects the states that the protocol has put in `snapshot`, whose lanes are by LaneId.
  void describe(EndpointSnapshot& snapshot, Instant now) const;

 private:
  struct Lane {
    LaneState state = LaneState::idle;  // As last told. Never `connecting`.
    protocol::Generation generation{};
  };

  void note_change(const protocol::OriginChannel& channel, const Counters& counters);
  void note_down(unsigned lane, std::string_view reason);
  void tell(unsigned lane, LaneEvent event, std::string_view reason = {});

  LaneNews& news_;
  const PeerLanes& peer_;
  const Partners& partners_;
  CompactVector<Lane> lanes_;
  std::uint64_t replacements_ = 0;
  Instant worked_at_;
  bool failed_ = false;  // Every lane has been told to be down, and none has worked since.
};

}  // namespace stile::node
