#include "bench/fleet/directory.hpp"

#include <fmt/core.h>

#include <sstream>
#include <thread>

#include "bench/or_throw.hpp"

namespace stile::bench::fleet {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kName = "fleet";
constexpr Time kTimeout = 60s;

Config on_one_lane(Config config, const SocketAddress& socket) {
  config.lanes = {{.listen = socket.to_string()}};
  return config;
}

}  // namespace

Directory::Directory(const Job& job, const Ledger& ledger, WallTime proposed_start)
    : job_(job),
      ledger_(ledger),
      start_(proposed_start),
      node_(or_throw(Node::start(on_one_lane(job.settings, job.hosts[job.host])))),
      region_(or_throw(node_.register_region(part_of(job.host), Rights::read))) {
  or_throw(node_.publish(
      kName, fmt::format("{} {} {} {}", ledger.digest, job.host, start_.time_since_epoch().count(),
                         region_.handle().to_string())));
}

WallTime Directory::gather() {
  const auto give_up = std::chrono::steady_clock::now() + kTimeout;
  for (HostId step = 1; step < job_.host_count();) {
    const HostId host = (job_.host + step) % job_.host_count();
    if (const Result<WallTime> proposed = read(host)) {
      start_ = std::max(start_, *proposed);
      ++step;
    } else if (std::chrono::steady_clock::now() < give_up) {
      std::this_thread::sleep_for(50ms);
    } else {
      throw std::runtime_error(
          fmt::format("host {} does not answer: {}", host, proposed.error().message()));
    }
  }
  return start_;
}

Result<WallTime> Directory::read(HostId host) {
  const Address address{.lanes = {{job_.hosts[host]}}};
  const Result<std::string> text = node_.lookup(address, kName);
  if (!text) return tl::unexpected(text.error());
  std::uint64_t digest = 0;
  HostId index = 0;
  std::int64_t start_ns = 0;
  std::string handle;
  std::istringstream(*text) >> digest >> index >> start_ns >> handle;
  if (digest != ledger_.digest || index != host) {
    throw std::runtime_error(fmt::format("host {} was given other flags or other hosts", host));
  }

  const CompletionQueue completions;
  Endpoint endpoint = node_.connect(address, completions);
  or_throw(endpoint.get(part_of(host), or_throw(RegionHandle::parse(handle)).at(0), Tag{}));
  const std::optional<Completion> completion = completions.wait(kTimeout);
  if (completion && completion->ok()) return WallTime(Time(start_ns));
  return tl::unexpected(endpoint.error().value_or(Error(Errc::peer_failed)));
}

std::span<std::byte> Directory::part_of(HostId host) const {
  return std::as_writable_bytes(
      ledger_.directory.subspan(std::size_t{host} * job_.ranks, job_.ranks));
}

}  // namespace stile::bench::fleet
