#include "bench/replay/placement.hpp"

#include <fmt/core.h>

#include <random>
#include <sstream>
#include <stdexcept>
#include <string>
#include <utility>

#include "bench/relay/relay.hpp"

namespace stile::bench::replay {
namespace {

Result<Address> resolve(const std::string& text) {
  Address address;
  std::istringstream lanes(text);
  for (std::string lane; std::getline(lanes, lane, ',');) {
    const bool fallback = lane.starts_with('+');
    const auto socket = SocketAddress::resolve(lane.substr(fallback ? 1 : 0));
    if (!socket) return tl::unexpected(socket.error());
    address.lanes.push_back({*socket, fallback});
  }
  return address.validate().map([&] { return address; });
}

}  // namespace

Config Placement::config_of(NodeId node) const {
  Config config = settings;
  config.lanes.clear();
  for (const LaneAddress& lane : addresses[node].lanes) {
    LaneConfig own{.listen = lane.socket.to_string(), .fallback = lane.fallback};
    own.rdma = fabric.device_of(config.lanes.size(), lane.fallback);
    if (relayed())
      own.advertise = std::exchange(own.listen, relay::behind(lane.socket).to_string());
    if (moved_lane && moved_lane->first == lane.socket) {
      own.advertise = std::exchange(own.listen, moved_lane->second.to_string());
    }
    config.lanes.push_back(own);
  }
  return config;
}

Fault Placement::lane_fault(const ScheduledFault& scheduled) const {
  Fault fault{.action = scheduled.action == Action::stall  ? FaultAction::stall
                        : scheduled.action == Action::drop ? FaultAction::drop
                                                           : FaultAction::kill,
              .lane = scheduled.lane};
  if (scheduled.peer) fault.peer = addresses[*scheduled.peer];
  if (scheduled.until != kNever) {
    fault.duration = std::chrono::microseconds(to_us(scheduled.until - scheduled.from));
  }
  return fault;
}

void Placement::enter(NodeId node) const {
  if (network) network->enter(node);
}

std::vector<double> Placement::fabric_link_rates() const {
  std::vector<double> rates;
  if (!network || network->links().size() == 1) {
    rates.assign(stripes, 1);
    return rates;
  }
  for (unsigned lane = 0; lane < kLanes - 1; ++lane) rates.push_back(network->links()[lane].mbit);
  return rates;
}

// A crashed node must get its address back. So the port lies below those that
// the kernel hands out, and the run has a block of 127/8 to itself: two runs
// collide only if they draw both the same block and the same port.
std::vector<Address> loopback_addresses(NodeId nodes) {
  constexpr std::uint32_t kBlockAddresses = kMaxNodes * kLanes;
  constexpr std::uint32_t kBlocks = (1U << 23) / kBlockAddresses;  // The relay has the rest.
  std::random_device random;
  const std::uint32_t block = std::uniform_int_distribution<std::uint32_t>(1, kBlocks - 2)(random);
  const int port = std::uniform_int_distribution(10'000, 32'000)(random);

  std::vector<Address> addresses(nodes);
  for (NodeId node = 0; node < nodes; ++node) {
    for (unsigned lane = 0; lane < kLanes; ++lane) {
      const std::uint32_t host = block * kBlockAddresses + node * kLanes + lane;
      const std::string text =
          fmt::format("127.{}.{}.{}:{}", host >> 16, host >> 8 & 0xff, host & 0xff, port);
      addresses[node].lanes.push_back({SocketAddress::parse(text).value(), lane == kLanes - 1});
    }
  }
  return addresses;
}

Placement on_one_machine(NodeId nodes, const Config& settings,
                         std::chrono::microseconds round_trip) {
  Placement placement{
      .addresses = loopback_addresses(nodes), .settings = settings, .round_trip = round_trip};
  if (!placement.relayed()) return placement;
  for (Address& address : placement.addresses) {
    for (LaneAddress& lane : address.lanes) lane.socket = relay::front_of(lane.socket);
  }
  return placement;
}

Placement on_shaped_links(NodeId nodes, const Config& settings, const std::vector<Link>& links,
                          Network::Wiring wiring) {
  constexpr std::uint16_t kFirstPort = 7000;
  Placement placement{.addresses = std::vector<Address>(nodes),
                      .settings = settings,
                      .network = std::make_shared<Network>(nodes, links, wiring)};
  placement.settings.insecure = true;  // Nothing else can reach that network.
  for (NodeId node = 0; node < nodes; ++node) {
    for (unsigned lane = 0; lane < kLanes; ++lane) {
      const auto port = static_cast<std::uint16_t>(kFirstPort + lane);
      placement.addresses[node].lanes.push_back(
          {placement.network->address(node, links.size() == 1 ? 0 : lane, port),
           lane == kLanes - 1});
    }
  }
  return placement;
}

std::vector<Address> read_peers(std::istream& in, std::string_view name) {
  std::vector<Address> addresses;
  std::size_t line_number = 0;
  for (std::string line; std::getline(in, line);) {
    ++line_number;
    std::erase_if(line, [](char c) { return c == ' ' || c == '\t' || c == '\r'; });
    if (line.empty() || line.starts_with('#')) continue;
    const Result<Address> address = resolve(line);
    if (!address) {
      throw std::runtime_error(
          fmt::format("{}:{}: {}", name, line_number, address.error().message()));
    }
    addresses.push_back(*address);
  }
  return addresses;
}

}  // namespace stile::bench::replay
