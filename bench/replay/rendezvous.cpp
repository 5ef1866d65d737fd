// What is registered is not the node that will run, which a later process starts, but an
// usher that publishes that node's address. So a name that a killed run has left in etcd
// misleads nobody: its usher does not answer, and another that has its port publishes under
// another name.
#include "bench/replay/rendezvous.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <sstream>
#include <thread>

#include "bench/or_throw.hpp"
#include "bench/replay/station.hpp"

namespace stile::bench::replay {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Names = std::map<std::string, Address>;

constexpr auto kTimeout = 5min;

std::string name_of(std::string_view stage, NodeId node) {
  return fmt::format("{}/{}", stage, node);
}

std::string own_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size() - 1);
  if (or_throw(SocketAddress::resolve(fmt::format("{}:0", name.data()))).is_loopback()) {
    throw std::runtime_error(fmt::format(
        "this machine's name, {}, is a loopback address; say where to listen with --lanes",
        name.data()));
  }
  return name.data();
}

std::vector<LaneConfig> lanes_of(const std::string& text) {
  if (text.find(',') == std::string::npos) {
    return or_throw(Config::on_host(text.empty() ? own_host_name() : text)).lanes;
  }
  std::vector<LaneConfig> lanes;
  std::istringstream in(text);
  for (std::string lane; std::getline(in, lane, ',');) {
    const bool fallback = lane.starts_with('+');
    lanes.push_back({.listen = lane.substr(fallback ? 1 : 0), .fallback = fallback});
  }
  return lanes;
}

Node start_on(Config config, std::vector<LaneConfig> lanes) {
  config.lanes = std::move(lanes);
  config.io_threads = 1;
  return or_throw(Node::start(config));
}

/// Looks at the names until `judge` is content, and throws its last complaint if it never is.
template <typename Judge>
void watch(const Registry& registry, NodeId nodes, Judge judge) {
  // However many nodes there are, etcd lists them a hundred times a second at most.
  const auto pause = std::max<Clock::duration>(100ms, nodes * 10ms);
  for (const auto deadline = Clock::now() + kTimeout;; std::this_thread::sleep_for(pause)) {
    const Status content = registry.list().and_then(judge);
    if (content || Clock::now() > deadline) return or_throw(content);
  }
}

/// Fills in the addresses that are still empty, as far as it can.
Status ask_ushers(Node& asker, const Names& names, std::vector<Address>& addresses) {
  Status complete;
  for (NodeId node = 0; node < addresses.size(); ++node) {
    if (!addresses[node].lanes.empty()) continue;
    const auto usher = names.find(name_of("node", node));
    if (usher == names.end()) {
      complete = fail(Errc::not_found, fmt::format("node {} has not registered in etcd", node));
      continue;
    }
    const auto address = asker.lookup(usher->second, usher->first).and_then(Address::parse);
    // That took two seconds, so look at the names afresh.
    if (!address) return tl::unexpected(address.error());
    addresses[node] = *address;
  }
  return complete;
}

// Nobody may leave while another has yet to ask its usher. A node whose first name has
// gone has left, and so has seen that all were ready.
Status all_ready(const Names& names, NodeId nodes) {
  Status verdict;
  for (NodeId node = 0; node < nodes; ++node) {
    const auto usher = names.find(name_of("node", node));
    if (usher == names.end()) return {};
    const auto ready = names.find(name_of("ready", node));
    if (ready != names.end() && ready->second == usher->second) continue;
    verdict = fail(Errc::not_found, fmt::format("node {} has not found all the others", node));
  }
  return verdict;
}

}  // namespace

std::vector<Address> meet(const Rendezvous& rendezvous, const Config& settings, NodeId self,
                          NodeId nodes) {
  const Registry registry = or_throw(Registry::open(rendezvous.etcd));
  // It chooses the ports, and keeps them from others during the wait.
  std::optional<Node> placeholder = start_on(settings, lanes_of(rendezvous.lanes));
  const SocketAddress host{.ip = placeholder->address().lanes.front().socket.ip};
  Node usher = start_on(settings, {{.listen = host.to_string()}});
  or_throw(usher.publish(name_of("node", self), placeholder->address().to_string()));
  NameClaim present = or_throw(registry.claim(usher, name_of("node", self)));

  std::vector<Address> addresses(nodes);
  watch(registry, nodes, [&](const Names& names) { return ask_ushers(usher, names, addresses); });

  placeholder.reset();  // Before anybody can take it for the real node.
  const NameClaim ready = or_throw(registry.claim(usher, name_of("ready", self)));
  watch(registry, nodes, [&](const Names& names) { return all_ready(names, nodes); });
  present.release();
  return addresses;
}

}  // namespace stile::bench::replay
