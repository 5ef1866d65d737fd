#include "bench/fleet/directory.hpp"

#include <fmt/core.h>

#include <future>
#include <sstream>
#include <thread>

#include "bench/or_throw.hpp"

namespace stile::bench::fleet {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kName = "fleet";
constexpr Time kTimeout = 60s;
// One alone takes a thousand round trips among 128 hosts, and a slow host then misses the start.
constexpr HostId kReaders = 16;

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
  std::atomic<HostId> next = 1;
  const auto read_some = [&] {
    WallTime latest = start_;
    for (HostId step = next++; step < job_.host_count(); step = next++) {
      latest = std::max(latest, await((job_.host + step) % job_.host_count(), give_up));
    }
    return latest;
  };
  std::vector<std::future<WallTime>> readers(std::min(kReaders, job_.host_count()));
  for (auto& reader : readers) reader = std::async(std::launch::async, read_some);
  WallTime latest = start_;
  for (auto& reader : readers) latest = std::max(latest, reader.get());
  return latest;
}

WallTime Directory::await(HostId host, std::chrono::steady_clock::time_point give_up) {
  for (;; std::this_thread::sleep_for(200ms)) {
    const Result<WallTime> proposed = read(host);
    if (proposed) return *proposed;
    if (std::chrono::steady_clock::now() < give_up) continue;
    throw std::runtime_error(
        fmt::format("host {} does not answer: {}", host, proposed.error().message()));
  }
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
