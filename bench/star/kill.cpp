// A lane dies with thousands of operations unacknowledged; then a whole port does.
//
// On loopback so many are never unacknowledged for long enough to be hit. So the
// hub stalls all its lanes while it issues a burst, kills the lane that took the
// most, and lets the others go. The control does all that but the killing.
#include <algorithm>
#include <array>
#include <thread>

#include "bench/or_throw.hpp"
#include "bench/star/inbox.hpp"
#include "bench/star/outbox.hpp"
#include "bench/star/scenarios.hpp"

namespace stile::bench::star {
namespace {

using namespace std::chrono_literals;
using replay::kLanes;

/// Two puts and a fetch-add.
constexpr std::uint64_t kOperationsPerHandoff = 3;
constexpr unsigned kLaneRoundsPerPortRound = 10;

struct Trial {
  const char* run;
  const char* control;
  NodeId peers;
  unsigned rounds;
  /// How long the lane stays dead. Handoffs go on meanwhile.
  std::chrono::microseconds outage;
  std::uint64_t burst;  ///< Handoffs to each peer.

  [[nodiscard]] Shape shape() const {
    return {.name = "kill", .block_bytes = 128, .pieces = 2, .slots = 2 * burst + 64};
  }
};

struct Unacknowledged {
  std::array<std::uint64_t, kLanes> by_lane{};
  std::uint64_t still_queued = 0;
};

Unacknowledged unacknowledged(const Node& node) {
  Unacknowledged found;
  for (const EndpointSnapshot& endpoint : node.snapshot().endpoints) {
    found.still_queued += endpoint.queued_operations;
    for (unsigned lane = 0; lane < kLanes; ++lane) {
      found.by_lane[lane] += endpoint.lanes[lane].unacknowledged_operations;
    }
  }
  return found;
}

class Hub {
 public:
  Hub(Member& member, const Trial& trial) : node_(member.node()), trial_(trial), outbox_(member) {
    for (NodeId peer = 1; peer <= trial.peers; ++peer) outbox_.open(peer, trial.shape());
  }

  void prepare() {
    // Nothing is acknowledged during a stall, so the window has to be open before it.
    for (NodeId id = 0; id < trial_.peers; ++id) outbox_.prepare(id, trial_.burst);
    hand_off_burst();
    outbox_.drain();
    outbox_.warm_up();
    for (NodeId id = 0; id < trial_.peers; ++id) outbox_.prepare(id, trial_.burst);
    outbox_.drain();
  }

  // If `stalled` is what the hub sends, the burst is lost with the lane. If it is
  // what the hub receives, the burst is applied and its results are lost.
  void run(bool kill, FaultDirection stalled, Tally& tally) {
    const std::uint64_t reissued_before = node_.snapshot().counters.reissued_operations;
    const auto by_lane = strand_burst(stalled);
    const auto* const busiest = std::ranges::max_element(by_lane);
    const auto lane = static_cast<unsigned>(busiest - by_lane.begin());

    const auto struck_at = Clock::now();
    if (kill) or_throw(node_.inject({.action = FaultAction::kill, .lane = lane}));
    node_.clear_faults();
    if (kill && trial_.outage > 0us) {
      or_throw(
          node_.inject({.action = FaultAction::kill, .lane = lane, .duration = trial_.outage}));
    }
    Histogram& trains = kill ? tally.affected_ns : tally.bystander_ns;
    outbox_.on_done = [&](Outbox::StreamId id, auto due, auto now) {
      if (outbox_.outstanding(id) == 1) trains.add((now - std::max(due, struck_at)).count());
    };
    outbox_.drain();
    tally.note("recovery_us", in_us(Clock::now() - struck_at));
    const std::uint64_t reissued = node_.snapshot().counters.reissued_operations - reissued_before;
    tally.note("unacknowledged_operations", static_cast<double>(*busiest));
    tally.note("reissued_share", static_cast<double>(reissued) / static_cast<double>(*busiest));
    tally.totals.faults += kill ? 1 : 0;

    while (Clock::now() < struck_at + trial_.outage) send_wave(tally);
    outbox_.audit(tally);
  }

 private:
  void hand_off_burst() {
    for (NodeId id = 0; id < trial_.peers; ++id) {
      const auto now = Clock::now();
      for (std::uint64_t count = 0; count < trial_.burst; ++count) outbox_.hand_off(id, now);
    }
  }

