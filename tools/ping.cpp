// An endpoint chooses its own lanes, and spares its fallback. So each lane is pinged
// as if it were a peer with no other, from a node with no other.
#include "ping.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <future>
#include <system_error>

#include "stile/node.hpp"

namespace stile::tools {
namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr std::chrono::milliseconds kLookEvery{5};

/// The configuration may be that of a running agent, whose ports are taken.
void free_ports(std::vector<LaneConfig>& lanes) {
  for (LaneConfig& lane : lanes) {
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
      return fail(Errc::peer_failed, error.empty() ? "timed out: no answer in 2 s" : error);
    }
  }
}

Result<std::string> ping_lane(Config config, std::size_t lane, SocketAddress to, unsigned count) {
  config.lanes = {lane < config.lanes.size() ? config.lanes[lane] : Config().lanes.front()};
  config.lanes[0].fallback = false;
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
  std::ranges::sort(times_ms);
  return fmt::format("{:.3f} ms (min {:.3f}, max {:.3f}, to connect {:.3f})", times_ms[count / 2],
                     times_ms.front(), times_ms.back(), first->count());
}

/// If the one lane that we know does not name the others, pinging it will say why.
Result<Address> find_lanes(const Config& config, std::string_view peer) {
  if (peer.find(',') != std::string_view::npos) return Address::parse(peer);
  const auto socket = SocketAddress::resolve(peer);
  if (!socket) return tl::unexpected(socket.error());
  const Address lone{.lanes = {{*socket}}};
  if (auto valid = lone.validate(); !valid) return tl::unexpected(valid.error());
  auto node = Node::start(config);
  if (!node) return tl::unexpected(node.error());
  return node->resolve(socket->to_string()).value_or(lone);
}

}  // namespace

Status run_ping(Config config, std::string_view peer, unsigned count) {
  free_ports(config.lanes);
  config.io_threads = 1;
  config.busy_poll = {};
  const auto address = find_lanes(config, peer);
  if (!address) return tl::unexpected(address.error());

  // All at once, so that dead lanes take two seconds between them.
  std::vector<std::future<Result<std::string>>> results;
  std::size_t width = 0;
  for (const LaneAddress& lane : address->lanes) {
    results.push_back(
        std::async(std::launch::async, ping_lane, config, results.size(), lane.socket, count));
    width = std::max(width, lane.socket.to_string().size());
  }
  std::size_t working = 0;
  for (std::size_t at = 0; at < results.size(); ++at) {
    const auto result = results[at].get();
    const LaneAddress& lane = address->lanes[at];
    working += result ? 1 : 0;
    fmt::print("lane {}  {:<{}}  {:<8}  {:<6}  {}\n", at, lane.socket.to_string(), width,
               lane.fallback ? "fallback" : "fabric", result ? "ok" : "failed",
               result ? *result : result.error().message());
  }
  if (address->lanes.size() == 1 && working == 0) {
    return fail(Errc::peer_failed,
                fmt::format("{} does not work, so any other lanes are unknown; give the peer's "
                            "whole address to try them",
                            peer));
  }
  if (working == 0) return fail(Errc::peer_failed, fmt::format("no lane to {} works", peer));
  return {};
}

}  // namespace stile::tools
