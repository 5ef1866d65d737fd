#include "bench/replay/rail_check.hpp"

#include <fmt/core.h>

#include <span>
#include <stdexcept>
#include <thread>

#include "bench/or_throw.hpp"

namespace stile::bench::replay {
namespace {

constexpr std::string_view kName = "sample";
constexpr std::size_t kSampleBytes = 64 << 10;  // Several whole messages.
constexpr std::chrono::seconds kTimeout{15};
constexpr std::chrono::milliseconds kRetryPause{100};

// Faults in the station's own node would also cut off the peers that are checking other lanes.
Node start_confined(const Station& station, unsigned lane) {
  const NodeId self = station.life().node;
  Config config = station.placement.config_of(self);
  for (std::size_t at = 0; const LaneAddress& own : station.placement.addresses[self].lanes)
    config.lanes[at++].listen = SocketAddress{own.socket.ip, 0}.to_string();
  Node node = or_throw(Node::start(config));
  for (unsigned other = 0; other < config.lanes.size(); ++other) {
    if (other != lane) or_throw(node.inject({.action = FaultAction::kill, .lane = other}));
  }
  return node;
}

// If it fails, `into` may be written to for as long as the node lives.
bool fetch(Node& node, const Address& peer, RemoteAddress from, std::span<std::byte> into) {
  using Clock = std::chrono::steady_clock;
  const auto give_up = Clock::now() + kTimeout;
  for (auto now = Clock::now(); now < give_up; now = Clock::now()) {
    const CompletionQueue completions;
    Endpoint endpoint = node.connect(peer, completions);
    if (endpoint.get(into, from, Tag{})) {
      const std::optional<Completion> completion = completions.wait(give_up - now);
      if (completion && completion->ok()) return true;
    }
    std::this_thread::sleep_for(kRetryPause);
  }
  return false;
}

}  // namespace

RailCheck::RailCheck(const Station& station)
    : station_(station),
      sample_(kSampleBytes),
      region_(or_throw(station.node.register_region(std::span(sample_), Rights::read))) {
  or_throw(station.node.publish(kName, region_.handle().to_string()));
}

void RailCheck::run() const {
  const Config config = station_.placement.config_of(station_.life().node);
  for (unsigned lane = 0; lane < config.lanes.size(); ++lane) {
    if (!config.lanes[lane].rdma.empty()) check_lane(lane);
  }
}

void RailCheck::check_lane(unsigned lane) const {
  std::vector<std::byte> copy(kSampleBytes);
  Node node = start_confined(station_, lane);
  const auto rdma = [&] { return node.snapshot().ports[lane].rdma.value_or(RdmaSnapshot{}); };
  for (const std::size_t index : station_.node_plan().inbound) {
    const NodeId sender = station_.plan.pairs[index].src;
    const Address& peer = station_.placement.addresses[sender];
    const auto sample = or_throw(RegionHandle::parse(or_throw(station_.node.lookup(peer, kName))));
    const std::uint64_t wanted_bytes = rdma().received_bytes + kSampleBytes;
    if (fetch(node, peer, sample.at(0), copy) && rdma().received_bytes >= wanted_bytes) continue;
    const std::string fault = rdma().fault;
    throw std::runtime_error(
        fmt::format("lane {} carried next to nothing by RDMA from node {}. {}", lane, sender,
                    fault.empty() ? "Check the MTU and traffic class of its switches" : fault));
  }
}

}  // namespace stile::bench::replay
