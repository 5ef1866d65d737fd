// An endpoint chooses its own lanes, and spares its fallback. So each lane is pinged
// as if it were a peer with no other, from a node with no other.
#include "ping.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <map>
#include <sstream>
#include <system_error>
#include <thread>

#include "address_forms.hpp"
#include "goodbye.hpp"
#include "link_verdict.hpp"
#include "peer_version.hpp"
#include "stile/node.hpp"

namespace stile::tools {
namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr std::chrono::milliseconds kLookEvery{5};
constexpr std::chrono::seconds kLongestWait{2};
constexpr auto kForever = std::chrono::nanoseconds::max();
constexpr const char* kTimedOut = "timed out: no answer in 2 s";

/// The configuration may be that of a running agent, whose ports and cores are its own.
void free_ports(std::vector<LaneConfig>& lanes) {
  for (LaneConfig& lane : lanes) {
    lane.cores.clear();
    for (std::string* text : {&lane.listen, &lane.advertise}) {
      if (!text->empty()) *text = text->substr(0, text->rfind(':')) + ":0";
    }
  }
}

/// A peer that turns us away hangs up, and that can overtake its reason.
bool is_conclusive(std::string_view error) {
  return !error.empty() && error != std::generic_category().message(ECONNRESET) &&
         error != std::generic_category().message(EPIPE);
}

/// It does not sit out the two seconds for a lane that has already said why it fails.
Result<Milliseconds> round_trip(Node& node, Endpoint& endpoint) {
  const auto start = Clock::now();
  if (auto issued = endpoint.ping(Tag{}); !issued) return tl::unexpected(issued.error());
  for (;;) {
    const auto done = node.completions().wait(kLookEvery);
    if (done && done->ok()) return Clock::now() - start;
    if (done && done->code != Errc::peer_failed) return fail(done->code);
    const std::string error = node.snapshot().endpoints.at(0).lanes.at(0).last_error;
    if (done || is_conclusive(error)) {
      return fail(Errc::peer_failed, error.empty() ? kTimedOut : error);
    }
  }
}

/// The lane that a node with this configuration would dial the peer's from, with the address
/// that it has now. For a fallback that has no partner, the kernel picks the way.
Result<LaneConfig> way_out(const Config& config, const Snapshot& ours, const LaneSnapshot& theirs) {
  if (!theirs.own_lane) return fail(Errc::peer_failed, "this node is not on its network");
  if (*theirs.own_lane >= ours.ports.size()) return Config().lanes.front();
  const PortSnapshot& port = ours.ports[*theirs.own_lane];
  if (!port.up || !port.address) return fail(Errc::peer_failed, port.fault);
  if (port.address->is_wildcard()) return Config().lanes.front();
  return LaneConfig{.listen = SocketAddress{port.address->ip}.to_string(),
                    .rdma = config.lanes.at(*theirs.own_lane).rdma};
}

/// Whoever has a port answers to an address of that port alone. So this seeks the peer there by its
/// first lane too, which is its name. That is called a fallback, so that this one is dialled first.
/// The rest are left out: they are being pinged meanwhile, and may have little room.
Status check_who_answers(Node& node, Address peer, const SocketAddress& to,
                         Milliseconds to_connect) {
  const SocketAddress name = peer.lanes.front().socket;
  if (to != name) peer.lanes = {{name}, {to}};
  for (LaneAddress& lane : peer.lanes) lane.fallback = lane.socket != to;
  const CompletionQueue completions;
  Endpoint endpoint = node.connect(peer, completions);
  // A refusal is not final: behind a relay, the first lane may have to answer before this one can.
  // And a slow lane may need several tries, as the first does the work and the endpoint falls idle.
  for (const auto until = Clock::now() + kLongestWait + 8 * to_connect;;
       std::this_thread::sleep_for(kLookEvery)) {
    const bool failed = !endpoint.ping(Tag{}) || !completions.wait(kForever).value().ok();
    const EndpointSnapshot state = node.snapshot().endpoints.at(0);
    const auto found = std::ranges::find(state.peer.lanes, to, &LaneAddress::socket);
    if (found == state.peer.lanes.end()) {
      return fail(Errc::peer_failed, "the peer no longer has this port");
    }
    const LaneSnapshot& lane = state.lanes.at(found - state.peer.lanes.begin());
    // The welcome is the proof. Beside much faster lanes, one that works may well count as silent.
    if (works(lane.state) || lane.state == LaneState::silent) return {};
    if (!failed && Clock::now() < until) continue;
    return fail(Errc::peer_failed, lane.last_error.empty() ? kTimedOut : lane.last_error);
  }
}

Result<std::string> ping_lane(Config config, const Result<LaneConfig>& from, const Address& peer,
                              SocketAddress to, unsigned count) {
  if (!from) return tl::unexpected(from.error());
  config.lanes = {*from};
  auto node = Node::start(config);
  if (!node) return tl::unexpected(node.error());
  // Given it once, the endpoint would learn the peer's other lanes, and use those too.
  Endpoint endpoint = node->connect({.lanes = {{to}, {to}}});

  const auto first = round_trip(*node, endpoint);
  if (!first) return tl::unexpected(first.error());
  std::vector<double> times_ms;
  while (times_ms.size() < count) {
    const auto time = round_trip(*node, endpoint);
    if (!time) {
      return fail(time.error().code(),
                  fmt::format("{}, after {} answers", time.error().message(), times_ms.size() + 1));
    }
    times_ms.push_back(time->count());
  }
  say_goodbye(*node, endpoint);
  endpoint.close();
  if (auto same = check_who_answers(*node, peer, to, *first); !same)
    return tl::unexpected(same.error());
  std::ranges::sort(times_ms);
  const std::optional<RdmaSnapshot> rdma = node->snapshot().ports.at(0).rdma;
  const char* const kind = rdma && rdma->received_bytes > 0 ? " by RDMA" : " by TCP";
  return fmt::format("{:.3f} ms (min {:.3f}, max {:.3f}, to connect {:.3f}){}", times_ms[count / 2],
                     times_ms.front(), times_ms.back(), first->count(), rdma ? kind : "");
}

/// Each lane has sought the peer by two ports at most, and a node that has both may yet lack
/// others. If an endpoint with the `whole` address fails, no lane is of any use.
void check_whole_address(Node& node, Endpoint& whole, std::vector<Result<std::string>>& lanes) {
  if (std::ranges::none_of(lanes, &Result<std::string>::has_value)) return;
  if (whole.ping(Tag{}) && node.completions().wait(kForever).value().ok())
    return say_goodbye(node, whole);
  const EndpointSnapshot state = node.snapshot().endpoints.at(0);
  for (std::size_t at = 0; at < std::min(lanes.size(), state.lanes.size()); ++at) {
    const std::string& error = state.lanes[at].last_error;
    if (lanes[at]) lanes[at] = fail(Errc::peer_failed, error.empty() ? kTimedOut : error);
  }
}

/// Address::parse, but for the names of hosts.
Result<Address> resolve_each_lane(std::string_view peer) {
  Address address;
  std::istringstream lanes{without_incarnation(peer)};
  for (std::string lane; std::getline(lanes, lane, ',');) {
    const bool fallback = lane.starts_with('+');
    const auto socket = SocketAddress::resolve(lane.substr(fallback ? 1 : 0));
    if (!socket) return tl::unexpected(socket.error());
    address.lanes.push_back({*socket, fallback});
  }
  return address.validate().map([&] { return address; });
}

/// If the one lane that we know does not name the others, pinging it will say why.
Result<Address> find_lanes(Node& node, std::string_view peer) {
  if (peer.find(',') != std::string_view::npos) return resolve_each_lane(peer);
  const std::string host_port = without_incarnation(peer.substr(peer.starts_with('+') ? 1 : 0));
  const auto socket = SocketAddress::resolve(host_port);
  if (!socket) return tl::unexpected(socket.error());
  const Address lone{.lanes = {{*socket}}};
  if (auto valid = lone.validate(); !valid) return tl::unexpected(valid.error());
  return node.resolve(host_port).value_or(lone);
}

/// The address that the kernel sends from, left to itself. Connecting a UDP socket sends nothing.
std::string routed_source(const SocketAddress& to) {
  sockaddr_in6 end{.sin6_family = AF_INET6, .sin6_port = htons(to.port)};
  std::ranges::copy(to.ip, end.sin6_addr.s6_addr);
  socklen_t size = sizeof end;
  const int probe = ::socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const bool found = ::connect(probe, reinterpret_cast<sockaddr*>(&end), size) == 0 &&
                     ::getsockname(probe, reinterpret_cast<sockaddr*>(&end), &size) == 0;
  ::close(probe);
  if (!found) return "";
  const std::string text = SocketAddress{std::to_array(end.sin6_addr.s6_addr)}.to_string();
  return text.substr(0, text.rfind(':'));
}

/// Lanes that all answer may yet be one card's.
void warn_of_shared_cards(const Config& config, const Snapshot& ours, const Address& peer) {
  for (std::size_t lane = 0; lane < ours.ports.size(); ++lane) {
    const std::string& why = ours.ports[lane].sharing;
    if (!why.empty()) fmt::print("warning: our lane {} may share a card: {}\n", lane, why);
  }
  std::map<std::string, std::vector<std::size_t>> routed;  // By the address that they left from.
  for (std::size_t at = 0; at < peer.lanes.size(); ++at) {
    const auto from = way_out(config, ours, ours.endpoints.at(0).lanes[at]);
    const SocketAddress& to = peer.lanes[at].socket;
    if (from && SocketAddress::parse(from->listen)->is_loopback() && !to.is_loopback()) {
      routed[routed_source(to)].push_back(at);
    }
  }
  for (const auto& [source, lanes] : routed) {
    if (source.empty() || lanes.size() < 2) continue;
    fmt::print("warning: lanes {} all left from {}, by one card; --config tries this node's own\n",
               fmt::join(lanes, ", "), source);
  }
}

/// One lane at a time, since they share this machine's cores.
std::vector<Result<LinkFigures>> probe_lanes(const Config& config, const Snapshot& ours,
                                             const Address& peer,
                                             std::span<const Result<std::string>> pings) {
  std::vector<Result<LinkFigures>> links;
  links.reserve(pings.size());
  for (std::size_t at = 0; at < pings.size(); ++at) {
    const auto probe = [&](const LaneConfig& from) {
      Config alone = config;
      alone.lanes = {from};
      alone.io_threads = 0;
      return Node::start(alone).and_then([&](Node node) {
        const SocketAddress& to = peer.lanes[at].socket;
        Result<LinkFigures> link = probe_link(node, to);
        Endpoint endpoint = node.connect({.lanes = {{to}, {to}}});
        if (link) say_goodbye(node, endpoint);
        return link;
      });
    };
    links.push_back(pings[at]
                        ? way_out(config, ours, ours.endpoints.at(0).lanes[at]).and_then(probe)
                        : tl::unexpected(pings[at].error()));
  }
  return links;
}

/// A fallback is expected to be slower, and to have smaller packets.
std::vector<std::string> faults_of(std::span<const Result<LinkFigures>> links, std::size_t lane,
                                   const Address& peer, PingFlags flags) {
  if (!links[lane]) return {std::string(links[lane].error().message())};
  if (peer.lanes[lane].fallback) return find_faults(*links[lane], {}, 0);
  std::vector<LinkFigures> fabric;
  for (std::size_t at = 0; at < links.size(); ++at) {
    if (links[at] && !peer.lanes[at].fallback) fabric.push_back(*links[at]);
  }
  return find_faults(*links[lane], fabric, flags.least_megabytes_per_second * 1e6);
}

}  // namespace

