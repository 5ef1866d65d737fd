#include "node/drain/drainer.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "node/drain/farewells.hpp"
#include "node/inbound/session.hpp"
#include "node/node_core.hpp"
#include "node/outbound/outbound.hpp"

namespace stile::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenSteps = 20ms;
/// All that can be known of a sender that cannot be asked is that it has sent nothing for so long.
constexpr Duration kQuiet = 1s;

bool has_own_work(const NodeCore& core) {
  for (const TransferCounts& work : {core.tally->transfers.read(), core.tally->blocks.read()}) {
    if (work.moving + work.held + work.retrying > 0) return true;
  }
  // A lookup is never refused, so one that is repeated at a dead peer would never let it end.
  return std::ranges::any_of(core.context->roster.endpoints(), [](const auto& endpoint) {
    return !endpoint->is_question() && !endpoint->submissions().is_idle();
  });
}

}  // namespace

// One that is connected and silent may only be paused, with work that it has accepted.
bool Drainer::Sender::is_done(Instant now) const {
  if (answer == Answer::clear) return true;
  const bool is_gone = answer == Answer::none && has_failed && !is_connected;
  return (answer == Answer::unable || is_gone) && now - heard_at >= kQuiet;
}

Status Drainer::drain(Node& node, Duration timeout) {
  NodeCore::of(node).context->leaving.add_self();
  for (const Instant start = clock_now();;) {
    const std::string awaited = step(node);
    if (awaited.empty()) return {};
    const Duration spent = clock_now() - start;
    if (spent >= timeout)
      return fail(Errc::try_again, fmt::format("the drain still waits for {}", awaited));
    std::this_thread::sleep_for(std::min(timeout - spent, kBetweenSteps));
  }
}

std::string Drainer::step(Node& node) {
  const std::lock_guard lock(mutex_);
  const Instant now = clock_now();
  began_at_ = std::min(began_at_, now);
  if (!completions_) completions_.emplace();
  take_answers();
  const bool knows_all = survey(node, now);

  std::size_t awaited = 0;
  std::string first;
  for (auto& [process, sender] : senders_) {
    if (sender.is_done(now)) continue;
    if (!sender.is_asked && sender.answer != Answer::unable) ask(process, sender);
    if (awaited++ > 0) continue;
    const char* const why = sender.answer == Answer::busy     ? "has work for this node"
                            : sender.answer == Answer::unable ? "cannot be told, and still sends"
                                                              : "has not answered";
    first = fmt::format("peer {}, which {}", sender.name.to_string(), why);
  }
  if (awaited > 1) return fmt::format("{}, and for {} more", first, awaited - 1);
  if (awaited == 1) return first;
  if (!knows_all) return "a peer's operation, which a slow page holds up";
  if (now - began_at_ < Farewells::kSettling || has_own_work(NodeCore::of(node)))
    return "this node's own work";
  return {};
}

/// False if a session could not be looked at.
bool Drainer::survey(Node& node, Instant now) {
  const Context& context = *NodeCore::of(node).context;
  std::map<std::uint64_t, std::uint64_t> received_bytes;
  for (auto& [process, sender] : senders_) sender.is_connected = false;
  bool knows_all = true;
  for (const auto& session : context.roster.sessions()) {
    const std::optional<Address> address = session->caller();
    knows_all &= address.has_value();
    if (!address || address->lanes.empty()) continue;
    const std::uint64_t process = address->incarnation;
    const OriginSnapshot origin = session->describe().snapshot;
    // It has drained and hung up, so to ask it would only take two seconds.
    if (origin.connections == 0 && context.leaving.has(process)) continue;
    Sender& sender =
        senders_.try_emplace(process, Sender{.name = origin.peer, .heard_at = now}).first->second;
    if (!sender.endpoint) sender.endpoint = node.connect_to_process(*address, *completions_);
    sender.is_connected |= origin.connections > 0;
    for (const auto& lane : origin.lanes) received_bytes[process] += lane.received_bytes;
  }
  for (const auto& [process, bytes] : received_bytes) {
    Sender& sender = senders_.at(process);
    if (std::exchange(sender.received_bytes, bytes) != bytes) sender.heard_at = now;
  }
  return knows_all;
}

void Drainer::take_answers() {
  for (Completion done; completions_->poll({&done, 1}) > 0;) {
    Sender& sender = senders_.at(done.tag);
    sender.is_asked = false;
    sender.has_failed = !done.ok();
    if (done.ok()) {
      const auto status = static_cast<Errc>(done.value);
      sender.answer = status == Errc::ok          ? Answer::clear
                      : status == Errc::try_again ? Answer::busy
                                                  : Answer::unable;
    } else {
      const auto error = sender.endpoint ? sender.endpoint->error() : std::nullopt;
      const bool may_pass = done.code == Errc::origin_failed || (error && error->was_silence());
      sender.answer = may_pass ? Answer::none : Answer::unable;
    }
  }
}

void Drainer::ask(std::uint64_t process, Sender& sender) {
  if (!sender.endpoint || (sender.endpoint->error() && !sender.endpoint->reset())) return;
  sender.is_asked = sender.endpoint->call({.service = kFarewellService}, Tag{process}).has_value();
}

}  // namespace stile::node
