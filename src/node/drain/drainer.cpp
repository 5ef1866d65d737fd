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
constexpr const char* kSlowPage = "a peer's operation, which a slow page holds up";

// In the order in which work moves, so that none is missed.
bool has_own_work(const NodeCore& core) {
  if (!core.drainer().commitments->empty()) return true;
  for (const TransferCounts& work : {core.tally->transfers.read(), core.tally->blocks.read()}) {
    if (work.moving + work.held + work.retrying > 0) return true;
  }
  // A lookup is never refused, so one that is repeated at a dead peer would never let it end.
  return std::ranges::any_of(core.context->roster.endpoints(), [](const auto& endpoint) {
    return !endpoint->is_question() && !endpoint->is_unreported() &&
           !endpoint->submissions().is_idle();
  });
}

bool can_be_dialled(const Address& address, const Session& session) {
  SocketAddress source = address.lanes.front().socket;
  source.ip = session.source();
  return source.is_loopback() || !std::ranges::all_of(address.lanes, [](const auto& lane) {
           return lane.socket.is_loopback();
         });
}

}  // namespace

bool Drainer::Sender::is_done() const {
  if (answer == Answer::clear) return true;
  if (presence.is_connected) return false;
  if (is_replaced) return true;
  // It cannot be told, but it hangs up once it has been idle.
  if (answer == Answer::unable || !can_be_dialled)
    return !presence.was_cut_off || presence.sessions == 0;
  // If each newcomer were waited for, a health check that comes often would never let it end.
  if (came_late && !has_been_busy && !presence.was_cut_off) return true;
  // Its host may have gone since it hung up, as a container's does.
  if (!is_absent) return presence.sessions == 0 && !presence.was_cut_off;
  return has_failed;  // A firewall may refuse for a moment.
}

const char* Drainer::Sender::why_awaited() const {
  if (answer == Answer::busy) return "has work for this node";
  if (presence.is_connected && (answer == Answer::unable || !can_be_dialled || is_absent))
    return "cannot be told, and is still connected";
  return "has not answered";
}

Status Drainer::drain(Node& node, Duration timeout) {
  NodeCore::of(node).context->leaving.add_self();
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
  // A program that has never taken one may have no use for them, as an agent has none.
  NotificationQueue& queue = *core.context->notifications;
  const std::size_t notifications = queue.taken() > 0 ? queue.size() : 0;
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
  if (!completions_) completions_.emplace();
  take_answers();
  const bool knows_all = survey(node);
  began_at_ = std::min(began_at_, now);

  std::size_t awaited = 0;
  std::string first;
  for (auto& [process, sender] : senders_) {
    if (sender.endpoint) {
      sender.is_absent = FailureReport::of(*sender.endpoint).is_mostly_absent;
      const std::uint64_t met = sender.endpoint->peer_incarnation();
      sender.is_replaced |= met != 0 && met != process;
    }
    if (sender.is_done()) {
      if (sender.is_asked) sender.endpoint.reset();  // Or its call would be this node's own work.
      continue;
    }
    ask(node, sender);
    if (awaited++ > 0) continue;
    first = fmt::format("peer {}, which {}", sender.address.lanes.front().socket.to_string(),
                        sender.why_awaited());
  }
  if (awaited > 1) return fmt::format("{}, and for {} more", first, awaited - 1);
  if (awaited == 1) return first;
  if (!knows_all) return kSlowPage;
  if (now - began_at_ < Farewells::kSettling || has_own_work(NodeCore::of(node)))
    return "this node's own work";
  return {};
}

/// False if a session could not be looked at.
bool Drainer::survey(Node& node) {
  const Context& context = *NodeCore::of(node).context;
  std::map<std::uint64_t, Presence> found;
  bool knows_all = true;
  for (const auto& session : context.roster.sessions()) {
    const std::optional<Address> address = session->caller();
    knows_all &= address.has_value();
    if (!address || address->lanes.empty()) continue;
    const std::uint64_t process = address->incarnation;
    const OriginSnapshot origin = session->describe().snapshot;
    // It has drained and hung up, so to ask it would only take two seconds.
    if (origin.connections == 0 && context.leaving.has(process)) continue;
    senders_.try_emplace(process, Sender{.address = *address,
                                         .can_be_dialled = can_be_dialled(*address, *session),
                                         .came_late = began_at_ != kNever});
    Presence& presence = found[process];
    ++presence.sessions;
    presence.is_connected |= origin.connections > 0;
    presence.was_cut_off |= session->was_cut_off();
  }
  for (auto& [process, sender] : senders_) {
    Presence& presence = found[process];
    if (presence.sessions == 0)
      presence.was_cut_off = sender.presence.was_cut_off || sender.presence.is_connected;
    sender.presence = presence;
  }
  return knows_all;
}

void Drainer::take_answers() {
  for (Completion done; completions_->poll({&done, 1}) > 0;) {
    Sender& sender = senders_.at(done.tag);
    sender.is_asked = false;
    if (!sender.endpoint) continue;
    sender.has_failed = !done.ok();
    const auto status = static_cast<Errc>(done.value);
    sender.answer = !done.ok()                  ? Answer::none
                    : status == Errc::ok        ? Answer::clear
                    : status == Errc::try_again ? Answer::busy
                                                : Answer::unable;
    sender.has_been_busy |= sender.answer == Answer::busy;
  }
}

void Drainer::ask(Node& node, Sender& sender) {
  if (sender.is_asked || sender.answer == Answer::unable || !sender.can_be_dialled) return;
  if (!sender.endpoint) sender.endpoint = node.connect_to_process(sender.address, *completions_);
  if (sender.endpoint->error() && !sender.endpoint->reset()) return;
  const Call call{.service = kFarewellService};
  sender.is_asked = sender.endpoint->call(call, Tag{sender.address.incarnation}).has_value();
}

}  // namespace stile::node
