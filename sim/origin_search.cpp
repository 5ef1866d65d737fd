// What an endpoint of a throng shares with the others: the search for their peer, and descriptors.
#include <array>

#include "sim/origin_node.hpp"

namespace stile::sim {
namespace {

const std::array<LaneAddress, kMaxLanes>& target_lanes() {
  static const auto lanes = [] {
    std::array<LaneAddress, kMaxLanes> all;
    for (std::uint16_t port = 0; LaneAddress & lane : all) lane.socket.port = ++port;
    return all;
  }();
  return lanes;
}

}  // namespace

const SocketAddress& OriginNode::port(std::size_t lane) {
  return target_lanes().at(lane).socket;
}

protocol::Seeker OriginNode::seeker() {
  const auto lanes = std::span(target_lanes()).first(world_.scenario.lanes());
  return {origin_, part_, machine_.search, {lanes, 0, port(0)}, origin_.wanted()};
}

Descriptors* OriginNode::descriptors() {
  if (in_throng_) return &machine_.descriptors;
  return world_.scenario.own_descriptors != 0 ? &own_descriptors_ : nullptr;
}

void OriginNode::heed_cache() {
  if (descriptors() != nullptr) seeker().set_pressure(descriptors()->pressure(), now());
}

void OriginNode::heed_siblings(Duration worked) {
  seeker().heed_lag(worked, now());
  heed_cache();
  if (!origin_.is_in_doubt(now())) return;
  seeker().heed_ports(now());
  seeker().heed_proof();
}

void OriginNode::yield() {
  if (origin_.idle()) deadline_checker_.starts_afresh();
  origin_.yield(now());
  follow_up();
}

}  // namespace stile::sim