Status run_ping(Config config, std::string_view peer, PingFlags flags) {
  config.movers = false;  // A peer on this host would read our memory, and no lane be tried.
  free_ports(config.lanes);
  config.ports.clear();  // On a dead rank's port, it would answer itself.
  config.io_threads = 1;
  config.busy_poll = {};
  auto node = Node::start(config);
  if (!node) return tl::unexpected(node.error());
  const auto address = find_lanes(*node, peer);
  if (!address) return tl::unexpected(address.error());
  // Until it is given work, it only shows how the lanes are paired.
  Endpoint whole = node->connect(*address);
  const Snapshot ours = node->snapshot();

  // All at once, so that dead lanes take two seconds between them.
  std::vector<std::future<Result<std::string>>> pings;
  std::size_t width = 0;
  for (const LaneAddress& lane : address->lanes) {
    const auto from = way_out(config, ours, ours.endpoints.at(0).lanes[pings.size()]);
    pings.push_back(std::async(std::launch::async, ping_lane, config, from, *address, lane.socket,
                               flags.count));
    width = std::max(width, lane.socket.to_string().size());
  }
  std::vector<Result<std::string>> results;
  results.reserve(pings.size());
  for (auto& ping : pings) results.push_back(ping.get());
  check_whole_address(*node, whole, results);
  std::vector<Result<LinkFigures>> links;
  if (flags.bandwidth) {
    whole.close();
    links = probe_lanes(config, ours, *address, results);
  }
  std::size_t working = 0;
  std::size_t sound = 0;
  for (std::size_t at = 0; at < results.size(); ++at) {
    const auto& result = results[at];
    const LaneAddress& lane = address->lanes[at];
    const bool is_probed = result && flags.bandwidth;
    const auto faults =
        is_probed ? faults_of(links, at, *address, flags) : std::vector<std::string>();
    working += result ? 1 : 0;
    sound += result && faults.empty() ? 1 : 0;
    const char* const verdict = faults.empty() ? "ok" : "faulty";
    fmt::print("lane {}  {:<{}}  {:<8}  {:<6}  {}\n", at, lane.socket.to_string(), width,
               lane.fallback ? "fallback" : "fabric", result ? verdict : "failed",
               result ? *result : result.error().message());
    if (is_probed && links[at]) fmt::print("        {}\n", describe_link(*links[at]));
    for (const std::string& fault : faults) fmt::print("        {}\n", fault);
  }
  if (const auto version = working > 0 ? ask_version(*node, *address) : fail(Errc::peer_failed))
    fmt::print("the peer runs version {}\n", *version);
  warn_of_shared_cards(config, ours, *address);
  if (address->lanes.size() == 1 && working == 0) {
    return fail(Errc::peer_failed,
                fmt::format("{} does not work, so any other lanes are unknown; give the peer's "
                            "whole address to try them",
                            peer));
  }
  if (working == 0) return fail(Errc::peer_failed, fmt::format("no lane to {} works", peer));
  if (!flags.bandwidth || sound == results.size()) return {};
  return fail(Errc::peer_failed,
              fmt::format("only {} of the {} lanes to {} are sound", sound, results.size(), peer));
}

}  // namespace stile::tools
