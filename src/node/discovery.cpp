// Asking a peer about itself. Every question is a get from its directory.
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "config/host_lookup.hpp"
#include "node/directory.hpp"
#include "node/node_core.hpp"
#include "node/outbound/outbound.hpp"
#include "os/uncancellable.hpp"
#include "stile/node.hpp"
#include "values/incarnation_text.hpp"

namespace stile {
namespace {

using node::Directory;
using node::PeerLanes;

constexpr std::chrono::seconds kLongestStart{30};

struct Answer {
  std::string text;
  PeerLanes peer;                 ///< As it was by then.
  std::uint64_t incarnation = 0;  ///< As the handshake proved it, whatever the text says.
};

/// A get, by an endpoint of its own. It is asked at once, and withdrawn when this ends.
class Question {
 public:
  Question(const std::shared_ptr<node::Context>& context, PeerLanes peer, std::size_t offset,
           std::size_t size_bytes)
      : text_(size_bytes, '\0'),
        outbound_(node::Outbound::open(context, std::move(peer), queue_)),
        endpoint_(outbound_),
        if_the_node_stops_(context->stopping.get_token(), Close{&endpoint_}),
        issued_(ask(offset)) {}

  /// Whether it has been answered within that time.
  bool succeeds_within(std::chrono::nanoseconds time) {
    if (issued_ && !is_done_) is_done_ = queue_->wait({&done_, 1}, time) != 0;
    return is_done_ && done_.ok();
  }

  /// Of a question about the entries. Asks again until the peer has published, for a time.
  void outlast_start() {
    using namespace std::chrono_literals;
    const os::Uncancellable uncancellable;
    const auto give_up_at = std::chrono::steady_clock::now() + kLongestStart;
    for (auto pause = 1ms; succeeds_within(std::chrono::nanoseconds::max());
         pause = std::min(2 * pause, 100ms)) {
      if (!Directory::is_pending(text_) || std::chrono::steady_clock::now() >= give_up_at) return;
      std::this_thread::sleep_for(pause);
      is_done_ = false;
      issued_ = ask(0);
    }
  }

  /// Once. It waits for the outcome.
  Result<Answer> take_answer() {
    while (issued_ && !is_done_) succeeds_within(std::chrono::nanoseconds::max());
    if (!issued_) return tl::unexpected(issued_.error());
    if (!done_.ok()) return tl::unexpected(endpoint_.error().value_or(Error(done_.code)));
    const std::uint64_t who = endpoint_.peer_incarnation();
    return Answer{std::move(text_), node::Outbound::Access(*outbound_).peer_lanes(), who};
  }

 private:
  struct Close {
    Endpoint* endpoint;
    void operator()() const { endpoint->close(); }
  };

  Status ask(std::size_t offset) {
    return endpoint_.get(std::as_writable_bytes(std::span(text_)), {Directory::kKey, offset},
                         Tag{});
  }

  std::string text_;  // It outlives the endpoint that writes to it.
  const std::shared_ptr<node::Completions> queue_ = std::make_shared<node::Completions>(nullptr);
  const std::shared_ptr<node::Outbound> outbound_;
  Endpoint endpoint_;
  const std::stop_callback<Close> if_the_node_stops_;
  Status issued_;
  Completion done_;
  bool is_done_ = false;
};

struct Ports {
  Address preferred;
  Address other_family;  ///< The same, unless a host's name has both IPv4 and IPv6.
};

// The two families may lead to different nodes, so IPv6 counts only if IPv4 has failed. It is asked
// meanwhile, or a dead host would take two deadlines.
Result<Answer> ask_for_address(const std::shared_ptr<node::Context>& context, const Ports& ports) {
  constexpr std::chrono::milliseconds kHeadStart{50};
  const auto ask = [&](const Address& at) {
    return Question(context, PeerLanes(at, PeerLanes::Purpose::address), Directory::kBytes,
                    Directory::kAddressBytes);
  };
  Question first = ask(ports.preferred);
  if (ports.other_family == ports.preferred || first.succeeds_within(kHeadStart))
    return first.take_answer();
  Question second = ask(ports.other_family);
  auto answer = first.take_answer();
  if (answer || answer.error().code() != Errc::peer_failed) return answer;
  if (auto other = second.take_answer()) return other;
  return answer;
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

Result<Ports> parse_ports(std::string_view host_ports) {
  if (!values::take_incarnation(host_ports))
    return fail(Errc::invalid_argument, fmt::format("bad address: {}", values::kBadIncarnation));
  Ports ports;
  for (bool more = true; more && ports.preferred.lanes.size() <= kMaxLanes;) {
    const std::size_t comma = host_ports.find(',');
    const std::string_view lane = host_ports.substr(0, comma);
    const auto host = config::look_up_host(lane.substr(lane.starts_with('+') ? 1 : 0));
    if (!host) return tl::unexpected(host.error());
    ports.preferred.lanes.push_back({host->preferred, lane.starts_with('+')});
    ports.other_family.lanes.push_back(
        {host->other_family.value_or(host->preferred), lane.starts_with('+')});
    more = comma != std::string_view::npos;
    if (more) host_ports.remove_prefix(comma + 1);
  }
  if (std::ranges::all_of(ports.preferred.lanes, &LaneAddress::fallback))
    ports.preferred.lanes.front().fallback = ports.other_family.lanes.front().fallback = false;
  return ports;
}

}  // namespace

Result<Address> Node::resolve(std::string_view host_port) {
  if (core_.inherited()) return Birth::refusal();
  const auto ports = parse_ports(host_port);
  if (!ports) return tl::unexpected(ports.error());
  const auto ask = [&] {
    return ask_for_address(core_->context, *ports).and_then([](const Answer& answer) {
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
  if (core_.inherited()) return Birth::refusal();
  // Another node may have come by a port of this address, even while the named one lives.
  const lanes::NameDigest claim = core_->context->roster.name_sought_at(peer);
  Question question(core_->context,
                    PeerLanes(as_reset(*core_->context, peer), PeerLanes::Purpose::question, claim),
                    0, Directory::kBytes);
  question.outlast_start();
  const auto answer = question.take_answer();
  if (!answer) return tl::unexpected(answer.error());
  if (!Directory::is_pending(answer->text)) return Directory::parse(answer->text);
  return fail(Errc::try_again, fmt::format("peer {} is still starting, and has yet to publish",
                                           peer.lanes.front().socket.to_string()));
}

Result<std::string> Node::lookup(const Address& peer, std::string_view name) {
  auto entries = published(peer);
  if (!entries) return tl::unexpected(entries.error());
  if (const auto entry = entries->find(name); entry != entries->end()) return entry->second;
  return fail(Errc::not_found, fmt::format("peer {} publishes nothing named \"{}\"",
                                           peer.lanes.front().socket.to_string(), name));
}

}  // namespace stile
