// As much of Stile's API as the provider links to, played by the World.
#include <algorithm>

#include "fabric_model/world.hpp"
#include "stile/control.hpp"
#include "stile/node.hpp"

// NOLINTBEGIN(readability-convert-member-functions-to-static)
namespace stile {

class node::NodeCore {};
class control::Listener {};

namespace {

using test::Work;
using test::World;

Status submit(node::Outbound& stream, const Work& work) {
  if (stream.error) return tl::unexpected(*stream.error);
  stream.work.push_back(work);
  return {};
}

tl::unexpected<Error> not_played() {
  return tl::unexpected(Error(Errc::invalid_argument));
}

}  // namespace

Endpoint::Endpoint(std::shared_ptr<node::Outbound> outbound, Birth birth)
    : outbound_(std::move(outbound), birth) {}

Endpoint& Endpoint::operator=(Endpoint&& other) noexcept {
  close();
  outbound_ = std::move(other.outbound_);
  return *this;
}

Endpoint::~Endpoint() {
  close();
}

Status Endpoint::put(std::span<const std::byte> /*from*/, RemoteAddress to, OptionalTag tag) {
  return submit(*outbound_, {Work::Kind::put, tag, to});
}

Status Endpoint::get(std::span<std::byte> /*into*/, RemoteAddress /*from*/, OptionalTag /*tag*/) {
  return not_played();
}

Status Endpoint::check(Rights /*right*/, RemoteAddress /*at*/, std::uint64_t /*size_bytes*/,
                       OptionalTag /*tag*/) {
  return not_played();
}

Status Endpoint::atomic(const Atomic& /*atomic*/, OptionalTag /*tag*/) {
  return not_played();
}

Status Endpoint::get_then_call(std::span<const Get> gets, const Call& call, OptionalTag tag) {
  if (call.service != Service::keys || call.request.size() > kMaxCallBytes) return not_played();
  std::vector<KeyDigest> digests(call.request.size() / sizeof(KeyDigest));
  std::ranges::copy(call.request, std::as_writable_bytes(std::span(digests)).begin());
  return submit(*outbound_, {Work::Kind::keys, tag, gets.front().from, {}, digests, call.result});
}

void Endpoint::fence() {}  // Each stream is applied in order.

Status Endpoint::ping(Tag tag) {
  return submit(*outbound_, {Work::Kind::ping, tag});
}

Status Endpoint::get_address(std::span<char, kAddressBytes> into, Tag tag) {
  return submit(*outbound_, {Work::Kind::question, tag, {}, into});
}

std::uint64_t Endpoint::peer_incarnation() const {
  return outbound_->met != nullptr ? outbound_->met->number : 0;
}

Status Endpoint::reset(OptionalTag tag) {
  World::current().fail(*outbound_, Errc::cancelled);
  outbound_->error.reset();
  outbound_->is_bound = false;
  return submit(*outbound_, {Work::Kind::reset, tag});
}

Status Endpoint::redirect(const Address& peer) {
  outbound_->address = peer;
  outbound_->learnt = nullptr;
  return {};
}

std::optional<Error> Endpoint::error() const {
  return outbound_->error;
}

void Endpoint::close() {
  if (!outbound_.usable()) return;
  World::current().fail(*outbound_, Errc::cancelled);
  outbound_->error = Error(Errc::closed);
}

CompletionQueue::CompletionQueue(Doorbell* /*doorbell*/) : queue_(nullptr) {}

std::size_t CompletionQueue::poll(std::span<Completion> out) const {
  World& world = World::current();
  if (std::this_thread::get_id() != world.thread) return 0;
  std::size_t count = 0;
  for (; count < out.size() && !world.completions.empty(); world.completions.pop_front()) {
    out[count++] = world.completions.front();
  }
  return count;
}

Node::Node(std::unique_ptr<node::NodeCore> agent) : core_(std::move(agent)) {}
Node::Node(Node&&) noexcept = default;
Node::~Node() = default;

Result<Node> Node::start(const Config& /*config*/) {
  return Node(std::make_unique<node::NodeCore>());
}

const Address& Node::address() const {
  static const Address none;
  return none;
}

std::uint64_t Node::incarnation() const {
  return 0;
}

Endpoint Node::connect(const Address& peer, const CompletionQueue& /*completions*/) {
  const auto& stream = World::current().streams.emplace_back(std::make_shared<node::Outbound>());
  stream->address = peer;
  return Endpoint(stream);
}

Result<Region> Node::register_region(std::span<std::byte> /*memory*/, Rights /*rights*/,
                                     Doorbell* /*doorbell*/, std::uint64_t /*first_offset*/) {
  return not_played();
}

Region& Region::operator=(Region&& /*other*/) noexcept = default;
Region::~Region() = default;

RegionHandle Region::handle() const {
  return {};
}

Result<ControlServer> ControlServer::start(Node& /*node*/, const std::filesystem::path& /*socket*/,
                                           Audit /*audit*/) {
  return not_played();
}

ControlServer::ControlServer(ControlServer&&) noexcept = default;
ControlServer& ControlServer::operator=(ControlServer&&) noexcept = default;
ControlServer::~ControlServer() = default;

}  // namespace stile
// NOLINTEND(readability-convert-member-functions-to-static)
