#include "node/drain/drainer.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "node/drain/farewells.hpp"
#include "node/inbound/session.hpp"
#include "node/node_core.hpp"
#include "node/outbound/failure_report.hpp"
#include "node/outbound/outbound.hpp"

namespace stile::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenSteps = 20ms;
/// A firewall may refuse for a moment.
constexpr Duration kRefusedUntilGone = 2s;
/// What a process had sent before it ended may arrive so long after its ports' refusals.
constexpr Duration kLastWords = 250ms;
constexpr const char* kSlowPage = "a peer's operation, which a slow page holds up";

// In the order in which work moves, so that none is missed.
bool has_own_work(const NodeCore& core) {
  if (!core.drainer().commitments->empty()) return true;
  for (const TransferCounts& work : {core.tally->transfers.read(), core.tally->blocks.read()}) {
    if (work.moving + work.held + work.retrying > 0) return true;
  }
  // A lookup is never refused, so one that is repeated at a dead peer would never let it end.
  return std::ranges::any_of(core.context->roster.endpoints(), [](const auto& endpoint) {
    return !endpoint->is_question() && !endpoint->is_unreported() && !endpoint->is_farewell() &&
           endpoint->submissions().has_work();
  });
}

bool can_be_dialled(const Address& address, const Session& session) {
  SocketAddress source = address.lanes.front().socket;
  source.ip = session.source();
  return source.is_loopback() || !std::ranges::all_of(address.lanes, [](const auto& lane) {
           return lane.socket.is_loopback();
         });
}

// A lane of another host's may have an address that this one has too, as on loopback or a bridge.
// It is still dialled, since it may be a port that this host maps to a container.
std::vector<SocketAddress> find_local_lanes(const Address& address, const Session& session,
                                            const Context& context) {
  const auto states = context.ports.states();
  const auto is_ours = [&](const SocketAddress& socket) {
    return socket.is_loopback() || states->host.has(socket);
  };
  std::vector<SocketAddress> found;
  if (is_ours({.ip = session.source()})) return found;
  for (const LaneAddress& lane : address.lanes) {
    if (is_ours(lane.socket)) found.push_back(lane.socket);
  }
  return found;
}

// A process that has ended while a lane was down has left a connection here, until TCP asks.
void check_on(Session& session) try {
  Session::Access(session).watch_origin(clock_now());
} catch (const HeldUp&) {
  // The next look will do it.
}

}  // namespace

const SocketAddress& Drainer::Sender::name() const {
  const auto own = std::ranges::find_if(address.lanes, [&](const LaneAddress& lane) {
    return std::ranges::count(local_lanes, lane.socket) == 0;
  });
  return (own != address.lanes.end() ? *own : address.lanes.front()).socket;
}

void Drainer::Sender::look(Instant now) {
  const std::optional<Error> error = endpoint->error();
  is_absent = FailureReport::absence(*endpoint, local_lanes) == Absence::from_half;
  if (is_absent) absent_since = std::min(absent_since, now);
  if (const std::uint64_t met = endpoint->peer_incarnation();
      met != 0 && met != address.incarnation) {
    // A node of this host is no successor, though it has one of those lanes. So it is asked afresh.
    is_replaced = local_lanes.empty();
    if (!is_replaced) endpoint.reset();
  } else if (!is_absent) {
    if (error && error->code() == Errc::peer_failed) absent_since = kNever;
  } else if (now - absent_since >= kRefusedUntilGone && !is_absent_for_good()) {
    // An endpoint remembers a refusal through the silence that follows it.
    endpoint.reset();
  }
}

bool Drainer::Sender::is_absent_for_good() const {
  return is_absent && absent_since <= opened_at - kRefusedUntilGone;
}

