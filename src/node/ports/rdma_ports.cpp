#include "node/ports/rdma_ports.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "movers/verbs/direct.hpp"

namespace stile::node {
namespace {

using movers::verbs::Rail;

Status check_direct(const Config& config, const ports::Port& own) {
  if (config.encrypt) {
    return fail(Errc::invalid_argument,
                "direct RDMA cannot be encrypted; leave out `direct`, or turn `encrypt` off");
  }
  if (own.address && own.address->is_wildcard())
    return fail(Errc::invalid_argument, "direct RDMA needs one address or card, not a wildcard");
  return {};
}

}  // namespace

Status RdmaPorts::start(const Config& config, std::span<const ports::Port> ports,
                        const PortTable& later, LaneNews& news, Movers& movers) {
  const std::size_t count = std::ranges::count_if(
      config.lanes, [](const LaneConfig& lane) { return !lane.rdma.empty(); });
  if (count == 0) return {};
  if (config.max_queue_pairs < count)
    return fail(Errc::invalid_argument, "max_queue_pairs must allow one for each lane with rdma");
  const std::size_t most_pairs = config.max_queue_pairs / count;
  ports_.resize(config.lanes.size());
  rails_.resize(config.lanes.size());
  for (unsigned lane = 0; lane < config.lanes.size(); ++lane) {
    const std::string& device = config.lanes[lane].rdma;
    if (device.empty()) continue;
    const ports::Port& own = ports[lane];
    const bool on_wildcard = own.address && own.address->is_wildcard();
    const auto report = [&news, lane](std::string_view why) {
      news.tell({.event = LaneEvent::rdma_failed, .lane = lane}, why);
    };
    const auto local = [&later, lane] { return later.states()->ports.at(lane).address; };
    const auto keep = [&](auto& place) {
      return [&](const auto& started) {
        place = started;
        const bool is_there = own.is_up() && own.address && !on_wildcard;
        return is_there ? started->try_out(*own.address) : Status();
      };
    };
    const Status started = lanes::rdma::DeviceName::parse(device).and_then([&](const auto& name) {
      if (!name.is_direct) {
        return lanes::rdma::Port::start(device, {most_pairs, on_wildcard, report})
            .and_then(keep(ports_[lane]));
      }
      // A fallback's connections are encrypted, so their payload stays in them.
      if (Status allowed = check_direct(config, own); !allowed || own.fallback) return allowed;
      return Rail::start(name, {most_pairs, local, report}).and_then(keep(rails_[lane]));
    });
    if (!started)
      return fail(started.error().code(),
                  fmt::format("lane {}: {}", lane, started.error().message()));
  }
  if (std::ranges::any_of(rails_, [](const auto& rail) { return rail != nullptr; }))
    movers.add_last(std::make_unique<movers::verbs::Direct>(rails_));
  return {};
}

void RdmaPorts::stop_waking() {
  for (const auto& port : ports_) {
    if (port) port->stop_waking();
  }
  for (const auto& rail : rails_) {
    if (rail) rail->detach();
  }
}

void RdmaPorts::describe(Snapshot& snapshot) const {
  for (unsigned lane = 0; lane < snapshot.ports.size(); ++lane) {
    if (of(lane) != nullptr) snapshot.ports[lane].rdma = of(lane)->snapshot();
    if (lane < rails_.size() && rails_[lane]) snapshot.ports[lane].rdma = rails_[lane]->snapshot();
  }
}

}  // namespace stile::node
