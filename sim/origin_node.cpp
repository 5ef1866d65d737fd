#include "sim/origin_node.hpp"

#include <algorithm>
#include <utility>

#include "sim/outbound.hpp"

namespace stile::sim {

class OriginNode::Timer final : public Task {
 public:
  explicit Timer(OriginNode& node) : Task(node.world_, node.process), node_(node) {}

 private:
  Routine run() override {
    for (;;) {
      co_await preemption();
      node_.follow_gets();
      node_.handle_timeout();
      co_await sleep(node_.clock_.when(node_.origin_.deadline()));
    }
  }

  OriginNode& node_;
};

OriginNode::OriginNode(World& world, Machine& machine, Network& network, const Keys& keys,
                       std::size_t its_index, Accept accept, const Lookout::WhoAnswers& who_answers)
    : index(its_index),
      process(world, world.scenario.step_cost > 0ns ? &machine.core : nullptr),
      ledger(world, keys, machine, index),
      world_(world),
      machine_(machine),
      clock_(machine.clock),
      network_(network),
      accept_(std::move(accept)),
      lookout_(in_throng_ && machine.lookout
                   ? *machine.lookout
                   : (in_throng_ ? machine.lookout : own_lookout_)
                         .emplace(world, in_throng_ ? machine.process : process, clock_, network,
                                  machine.index, who_answers)),
      origin_(protocol::EndpointId{world.random.bits()},
              world.scenario.given_lane ? std::vector{false} : world.scenario.fallbacks,
              world.scenario.tuning, machine.debts),
      shortage_(world, world.scenario.origin_shortage_odds),
      deadline_checker_(world, clock_, in_throng_ ? &machine.heard : nullptr),
      timer_(std::make_unique<Timer>(*this)) {
  std::ignore = world.random.below(3);  // The seeds that tests name were found with this draw.
  origin_.set_pressure({.one_lane = world.scenario.one_lane});
  turn_to_watch();
  if (world.scenario.soft) origin_.make_soft();
  origin_.share(machine.congestion);
  if (Descriptors* const all = descriptors()) all->enrol(*this);
}

OriginNode::~OriginNode() = default;

void OriginNode::wake_timer() {
  timer_->wake();
}

// What throws is issued again, and then fails, as it does in the node.
void OriginNode::issue(const protocol::Request& request) {
  const protocol::Request issued = ledger.issue(request, origin_.keeps_whole(request));
  if (!attempt([&] { origin_.issue(issued); })) origin_.issue(issued);
}

void OriginNode::flush(bool tagged) {
  const OptionalTag tag = ledger.flush(tagged);
  if (!attempt([&] { origin_.flush(tag); })) origin_.flush(tag);
}

void OriginNode::fence() {
  ledger.fence();
  attempt([&] { origin_.fence(); });
}

void OriginNode::reset(bool tagged) {
  const OptionalTag tag = ledger.reset(tagged);
  deadline_checker_.starts_afresh();
  was_set_aside_ = false;
  if (!attempt([&] { origin_.reset(tag); })) origin_.flush(tag);
}

void OriginNode::cancel() {
  ledger.cancel();
  shortage_.forbid_allocation([&] { origin_.cancel(); });
}

void OriginNode::submit() {
  tempt_holder();
  if (!origin_.is_waiting()) {
    if (!was_set_aside_) deadline_checker_.work_began_to_wait();
    progress_at_ = world_.now();
  }
  heed_cache();
  if (world_.scenario.requests % 3 == 0) origin_.widen();  // As after a ping.
  attempt([&] {
    for (std::uint8_t lane = 0; !origin_.is_waiting() && lane < world_.scenario.lanes(); ++lane)
      origin_.heed_record(protocol::LaneId{lane}, machine_.port_records.read({lane}, now()), now());
    origin_.handle_issued(clock_.now());
  });
  follow_up();
  follow_gets();
}

void OriginNode::disconnect() {
  if (origin_.idle()) deadline_checker_.starts_afresh();
  origin_.disconnect();
  follow_up();
}

void OriginNode::trim() {
  origin_.trim();
  follow_up();
  for (const auto& connection : connections_) {
    connection->trim_wanted = true;
    connection->wake();
  }
}

void OriginNode::pause(Instant until) {
  until == kNever ? deadline_checker_.frozen() : deadline_checker_.paused(until - world_.now());
  process.pause(until);
}

void OriginNode::stall(Instant until) {
  stalled_until_ = until;
  pause(until);
}

void OriginNode::thaw() {
  stalled_until_ = world_.now();
  deadline_checker_.thawed();
  process.resume();
}

// As in the node, the lane that was given trades places with the target's first.
std::size_t OriginNode::network_lane(std::size_t lane) const {
  const std::size_t given = world_.scenario.given_lane.value_or(0);
  if (lane == 0) return given;
  return lane == given ? 0 : lane;
}

// In a storm the target's last lanes come and go, as between one of its runs and the next.
void OriginNode::learn_lanes() {
  const Scenario& scenario = world_.scenario;
  if (!scenario.given_lane) return;
  std::size_t count = scenario.lanes();
  if (world_.faults_allowed && scenario.weather == Weather::stormy && world_.random.one_in(4)) {
    count -= world_.random.below(count - *scenario.given_lane);
  }
  world_.trace("origin {}: learns of {} lanes", index, count);
  std::vector<bool> fallbacks(count);
  for (std::size_t at = 0; at < count; ++at) fallbacks[at] = scenario.fallbacks[network_lane(at)];
  deadline_checker_.told_of(count);
  origin_.reserve_lanes(count);
  attempt([&] { origin_.handle_lanes(fallbacks, clock_.now()); });
}

Priority OriginNode::priority() const {
  if (!world_.scenario.credits) return Priority::normal;
  return std::array{Priority::normal, Priority::bulk, Priority::normal,
                    Priority::urgent}[index % 4];
}

void OriginNode::handle_replies(const protocol::OriginChannel& channel, std::size_t count,
                                Instant at) {
  if (!world_.scenario.credits) return;
  const auto call = [](void* timer) {
    Shortage::exempt([&] { static_cast<Timer*>(timer)->wake(); });
  };
  const protocol::CreditLink link{&machine_.credits, {call, timer_.get()}};
  attempt([&] { origin_.handle_replies(link, channel, count, priority(), at); });
  follow_up();
}

void OriginNode::follow_gets() {
  if (!world_.scenario.credits) return;
  attempt([&] { origin_.follow_gets(priority(), now()); });
  follow_up();
}

void OriginNode::handle_timeout() {
  heed_cache();
  // Only there is a link's queue made to be so deep that TCP's word counts.
  if (world_.scenario.weather == Weather::creep) {
    for (const auto& each : connections_) each->report_delivery();
  }
  origin_.heed_deep_queues(Outbound::tcp_state, now());
  attempt([&] { origin_.heed_watch(now(), Outbound::has_unread_bytes); });
  follow_up();
  if (origin_.must_dial()) holder_->wake();
  const Instant due = origin_.deadline();
  if (clock_.now() < due) return;
  world_.trace("origin {}: timer", index);
  if (due == origin_.held_until()) {
    attempt([&] { origin_.handle_timeout(due); });
    return follow_up();
  }
  const bool awaits_others = world_.scenario.origins > 1 && origin_.awaits_bulk_credit();
  world_.require(world_.scenario.weather != Weather::calm || in_motion() || awaits_others,
                 Checker::thrift, "work waits, and nothing but the timer would move it");
  const Instant moved_at =
      std::max({progress_at_, ledger.moved_at(), ledger.withheld_until(), stalled_until_});
  deadline_checker_.waiting_for_the_link(moved_at);
  // To wait in line for a link is no fault of a lane's, for as long as a fair turn may take.
  if (world_.scenario.links && origin_.awaits_bulk_credit()) {
    awaited_credit_at_ = std::min(world_.now(), deadline_checker_.turn_due_by(moved_at));
  }
  deadline_checker_.standing_still(std::max(moved_at, awaited_credit_at_));
  if (in_throng_) {
    origin_.handle_timeout(now(), now() - due, Outbound::has_unread_bytes);
  } else {
    attempt([&] { origin_.handle_timeout(now()); });
  }
  if (!origin_.failure()) deadline_checker_.still_waiting(clock_.now() - due);
  follow_up();
}

Duration OriginNode::longest_held_question() const {
  Duration longest{};
  if (deadline_checker_.has_asked()) return longest;
  for (const auto& each : connections_) longest = std::max(longest, each->holds_a_question_for());
  return longest;
}

bool OriginNode::in_motion() const {
  if (world_.device_work > 0) return true;
  return std::any_of(connections_.rbegin(), connections_.rend(),
                     [](const auto& connection) { return connection->in_motion(); });
}

void OriginNode::follow_up() {
  heed_earlier_answer();
  world_.require(origin_.counters().connections_refused == 0, Checker::spurious,
                 "the origin took one of the target's frames for malformed");
  while (protocol::OriginChannel* channel = origin_.poll_wakeup()) {
    if (channel->driver == nullptr) {
      channel->driver =
          connections_.emplace_back(std::make_unique<Outbound>(*this, *channel)).get();
      channel->dial.await_thread();
      ++open_connections_;
    }
    static_cast<Outbound*>(channel->driver)->call();
  }
  while (const auto found = origin_.poll_finding())
    machine_.port_records.note({protocol::raw(found->first)}, found->second, now());
  was_set_aside_ =
      origin_.is_set_aside() || (was_set_aside_ && origin_.has_work() && !origin_.is_waiting());
  if (origin_.held_until() != kNever) deadline_checker_.reset_is_held(origin_.held_until());
  timer_->wake_by(clock_.when(origin_.deadline()));
  const std::uint64_t calls = ledger.entries() - origin_.retired();
  world_.require(origin_.failure() ||
                     origin_.unsent_pieces() <= calls + world_.scenario.tuning.cut_ahead_pieces,
                 Checker::isolation, "{} calls are kept as {} unsent pieces", calls,
                 origin_.unsent_pieces());

  if (const auto& failure = origin_.failure(); failure && !ledger.stuck()) {
    ledger.failed(*failure);
    if (failure->code == Errc::peer_failed) deadline_checker_.peer_failed(progress_at_);
  }
  if (origin_.retired() == retired_ && origin_.completions().empty()) return;
  retired_ = origin_.retired();
  ledger.completed(retired_, origin_.completions());
  origin_.completions().clear();
  if (ledger.drained()) application->notify();
}

}  // namespace stile::sim