void Drainer::Sender::hear(const Presence& found, const SignsOfLife::Signs& signs, Instant now) {
  const Instant heard_at = found.received_bytes > presence.received_bytes
                               ? now
                               : std::max(signs.answered_at, signs.asked_at);
  is_behind_a_firewall |= absent_since <= heard_at - kLastWords;
  // The last look may have been by an earlier call, long ago.
  if (const Instant until = found.is_connected ? now : found.hung_up_at; until > seen_at) {
    seen_at = until;
    has_outlived_its_hangup = false;
  }
  if (has_had_work && !found.is_connected && signs.asked_at != Instant()) {
    seeks_until = signs.asked_at + protocol::kSessionKept;
    has_outlived_its_hangup |= signs.asked_at - kLastWords >= seen_at;
  }
  presence = found;
}

bool Drainer::Sender::is_done(Instant now) const {
  if (answer == Answer::clear) return true;
  if (presence.is_connected) return false;
  if (is_replaced) return true;
  const bool has_stayed_away = !presence.was_cut_off && !has_outlived_its_hangup &&
                               presence.sessions == 0 && now >= seeks_until;
  if (is_behind_a_firewall && (has_had_work || has_answered)) return has_stayed_away;
  const bool can_be_told = answer != Answer::unable && can_be_dialled;
  // Pings and lookups are no work, and those that come and go must not keep it from ending.
  const bool has_only_looked = (came_late || !can_be_told) && !has_had_work;
  if (has_only_looked && !presence.was_cut_off && (!has_answered || is_absent || !can_be_told))
    return true;
  if (!can_be_told) return has_stayed_away;
  // Its host may have gone since it hung up, as a container's does.
  if (!is_absent) return has_stayed_away;
  return is_absent_for_good();
}

const char* Drainer::Sender::why_awaited() const {
  if (answer == Answer::busy) return "has work for this node";
  if (is_behind_a_firewall) return "cannot be told: it refuses connections, but has spoken since";
  const bool can_be_told = answer != Answer::unable && can_be_dialled;
  if (presence.is_connected && (!can_be_told || is_absent))
    return "cannot be told, and is still connected";
  if (!can_be_told && (presence.was_cut_off || has_outlived_its_hangup))
    return "cannot be told, and has been cut off";
  if (!can_be_told) return "cannot be told, and has sent work in the last minute";
  return "has not answered";
}

Status Drainer::drain(Node& node, Duration timeout) {
  NodeCore::of(node).context->leaving.add_self();
  NodeCore::of(node).context->roster.remember_cut_offs();
  for (const Instant start = clock_now();;) {
    commitments->drop_chores();
    const std::string awaited = step(node);
    if (awaited.empty()) return {};
    const Duration spent = clock_now() - start;
    if (spent >= timeout)
      return fail(Errc::try_again, fmt::format("the drain still waits for {}", awaited));
    std::this_thread::sleep_for(std::min(timeout - spent, kBetweenSteps));
  }
}

Status Drainer::drain_from_outside(Node& node) {
  if (Status drained = drain(node, {}); !drained) return drained;
  const NodeCore& core = NodeCore::of(node);
  const std::uint64_t blocks = core.tally->blocks_that_die_with_the_process();
  // In the order in which they move, so that none is missed.
  std::size_t notifications = core.context->notifications->awaiting_a_reader();
  notifications += core.tally->notifications_in_mailbox();
  if (blocks + notifications == 0) return {};
  return fail(Errc::try_again,
              fmt::format("the drain still waits for the node's program to take {} blocks and {} "
                          "notifications, which would be lost with it",
                          blocks, notifications));
}

// Whoever comes after the end is not waited for, since its blocks would never be taken.
std::string Drainer::step(Node& node) {
  const std::lock_guard lock(mutex_);
  Services& services = *NodeCore::of(node).context->services;
  if (services.takes_deliveries()) {
    if (std::string awaited = awaited_work(node); !awaited.empty()) return awaited;
    services.stop_deliveries();
  }
  // Each session's lock is taken once more, so that no delivery is still under way.
  return survey(node) ? "" : kSlowPage;
}

