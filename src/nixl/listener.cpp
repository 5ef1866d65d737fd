#include "nixl/listener.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "nixl/packing.hpp"

namespace stile::nixl {
namespace {

using Verb = ExchangeCall::Verb;

/// Peers may know any address of the host, unless they could not reach the agent's lanes anyway.
LaneConfig lane_beside(const Address& agent, std::uint16_t port) {
  const auto is_remote = [](const LaneAddress& lane) { return !lane.socket.is_loopback(); };
  const auto remote = std::ranges::find_if(agent.lanes, is_remote);
  SocketAddress socket = (remote != agent.lanes.end() ? *remote : agent.lanes.front()).socket;
  socket.port = port;
  if (remote == agent.lanes.end()) return {.listen = socket.to_string()};
  return {.listen = fmt::format("{}:{}", socket.is_ipv4() ? "0.0.0.0" : "[::]", port),
          .advertise = socket.to_string()};
}

}  // namespace

Result<std::unique_ptr<Listener>> Listener::start(Agent& agent, Config config, std::uint16_t port) {
  const Result<Metadata> own = agent.backend().metadata();
  if (!own) return tl::unexpected(own.error());
  config.lanes = {lane_beside(own->address, port)};
  config.ports.clear();
  config.cards.clear();
  config.io_threads = 1;
  config.busy_poll = {};
  config.encrypt = config.key || !config.key_file.empty();  // Metadata holds the keys to memory.
  Result<Node> node = Node::start(config);
  if (!node) {
    return fail(node.error().code(),
                fmt::format("cannot listen on port {}: {}", port, node.error().message()));
  }
  auto listener = std::make_unique<Listener>(agent, std::move(*node));
  Result<Serving> serving = listener->node_.serve(kExchangeService, *listener);
  if (!serving) return tl::unexpected(serving.error());
  listener->serving_ = std::move(*serving);
  return listener;
}

CallResult Listener::handle(const Caller& caller, std::span<const std::byte> request) noexcept try {
  std::string_view rest(reinterpret_cast<const char*>(request.data()), request.size());
  ExchangeCall call;
  if (!unpack(rest, call)) return {.status = Errc::invalid_argument};
  const std::lock_guard lock(mutex_);
  switch (call.verb) {
    case Verb::send:
      return {.status = handle_send(caller, call, rest)};
    case Verb::fetch:
      return handle_fetch(caller, call);
    case Verb::invalidate:
      agent_.remove_peer(rest, caller.address.incarnation);
      return {};
  }
  return {.status = Errc::invalid_argument};
} catch (const std::bad_alloc&) {
  return {.status = Errc::try_again};
}

Errc Listener::handle_send(const Caller& caller, const ExchangeCall& call, std::string_view part) {
  if (call.total_bytes > kMaxExchangedBytes || call.offset + part.size() > call.total_bytes)
    return Errc::invalid_argument;
  const auto exchange =
      call.offset == 0 ? begin({caller.session, Verb::send, {}, call.total_bytes}) : find(caller);
  if (exchange == unfinished_.end() || exchange->verb != Verb::send ||
      exchange->total_bytes != call.total_bytes || exchange->bytes.size() != call.offset) {
    return Errc::try_again;
  }
  exchange->bytes += part;
  if (exchange->bytes.size() < call.total_bytes) return Errc::ok;

  const Result<Metadata> metadata = Metadata::decode(end(exchange));
  if (!metadata || metadata->address.incarnation != caller.address.incarnation)
    return Errc::invalid_argument;
  if (agent_.peer_count() >= kMostPeers && !agent_.backend().find_peer(metadata->name))
    return Errc::system;
  const Status added = agent_.add_peer(*metadata);
  return added ? Errc::ok : added.error().code();
}

CallResult Listener::handle_fetch(const Caller& caller, const ExchangeCall& call) {
  auto exchange = find(caller);
  if (call.offset == 0) {
    Result<std::string> metadata = agent_.metadata();
    if (!metadata) return {.status = metadata.error().code()};
    const std::size_t total_bytes = metadata->size();
    if (total_bytes > kMaxExchangedBytes) return {.status = Errc::out_of_bounds};
    exchange = begin({caller.session, Verb::fetch, std::move(*metadata), total_bytes});
  }
  if (exchange == unfinished_.end() || exchange->verb != Verb::fetch ||
      call.offset > exchange->total_bytes) {
    return {.status = Errc::try_again};
  }
  CallResult result;
  result.size = static_cast<std::uint8_t>(exchange->bytes.copy(
      reinterpret_cast<char*>(result.data.data()), kMaxResultBytes, call.offset));
  if (result.size < kMaxResultBytes) end(exchange);
  return result;
}

// It moves to the front, so the calls that follow find it at once.
Listener::Place Listener::find(const Caller& caller) {
  const auto found = std::ranges::find(unfinished_, caller.session, &Unfinished::session);
  if (found != unfinished_.end()) unfinished_.splice(unfinished_.begin(), unfinished_, found);
  return found;
}

Listener::Place Listener::begin(Unfinished exchange) {
  const auto earlier = std::ranges::find(unfinished_, exchange.session, &Unfinished::session);
  if (earlier != unfinished_.end()) end(earlier);
  while (unfinished_.size() >= kMostUnfinished ||
         unfinished_bytes_ + exchange.total_bytes > kMostUnfinishedBytes) {
    end(std::prev(unfinished_.end()));
  }
  unfinished_bytes_ += unfinished_.emplace_front(std::move(exchange)).total_bytes;
  return unfinished_.begin();
}

std::string Listener::end(Place exchange) {
  std::string bytes = std::move(exchange->bytes);
  unfinished_bytes_ -= exchange->total_bytes;
  unfinished_.erase(exchange);
  return bytes;
}

}  // namespace stile::nixl
