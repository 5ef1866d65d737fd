#include "nixl/listener.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "nixl/packing.hpp"
#include "node/node_core.hpp"

namespace stile::nixl {
namespace {

using Verb = ExchangeCall::Verb;

/// Peers may know any address of the host, unless they could not reach the agent's lanes anyway.
/// It advertises loopback, so that each keeps to the address that it knows, and to the card that
/// reaches that.
LaneConfig lane_beside(const Address& agent, std::uint16_t port) {
  const auto is_remote = [](const LaneAddress& lane) { return !lane.socket.is_loopback(); };
  const auto remote = std::ranges::find_if(agent.lanes, is_remote);
  if (remote == agent.lanes.end())
    return {.listen = SocketAddress{agent.lanes.front().socket.ip, port}.to_string()};
  const bool is_ipv4 = remote->socket.is_ipv4();
  return {.listen = fmt::format("{}:{}", is_ipv4 ? "0.0.0.0" : "[::]", port),
          .advertise = is_ipv4 ? "127.0.0.1:0" : "[::1]:0"};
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
  node::KeyKeeper& keys = node::NodeCore::keys_of(agent.backend().node());
  const std::vector<ClusterKey> first_keys = keys.current();
  config.key_file.clear();
  config.key = first_keys.empty() ? std::nullopt : std::optional(first_keys.front());
  config.encrypt = config.key.has_value();  // Metadata holds the keys to memory.
  Result<Node> node = Node::start(config);
  if (!node) {
    return fail(node.error().code(),
                fmt::format("cannot listen on port {}: {}", port, node.error().message()));
  }
  node::NodeCore::keys_of(*node).mirror(keys);
  auto listener = std::make_unique<Listener>(agent, std::move(*node));
  Result<Serving> serving = listener->node_.serve(kExchangeService, *listener);
  if (!serving) return tl::unexpected(serving.error());
  listener->serving_ = std::move(*serving);
  return listener;
}

CallResult Listener::handle(const Caller& caller, std::span<const std::byte> request) noexcept {
  return handle(caller, request, Instant::clock::now());
}

CallResult Listener::handle(const Caller& caller, std::span<const std::byte> request,
                            Instant now) noexcept try {
  std::string_view rest(reinterpret_cast<const char*>(request.data()), request.size());
  ExchangeCall call;
  if (!unpack(rest, call)) return {.status = Errc::invalid_argument};
  const std::lock_guard lock(mutex_);
  now_ = now;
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
  if (call.offset == 0) {
    if (!make_room(caller, call.total_bytes)) return Errc::try_again;
    begin({caller.session, Verb::send, std::make_shared<std::string>(), call.total_bytes});
  }
  const auto exchange = find(caller);
  if (exchange == unfinished_.end() || exchange->verb != Verb::send ||
      exchange->total_bytes != call.total_bytes || exchange->bytes->size() != call.offset) {
    return Errc::try_again;
  }
  *exchange->bytes += part;
  if (exchange->bytes->size() < call.total_bytes) return Errc::ok;

  const Result<Metadata> metadata = Metadata::decode(*end(exchange));
  if (!metadata || metadata->address.incarnation != caller.address.incarnation)
    return Errc::invalid_argument;
  if (agent_.peer_count() >= kMostPeers && !agent_.backend().find_peer(metadata->name))
    return Errc::system;
  const Status added = agent_.add_peer(*metadata);
  return added ? Errc::ok : added.error().code();
}

CallResult Listener::handle_fetch(const Caller& caller, const ExchangeCall& call) {
  if (call.offset == 0) {
    if (const Errc begun = begin_fetch(caller); begun != Errc::ok) return {.status = begun};
  }
  const auto exchange = find(caller);
  if (exchange == unfinished_.end() || exchange->verb != Verb::fetch ||
      call.offset > exchange->total_bytes) {
    return {.status = Errc::try_again};
  }
  CallResult result;
  result.size = static_cast<std::uint8_t>(exchange->bytes->copy(
      reinterpret_cast<char*>(result.data.data()), kMaxResultBytes, call.offset));
  if (result.size < kMaxResultBytes) end(exchange);
  return result;
}

Errc Listener::begin_fetch(const Caller& caller) {
  if (!make_room(caller, 0)) return Errc::try_again;
  const Result<Metadata> own = agent_.backend().metadata();
  if (!own) return own.error().code();
  const std::uint64_t edition = agent_.edition();
  std::shared_ptr<std::string> bytes = offer_.bytes.lock();
  if (bytes && offer_.edition == edition && offer_.address == own->address) {
    unfinished_.push_front({caller.session, Verb::fetch, bytes, bytes->size()});
    return Errc::ok;
  }
  // By the size of the last, so that those who must wait do not each have it encoded.
  const std::size_t likely_bytes = bytes ? std::exchange(bytes, nullptr)->size() : 0;
  if (!make_room(caller, likely_bytes)) return Errc::try_again;
  Result<std::string> metadata = agent_.metadata();
  if (!metadata) return metadata.error().code();
  if (metadata->size() > kMaxExchangedBytes) return Errc::out_of_bounds;
  if (!make_room(caller, metadata->size())) return Errc::try_again;
  bytes = std::make_shared<std::string>(std::move(*metadata));
  offer_ = {edition, own->address, bytes};
  begin({caller.session, Verb::fetch, bytes, bytes->size()});
  return Errc::ok;
}

// It moves to the front, so the calls that follow find it at once.
Listener::Place Listener::find(const Caller& caller) {
  const auto found = std::ranges::find(unfinished_, caller.session, &Unfinished::session);
  if (found == unfinished_.end()) return found;
  found->moved_at = now_;
  unfinished_.splice(unfinished_.begin(), unfinished_, found);
  return found;
}

// To forget one that is moving would make it begin again, and displace the next.
bool Listener::make_room(const Caller& caller, std::size_t size_bytes) {
  if (const auto earlier = find(caller); earlier != unfinished_.end()) end(earlier);
  while (unfinished_.size() >= kMostUnfinished ||
         unfinished_bytes_ + size_bytes > kMostUnfinishedBytes) {
    if (now_ - unfinished_.back().moved_at < kAbandonedAfter) return false;
    end(std::prev(unfinished_.end()));
  }
  return true;
}

void Listener::begin(Unfinished exchange) {
  unfinished_bytes_ += unfinished_.emplace_front(std::move(exchange)).total_bytes;
}

std::shared_ptr<const std::string> Listener::end(Place exchange) {
  std::shared_ptr<const std::string> bytes = std::move(exchange->bytes);
  if (bytes.use_count() == 1) unfinished_bytes_ -= exchange->total_bytes;
  unfinished_.erase(exchange);
  return bytes;
}

}  // namespace stile::nixl
