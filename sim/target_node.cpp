#include "sim/target_node.hpp"

#include <algorithm>
#include <utility>

#include "sim/inbound.hpp"
#include "sim/markers.hpp"

namespace stile::sim {

/// The thread that revokes keys. It may wait for the node's threads and movers, but for no peer.
class TargetNode::Revoker final : public Task {
 public:
  explicit Revoker(TargetNode& node) : Task(node.world_, node.process), node_(node) {}

 private:
  Routine run() override {
    for (;;) {
      const auto regions = node_.memory.being_revoked();
      co_await delay(protocol::kContestedPullTimeout);
      if (std::ranges::any_of(regions, [&](const auto* each) { return is_pinned(each); })) recall();
      while (std::ranges::any_of(regions, [&](const auto* each) { return is_pinned(each); })) {
        co_await delay(10ms);
        const bool waits =
            std::ranges::any_of(regions, [&](const auto* each) { return is_pinned(each); });
        world_.require(!waits || !node_.device.is_idle() ||
                           !std::ranges::all_of(node_.connections_, &Inbound::rests),
                       Checker::doubt_ends, "a revocation waits for the network");
      }
      co_await sleep();
    }
  }

  /// A node closes only the movers that have that region. To the protocol, any other is a failure.
  void recall() {
    for (Inbound* const each : node_.with_movers_) {
      if (!each->has_pulls_or_loans()) continue;
      each->is_recalled = true;
      each->call();
    }
  }

  [[nodiscard]] bool is_pinned(const protocol::RegionView* region) const {
    return std::ranges::count(node_.memory.being_revoked(), region) > 0;
  }

  TargetNode& node_;
};

TargetNode::TargetNode(World& world, const Keys& keys, std::uint64_t incarnation)
    : process(world),
      device(world, process, *this),
      memory(world, keys, incarnation, device),
      world_(world),
      clock_(world),
      incarnation_(protocol::Incarnation{incarnation}),
      shortage_(world, world.scenario.target_shortage_odds),
      sessions_(world.scenario.origins) {}

TargetNode::~TargetNode() {
  device.switch_off();
  sessions_.clear();
}

Task& TargetNode::accept(Socket& socket, std::size_t origin, Ledger& ledger,
                         protocol::SessionId reserved) {
  handlers_.try_emplace(origin, world_, memory, ledger);
  ledgers_[origin] = &ledger;
  Task& task = *connections_.emplace_back(
      std::make_unique<Inbound>(*this, socket, origin, ledger, reserved));
  task.wake();
  return task;
}

protocol::SessionIds::Group TargetNode::group_of(std::size_t origin) const {
  return static_cast<protocol::SessionIds::Group>(origin % world_.scenario.hosts);
}

protocol::Target& TargetNode::session(std::size_t origin, protocol::SessionId named) {
  std::unique_ptr<protocol::Target>& session = sessions_[origin];
  if (!session) {
    const protocol::SessionId id = session_ids_[origin] = ids_.choose(named);
    session = std::make_unique<protocol::Target>(
        protocol::Target::Host{incarnation_, memory, *this, *this, handlers_.at(origin), *this}, id,
        world_.scenario.tuning);
  }
  return *session;
}

bool TargetNode::collect_debt(std::size_t origin, std::uint32_t cutoff) {
  const std::size_t hosts = world_.scenario.hosts;
  bool paid = true;
  if (cutoff > 0) ids_.recall_reservations(group_of(origin));
  for (std::size_t sibling = origin % hosts; cutoff > 0 && paid && sibling < sessions_.size();
       sibling += hosts) {
    paid = !sessions_[sibling] || sessions_[sibling]->shut_out(cutoff);
    follow_up(sibling);
  }
  STILE_RARE_IF(!paid, "target: a hello waits for the copy of a debt");
  return paid;
}

bool TargetNode::has_channels() const {
  return std::any_of(sessions_.begin(), sessions_.end(),
                     [](const auto& session) { return session && session->has_channels(); });
}

bool TargetNode::has_pulls_or_loans() const {
  return std::ranges::any_of(with_movers_, &Inbound::has_pulls_or_loans);
}

void TargetNode::rekey(RegionKey key) {
  memory.rekey(key);
  if (world_.scenario.mover_lanes == 0) return;
  if (!revoker_) revoker_ = std::make_unique<Revoker>(*this);
  revoker_->wake();
}

void TargetNode::crash(bool silently) {
  process.kill();
  for (const auto& connection : connections_) {
    if (!silently && !connection->finished()) connection->socket.close();
  }
}

void TargetNode::cut_off(Instant until) {
  for (const auto& connection : connections_) connection->socket.hold_until(until);
}

bool TargetNode::forget(std::size_t origin) {
  if (!sessions_[origin] || sessions_[origin]->has_channels() || sessions_[origin]->has_landings())
    return false;
  ids_.forget(group_of(origin), session_ids_.at(origin));
  sessions_[origin].reset();
  return true;
}

void TargetNode::disconnect(std::size_t origin) {
  if (!sessions_[origin]) return;
  sessions_[origin]->disconnect();
  // Twice, as if a long time had passed.
  for (int sweep = 0; sweep < 2; ++sweep) sessions_[origin]->evict_if_stuck();
  follow_up(origin);
}

void TargetNode::landed(std::size_t origin, protocol::Landing& landing, Errc outcome) {
  protocol::Target& target = *sessions_[origin];
  const auto end = [&] { target.end_landing(landing, outcome); };
  if (outcome == Errc::try_again) {
    world_.impair(0ns);
    shortage_.forbid_allocation(end);
  } else if (!shortage_.spares(end)) {
    world_.impair(0ns);
    shortage_.forbid_allocation([&] { target.abandon(); });
  }
  follow_up(origin);
}

void TargetNode::buffer_freed() {
  for (std::size_t origin = 0; origin < sessions_.size(); ++origin) {
    if (sessions_[origin]) sessions_[origin]->handle_free_buffer();
    follow_up(origin);
  }
}

void TargetNode::follow_up(std::size_t origin) {
  if (!sessions_[origin]) return;
  while (protocol::Landing* landing = sessions_[origin]->poll_landing()) {
    device.submit(origin, *ledgers_.at(origin), *landing);
  }
  while (protocol::TargetChannel* channel = sessions_[origin]->poll_wakeup()) {
    static_cast<Inbound*>(channel->driver)->call();
  }
}

void TargetNode::trim() {
  for (const auto& connection : connections_) {
    connection->trim_wanted = true;
    connection->wake();
  }
}

void TargetNode::sever_a_connection() {
  std::vector<Socket*> open;
  for (const auto& connection : connections_) {
    if (!connection->finished()) open.push_back(&connection->socket);
  }
  if (!open.empty()) open[world_.random.below(open.size())]->sever();
}

std::uint64_t TargetNode::staged_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& each : sessions_) bytes += each ? each->counters().staged_bytes : 0;
  return bytes;
}

