// Asking a peer about itself. Every question is a get from its directory.
#include <fmt/format.h>

#include "node/directory.hpp"
#include "stile/node.hpp"

namespace stile {
namespace {

using node::Directory;

Result<std::string> read_directory(Node& node, const Address& peer, std::size_t offset,
                                   std::size_t size_bytes) {
  std::string text(size_bytes, '\0');
  const CompletionQueue queue;
  Endpoint endpoint = node.connect(peer, queue);
  const Status issued =
      endpoint.get(std::as_writable_bytes(std::span(text)), {Directory::kKey, offset}, Tag{});
  if (!issued) return tl::unexpected(issued.error());
  if (!queue.wait(std::chrono::nanoseconds::max())->ok()) return tl::unexpected(*endpoint.error());
  return text;
}

/// An address that is good enough for one question. A node serves whoever comes in
/// by any of its ports, whatever number the other end has for that lane.
Result<Address> way_in(std::string_view host_ports, std::size_t own_lanes) {
  Address way;
  for (bool more = true; more && way.lanes.size() <= kMaxLanes;) {
    const std::size_t comma = host_ports.find(',');
    const std::string_view lane = host_ports.substr(0, comma);
    const auto socket = SocketAddress::resolve(lane.substr(lane.starts_with('+') ? 1 : 0));
    if (!socket) return tl::unexpected(socket.error());
    way.lanes.push_back({*socket});
    more = comma != std::string_view::npos;
    if (more) host_ports.remove_prefix(comma + 1);
  }
  // Each of our lanes leaves by its own network, and we cannot tell which reaches this port.
  if (way.lanes.size() == 1) way.lanes = std::vector(own_lanes, way.lanes.front());
  return way;
}

}  // namespace

Result<Address> Node::resolve(std::string_view host_port) {
  const auto way = way_in(host_port, address().lanes.size());
  if (!way) return tl::unexpected(way.error());
  const auto text = read_directory(*this, *way, Directory::kBytes, Directory::kAddressBytes);
  if (!text) return tl::unexpected(text.error());
  return Address::parse(std::string_view(*text).substr(0, text->find('\0')));
}

Result<Publications> Node::published(const Address& peer) {
  return read_directory(*this, peer, 0, Directory::kBytes).map(Directory::parse);
}

Result<std::string> Node::lookup(const Address& peer, std::string_view name) {
  auto entries = published(peer);
  if (!entries) return tl::unexpected(entries.error());
  if (const auto entry = entries->find(name); entry != entries->end()) return entry->second;
  return fail(Errc::not_found, fmt::format("peer {} publishes nothing named \"{}\"",
                                           peer.lanes.front().socket.to_string(), name));
}

}  // namespace stile
