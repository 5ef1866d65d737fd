// Asking a peer about itself. Every question is a get from its directory.
#include <fmt/format.h>

#include <algorithm>

#include "lanes/identity.hpp"
#include "node/agent.hpp"
#include "node/directory.hpp"
#include "node/outbound.hpp"
#include "stile/node.hpp"

namespace stile {
namespace {

using node::Directory;
using Answerers = node::PeerLanes::Answerers;

Result<std::string> read_directory(const node::Agent& agent, node::PeerLanes peer,
                                   std::size_t offset, std::size_t size_bytes) {
  std::string text(size_bytes, '\0');
  const auto queue = std::make_shared<node::Completions>(nullptr);
  Endpoint endpoint(node::Outbound::open(agent.context, std::move(peer), queue));
  const Status issued =
      endpoint.get(std::as_writable_bytes(std::span(text)), {Directory::kKey, offset}, Tag{});
  if (!issued) return tl::unexpected(issued.error());
  Completion done;
  std::ignore = queue->wait({&done, 1}, std::chrono::nanoseconds::max());
  if (!done.ok()) return tl::unexpected(*endpoint.error());
  return text;
}

Result<Address> read_address(const node::Agent& agent, const Address& way, Answerers answerers) {
  const auto text = read_directory(agent, node::PeerLanes(way, answerers), Directory::kBytes,
                                   Directory::kAddressBytes);
  if (!text) return tl::unexpected(text.error());
  return Address::parse(std::string_view(*text).substr(0, text->find('\0')));
}

/// An address that is good enough for one question. A node serves whoever comes in
/// by any of its ports, whatever number the other end has for that lane.
Result<Address> way_in(std::string_view host_ports, std::span<const ports::Port> ours) {
  Address way;
  for (bool more = true; more && way.lanes.size() <= kMaxLanes;) {
    const std::size_t comma = host_ports.find(',');
    const std::string_view lane = host_ports.substr(0, comma);
    const auto socket = SocketAddress::resolve(lane.substr(lane.starts_with('+') ? 1 : 0));
    if (!socket) return tl::unexpected(socket.error());
    way.lanes.push_back({*socket, lane.starts_with('+')});
    more = comma != std::string_view::npos;
    if (more) host_ports.remove_prefix(comma + 1);
  }
  // Each of our lanes leaves by its own network, and we cannot tell which reaches this port.
  if (way.lanes.size() == 1) {
    way.lanes.resize(ours.size(), way.lanes.front());
    for (std::size_t at = 0; at < ours.size(); ++at) way.lanes[at].fallback = ours[at].fallback;
  }
  if (std::ranges::all_of(way.lanes, &LaneAddress::fallback)) way.lanes.front().fallback = false;
  return way;
}

}  // namespace

Result<Address> Node::resolve(std::string_view host_port) {
  if (agent_.inherited()) return Birth::refusal();
  const auto way = way_in(host_port, agent_->context->ports.states()->ports);
  if (!way) return tl::unexpected(way.error());
  auto first = read_address(*agent_, *way, Answerers::anyone);
  // The ports may be an old address, and whoever was quickest a neighbour that has one now.
  const bool in_doubt =
      first ? host_port.find(',') != std::string_view::npos && !lanes::names(*way, *first)
            : first.error().code() == Errc::peer_restarted;
  if (!in_doubt) return first;
  const auto named = read_address(*agent_, *way, Answerers::named);
  return named ? named : first;
}

Result<Publications> Node::published(const Address& peer) {
  if (agent_.inherited()) return Birth::refusal();
  return read_directory(*agent_, node::PeerLanes(peer), 0, Directory::kBytes).map(Directory::parse);
}

Result<std::string> Node::lookup(const Address& peer, std::string_view name) {
  auto entries = published(peer);
  if (!entries) return tl::unexpected(entries.error());
  if (const auto entry = entries->find(name); entry != entries->end()) return entry->second;
  return fail(Errc::not_found, fmt::format("peer {} publishes nothing named \"{}\"",
                                           peer.lanes.front().socket.to_string(), name));
}

}  // namespace stile
