// Asking a peer about itself. Every question is a get from its directory.
#include <fmt/format.h>

#include <algorithm>

#include "node/agent.hpp"
#include "node/directory.hpp"
#include "node/outbound/outbound.hpp"
#include "stile/node.hpp"
#include "values/incarnation_text.hpp"

namespace stile {
namespace {

using node::Directory;
using node::PeerLanes;

struct Answer {
  std::string text;
  PeerLanes peer;                 ///< As it was by then.
  std::uint64_t incarnation = 0;  ///< As the handshake proved it, whatever the text says.
};

Result<Answer> read_directory(const std::shared_ptr<node::Context>& context, PeerLanes peer,
                              std::size_t offset, std::size_t size_bytes) {
  std::string text(size_bytes, '\0');
  const auto queue = std::make_shared<node::Completions>(nullptr);
  const auto outbound = node::Outbound::open(context, std::move(peer), queue);
  Endpoint endpoint(outbound);
  const auto close = [&] { endpoint.close(); };
  const std::stop_callback if_the_node_stops(context->stopping.get_token(), close);

  const Status issued =
      endpoint.get(std::as_writable_bytes(std::span(text)), {Directory::kKey, offset}, Tag{});
  Completion done;
  while (issued && queue->wait({&done, 1}, std::chrono::nanoseconds::max()) == 0) continue;
  const std::uint64_t who = endpoint.peer_incarnation();
  if (issued && done.ok())
    return Answer{std::move(text), node::Outbound::Access(*outbound).peer_lanes(), who};
  return tl::unexpected(issued ? endpoint.error().value_or(Error(done.code)) : issued.error());
}

Result<Answer> ask_for_address(const std::shared_ptr<node::Context>& context, PeerLanes peer) {
  return read_directory(context, std::move(peer), Directory::kBytes, Directory::kAddressBytes);
}

Result<Address> address_in(const Answer& answer) {
  return Address::parse(std::string_view(answer.text).substr(0, answer.text.find('\0')));
}

// A new endpoint would wait for the process that the address names, for as long as a lane is
// silent. But the caller's own endpoints may have been reset, and know its successor. Only one that
// set out from that process does: another may as well be with its predecessor.
Address as_reset(const node::Context& context, Address peer) {
  if (peer.incarnation == 0) return peer;
  std::uint64_t successor = 0;
  for (const auto& endpoint : context.roster.endpoints()) {
    if (endpoint->peer() != peer) continue;
    const std::uint64_t process = raw(endpoint->sure_process());
    if (process == peer.incarnation) return peer;
    if (process != 0 && endpoint->peer().incarnation == peer.incarnation) successor = process;
  }
  if (successor != 0) peer.incarnation = successor;
  return peer;
}

Result<Address> parse_ports(std::string_view host_ports) {
  if (!values::take_incarnation(host_ports))
    return fail(Errc::invalid_argument, fmt::format("bad address: {}", values::kBadIncarnation));
  Address ports;
  for (bool more = true; more && ports.lanes.size() <= kMaxLanes;) {
    const std::size_t comma = host_ports.find(',');
    const std::string_view lane = host_ports.substr(0, comma);
    const auto socket = SocketAddress::resolve(lane.substr(lane.starts_with('+') ? 1 : 0));
    if (!socket) return tl::unexpected(socket.error());
    ports.lanes.push_back({*socket, lane.starts_with('+')});
    more = comma != std::string_view::npos;
    if (more) host_ports.remove_prefix(comma + 1);
  }
  if (std::ranges::all_of(ports.lanes, &LaneAddress::fallback))
    ports.lanes.front().fallback = false;
  return ports;
}

}  // namespace

Result<Address> Node::resolve(std::string_view host_port) {
  if (agent_.inherited()) return Birth::refusal();
  const auto ports = parse_ports(host_port);
  if (!ports) return tl::unexpected(ports.error());
  const auto ask = [&] {
    return ask_for_address(agent_->context, PeerLanes(*ports, PeerLanes::Purpose::address))
        .and_then([](const Answer& answer) {
          return address_in(answer).map([&](const Address& told) {
            Address reachable = answer.peer.within_reach(told);
            reachable.incarnation = answer.incarnation;
            return reachable;
          });
        });
  };
  auto address = ask();
  // Its successor will do as well.
  if (!address && address.error().code() == Errc::peer_restarted) return ask();
  return address;  // Moved: to copy a Result ends the process if memory runs out.
}

Result<Publications> Node::published(const Address& peer) {
  if (agent_.inherited()) return Birth::refusal();
  // Another node may have come by a port of this address, even while the named one lives.
  const lanes::NameDigest claim = agent_->context->roster.name_sought_at(peer);
  return read_directory(
             agent_->context,
             PeerLanes(as_reset(*agent_->context, peer), PeerLanes::Purpose::question, claim), 0,
             Directory::kBytes)
      .map([](const Answer& answer) { return Directory::parse(answer.text); });
}

Result<std::string> Node::lookup(const Address& peer, std::string_view name) {
  auto entries = published(peer);
  if (!entries) return tl::unexpected(entries.error());
  if (const auto entry = entries->find(name); entry != entries->end()) return entry->second;
  return fail(Errc::not_found, fmt::format("peer {} publishes nothing named \"{}\"",
                                           peer.lanes.front().socket.to_string(), name));
}

}  // namespace stile
