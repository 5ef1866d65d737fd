#include "shaped_network.hpp"

#include <fmt/core.h>

namespace stile::test {
namespace {

constexpr unsigned kLanes = 4;
constexpr std::size_t kMostRooms = 32;

LaneAddress lane_on(const std::string& host, unsigned lane) {
  return {must(SocketAddress::parse(fmt::format("{}:{}", host, 7000 + lane))), lane == kLanes - 1};
}

}  // namespace

void shape(const Namespace& where, const std::string& device, Link link) {
  // Changed in place, it could be stuck for good on a packet that is larger than the new burst.
  where.run(fmt::format("tc qdisc replace dev {} root pfifo", device));
  // A millisecond's worth may pass at once, and never less than two packets.
  const unsigned burst_bytes = std::max(link.mbit_per_s * 125, 3200U);
  where.run(fmt::format("tc qdisc replace dev {} root tbf rate {}mbit burst {} latency {}ms",
                        device, link.mbit_per_s, burst_bytes, link.buffer.count()));
}

void ShapedNetwork::SetUp() {
  if (!Namespace::available()) GTEST_SKIP() << "it takes root and `ip` to make a network";
  network.emplace();
}

ShapedNetwork::Host ShapedNetwork::host_behind(Link link) {
  Host host{machines_.emplace_back(fmt::format("m{}", machines_.size())), {}};
  const std::string ip = fmt::format("10.0.0.{}", machines_.size());
  network->plug(host.machine, "eth0", 0, ip + "/24");
  shape(host.machine, "eth0", link);
  shape(*network, host.machine.name + "-eth0", link);
  for (unsigned lane = 0; lane < kLanes; ++lane) host.lanes.lanes.push_back(lane_on(ip, lane));
  return host;
}

ShapedNetwork::Host ShapedNetwork::host_on_rails() {
  Host host{machines_.emplace_back(fmt::format("m{}", machines_.size())), {}};
  for (unsigned lane = 0; lane < kLanes; ++lane) {
    const std::string ip = fmt::format("10.0.{}.{}", lane, machines_.size());
    network->plug(host.machine, fmt::format("eth{}", lane), lane, ip + "/24");
    host.lanes.lanes.push_back(lane_on(ip, lane));
  }
  return host;
}

Node& ShapedNetwork::start_node(const Host& host) {
  Config config = config_for(host.lanes);
  config.key = key_;
  return nodes_.emplace_back(host.machine.inside([&] { return must(Node::start(config)); }));
}

PeerProcess& ShapedNetwork::start_process(const Host& host) {
  host.machine.inside([&] {
    processes_.emplace_back(PeerProcess::Options{
        .size_bytes = kMostRooms * Train::kRoomBytes, .listen = host.lanes, .key = key_});
  });
  return processes_.back();
}

Train& ShapedNetwork::start_train(Node& origin, const PeerProcess& target, std::uint64_t blocks) {
  return trains_.emplace_back(origin, target, take_room(), blocks, odometer);
}

Counters ShapedNetwork::counters() const {
  Counters sum;
  for (const Node& node : nodes_) sum += node.snapshot().counters;
  return sum;
}

}  // namespace stile::test
