#include "node/ports/rdma_ports.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace stile::node {

Status RdmaPorts::start(const Config& config, std::span<const ports::Port> ports, LaneNews& news) {
  const std::size_t count = std::ranges::count_if(
      config.lanes, [](const LaneConfig& lane) { return !lane.rdma.empty(); });
  if (count == 0) return {};
  if (config.max_queue_pairs < count)
    return fail(Errc::invalid_argument, "max_queue_pairs must allow one for each lane with rdma");
  for (unsigned lane = 0; lane < config.lanes.size(); ++lane) {
    if (config.lanes[lane].rdma.empty()) continue;
    const ports::Port& own = ports[lane];
    const bool on_wildcard = own.address && own.address->is_wildcard();
    const auto report = [&news, lane](std::string_view why) {
      news.tell({.event = LaneEvent::rdma_failed, .lane = lane}, why);
    };
    const Status started =
        lanes::rdma::Port::start(config.lanes[lane].rdma,
                                 {config.max_queue_pairs / count, on_wildcard, report})
            .and_then([&](const auto& port) {
              ports_.resize(lane);
              ports_.push_back(port);
              const bool is_there = own.is_up() && own.address && !on_wildcard;
              return is_there ? port->try_out(*own.address) : Status();
            });
    if (!started)
      return fail(started.error().code(),
                  fmt::format("lane {}: {}", lane, started.error().message()));
  }
  return {};
}

void RdmaPorts::stop_waking() {
  for (const auto& port : ports_) {
    if (port) port->stop_waking();
  }
}

void RdmaPorts::describe(Snapshot& snapshot) const {
  for (unsigned lane = 0; lane < snapshot.ports.size(); ++lane) {
    if (of(lane) != nullptr) snapshot.ports[lane].rdma = of(lane)->snapshot();
  }
}

}  // namespace stile::node