std::string Drainer::awaited_work(Node& node) {
  const Instant now = clock_now();
  if (!completions_) completions_ = std::make_shared<Completions>(nullptr);
  take_answers();
  const bool knows_all = survey(node);
  began_at_ = std::min(began_at_, now);
  const bool has_finished =
      now - began_at_ >= Farewells::kSettling && !has_own_work(NodeCore::of(node));

  std::size_t awaited = 0;
  std::string first;
  for (auto& [process, sender] : senders_) {
    if (sender.endpoint) sender.look(now);
    if (sender.is_done(now)) {
      if (sender.is_asked) sender.endpoint.reset();
      continue;
    }
    ask(node, sender, has_finished);
    if (awaited++ > 0) continue;
    first = fmt::format("peer {}, which {}", sender.name().to_string(), sender.why_awaited());
  }
  if (awaited > 1) return fmt::format("{}, and for {} more", first, awaited - 1);
  if (awaited == 1) return first;
  if (!knows_all) return kSlowPage;
  return has_finished ? "" : "this node's own work";
}

/// False if a session could not be looked at.
bool Drainer::survey(Node& node) {
  Context& context = *NodeCore::of(node).context;
  std::map<std::uint64_t, Presence> found;
  bool knows_all = true;
  for (const auto& [id, session] : context.roster.entries()) {
    const std::optional<Address> address = session->caller();
    knows_all &= address.has_value();
    if (!address || address->lanes.empty()) continue;
    const std::uint64_t process = address->incarnation;
    const OriginSnapshot origin = session->describe().snapshot;
    Sender newcomer{.address = *address,
                    .local_lanes = find_local_lanes(*address, *session, context),
                    .node = id.node,
                    .can_be_dialled = can_be_dialled(*address, *session),
                    .came_late = began_at_ != kNever};
    Sender& sender = senders_.try_emplace(process, std::move(newcomer)).first->second;
    sender.has_had_work |= session->has_brought_work();
    if (origin.connections > 0 &&
        (sender.is_absent || sender.is_replaced || commitments->finished.has(process)))
      check_on(*session);
    Presence& presence = found[process];
    ++presence.sessions;
    for (const auto& lane : origin.lanes) presence.received_bytes += lane.received_bytes;
    presence.is_connected |= origin.connections > 0;
    presence.was_cut_off |= session->was_cut_off();
    presence.hung_up_at = std::max(presence.hung_up_at, session->last_hangup());
  }
  for (auto& [process, sender] : senders_) {
    Presence& presence = found[process];
    sender.has_lost_a_session |= context.roster.take_cut_off(sender.node);
    sender.has_lost_a_session &= !presence.is_connected;
    presence.was_cut_off |= sender.has_lost_a_session;
    // It has drained or said goodbye, and no connection is left that could still bring its work.
    if (!presence.is_connected && commitments->finished.has(process)) sender.answer = Answer::clear;
    sender.hear(presence, context.signs_of_life.take(process), clock_now());
  }
  return knows_all;
}

void Drainer::take_answers() {
  for (Completion done; completions_->poll({&done, 1}) > 0;) {
    Sender& sender = senders_.at(done.tag);
    sender.is_asked = false;
    if (!sender.endpoint) continue;
    const auto status = static_cast<Errc>(done.value);
    sender.answer = !done.ok()                  ? Answer::none
                    : status == Errc::ok        ? Answer::clear
                    : status == Errc::try_again ? Answer::busy
                                                : Answer::unable;
    if (!done.ok()) continue;
    sender.has_answered = true;
    sender.is_behind_a_firewall = false;
    sender.absent_since = kNever;
  }
}

void Drainer::ask(Node& node, Sender& sender, bool has_finished) {
  if (sender.is_asked || sender.answer == Answer::unable || !sender.can_be_dialled) return;
  if (!sender.endpoint) {
    sender.opened_at = clock_now();
    auto outbound =
        Outbound::open(NodeCore::of(node).context,
                       PeerLanes(sender.address, PeerLanes::Purpose::farewell), completions_);
    outbound->make_soft();
    sender.endpoint.emplace(std::move(outbound));
  }
  if (sender.endpoint->error() && !sender.endpoint->reset()) return;
  static constexpr std::byte kFinished{1};
  const Call call{.service = kFarewellService, .request = {&kFinished, has_finished ? 1U : 0U}};
  sender.is_asked = sender.endpoint->call(call, Tag{sender.address.incarnation}).has_value();
}

}  // namespace stile::node