  std::array<std::uint64_t, kLanes> strand_burst(FaultDirection stalled) {
    or_throw(node_.inject({.action = FaultAction::stall, .direction = stalled}));
    hand_off_burst();
    // An endpoint that fails has nothing queued, so this ends.
    for (;; std::this_thread::sleep_for(50us)) {
      if (const auto found = unacknowledged(node_); found.still_queued == 0) return found.by_lane;
    }
  }

  void send_wave(Tally& tally) {
    const auto start = Clock::now();
    for (NodeId id = 0; id < trial_.peers; ++id) {
      outbox_.prepare(id, 1);
      outbox_.hand_off(id, start);
    }
    outbox_.drain();
    tally.note("wave_us", in_us(Clock::now() - start));
  }

  Node& node_;
  const Trial& trial_;
  Outbox outbox_;
};

void run_hub(Member& member, const Trial& trial) {
  member.meet();
  Hub hub(member, trial);
  for (unsigned round = 0; round < trial.rounds; ++round) {
    const auto stalled = round % 2 == 0 ? FaultDirection::sent : FaultDirection::received;
    for (const bool kill : {true, false}) {
      hub.prepare();
      member.measure(kill ? trial.run : trial.control,
                     [&](Tally& tally) { hub.run(kill, stalled, tally); });
      member.meet();
    }
  }
}

void run_peer(Member& member, const Trial& trial) {
  Inbox inbox(member, trial.shape());
  member.meet();
  for (unsigned round = 0; round < trial.rounds; ++round) {
    for (const char* variant : {trial.run, trial.control}) {
      Tally& tally = member.measure(variant);
      inbox.audit(tally);
      std::uint64_t remembered = 0;
      for (const OriginSnapshot& origin : member.node().snapshot().origins) {
        remembered += origin.kept_results + origin.held_operations;
      }
      tally.note("remembered_operations", static_cast<double>(remembered));
      tally.note("receiver_rss_mib", peak_rss_mib());
      member.meet();
    }
  }
}

Tallies run_trial(const Trial& trial, const Config& settings) {
  return run_star(1 + trial.peers, settings, [&](Member& member) {
    member.id() == kHub ? run_hub(member, trial) : run_peer(member, trial);
  });
}

}  // namespace

Findings run_kill(const Size& size) {
  // However the lanes share a burst, one of them has the operations that are asked for.
  const std::uint64_t burst = kLanes * size.operations / kOperationsPerHandoff + 1;
  Tallies tallies = run_trial({"run", "control", 1, size.rounds, 0us, burst}, size.settings);
  const unsigned port_rounds = std::max(2U, size.rounds / kLaneRoundsPerPortRound);
  tallies.merge(
      run_trial({"port", "port_control", size.peers, port_rounds, 100ms, burst / size.peers + 1},
                size.settings));

  const Tally& run = tallies.at("run");
  const Tally& port = tallies.at("port");
  const Tally& port_control = tallies.at("port_control");
  const std::vector<double>& rss_mib = run.notes.at("receiver_rss_mib");
  const auto operations = static_cast<double>(size.operations);
  using enum Target::Bound;
  std::vector<Target> targets = {
      {"unacknowledged_operations", run.least("unacknowledged_operations"), at_least, operations},
      {"recovery_p50_us", run.quantiles("recovery_us").p50},
      {"recovery_max_us", run.quantiles("recovery_us").max, at_most, 10'000},
      {"control_recovery_p50_us", tallies.at("control").quantiles("recovery_us").p50},
      {"reissued_share_max", run.quantiles("reissued_share").max, at_most, 1},
      {"remembered_operations_max", run.quantiles("remembered_operations").max, at_most,
       static_cast<double>(burst * kOperationsPerHandoff)},
      {"second_half_rss_growth_mib", rss_mib.back() - rss_mib[rss_mib.size() / 2], at_most, 1},
      {"port_unacknowledged_operations", port.least("unacknowledged_operations"), at_least,
       operations},
      {"port_recovery_p50_us", port.quantiles("recovery_us").p50},
      {"port_recovery_max_us", port.quantiles("recovery_us").max},
      {"port_control_recovery_p50_us", port_control.quantiles("recovery_us").p50},
      {"port_control_recovery_max_us", port_control.quantiles("recovery_us").max},
      {"port_reissued_share_max", port.quantiles("reissued_share").max, at_most, 1}};
  // A slow machine may have spent the whole outage recovering.
  if (port.notes.contains("wave_us") && port_control.notes.contains("wave_us")) {
    targets.push_back({"port_wave_p50_us", port.quantiles("wave_us").p50});
    targets.push_back({"port_control_wave_p50_us", port_control.quantiles("wave_us").p50});
  }
  return {tallies, targets};
}

}  // namespace stile::bench::star
