// What an endpoint tells the node's others of its lanes, and learns from them.
#include "lanes/record.hpp"
#include "node/outbound/outbound.hpp"

namespace stile::node {
namespace {

// A machine's ranks share its cards. On loopback there are none, and each listener stands for one.
std::optional<protocol::PortRecords::Route> route_of(protocol::LaneId lane, const PeerLanes& peer,
                                                     const Partners& partners) {
  const unsigned index = protocol::raw(lane);
  if (index >= peer.address().lanes.size()) return std::nullopt;
  // Before its first dial the lanes are not paired, and the usual pairing has to do.
  const ports::Partner own = partners.knows(index) ? partners[index] : peer.number(lane);
  if (!own) return std::nullopt;
  const SocketAddress& to = peer.socket(lane);
  const std::uint64_t card = lanes::checksum(std::as_bytes(std::span(to.ip)));
  return {{.own_port = *own, .far_port = card + (to.is_loopback() ? to.port : 0)}};
}

}  // namespace

void Outbound::heed_port_records(Instant now) {
  if (context_->port_records.is_clean(now)) return;
  for (unsigned at = 0; at < lanes_.address().lanes.size(); ++at) {
    const protocol::LaneId lane = lanes_.lane(at);
    if (const auto route = route_of(lane, lanes_, partners_))
      origin_.heed_record(lane, context_->port_records.read(*route, now), now);
  }
}

void Outbound::share_findings() noexcept {
  while (const auto found = origin_.poll_finding()) {
    if (const auto route = route_of(found->first, lanes_, partners_))
      context_->port_records.note(*route, found->second, clock_now());
  }
}

}  // namespace stile::node