void TargetNode::shut_down() {
  memory.check_against_shadow();
  // An idle origin has confirmed its loans, unless that was lost.
  if (!world_.scenario.is_stormy()) memory.check_unpinned();
  device.switch_off();
  sessions_.clear();
  world_.require(borrowed_bytes_ == 0, Checker::isolation,
                 "{} bytes of the staging budget were never repaid", borrowed_bytes_);
}

bool TargetNode::borrow(std::size_t bytes) {
  if (borrowed_bytes_ + bytes > world_.scenario.budget_bytes) return false;
  borrowed_bytes_ += bytes;
  return true;
}

void TargetNode::repay(std::size_t bytes) {
  borrowed_bytes_ -= bytes;
}

std::size_t TargetNode::unread_bytes(const protocol::TargetChannel& channel) {
  return static_cast<const Inbound*>(channel.driver)->socket.unread_bytes();
}

protocol::Lender* TargetNode::lender(const protocol::TargetChannel& channel) {
  return static_cast<const Inbound*>(channel.driver)->mover();
}

bool TargetNode::has_ended_pulls(const protocol::TargetChannel& channel) {
  return static_cast<const Inbound*>(channel.driver)->mover()->has_ended_pulls();
}

protocol::CreditLink TargetNode::credit_link(const protocol::TargetChannel& channel) {
  if (!world_.scenario.credits) return {};
  const auto call = [](void* driver) {
    Shortage::exempt([&] { static_cast<Inbound*>(driver)->call(); });
  };
  const std::size_t lane = static_cast<const Inbound*>(channel.driver)->socket.lane();
  return {.scheduler = &credits_,
          .waker = {call, channel.driver},
          .card = static_cast<protocol::CardLanes>(1U << lane)};
}

protocol::Incast* TargetNode::incast(const protocol::TargetChannel& channel) {
  const std::size_t lane = static_cast<const Inbound*>(channel.driver)->socket.lane();
  const auto& routes = world_.scenario.routes;
  if (routes.at(lane) == 0) return &incasts_.at(lane);
  return &incasts_.at(std::ranges::find(routes, routes.at(lane)) - routes.begin());
}

}  // namespace stile::sim
