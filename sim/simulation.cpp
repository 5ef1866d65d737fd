#include "sim/simulation.hpp"

#include <algorithm>

#include "sim/cluster.hpp"

namespace stile::sim {
namespace {

constexpr Duration kLongestStorm = 5s;
/// After the last fault has ended. Each request is allowed a round trip besides.
constexpr Duration kTimeToDrain = 120s;
/// However much work there is, none of that time may be spent standing still.
constexpr Duration kLongestStandstill = 2s;
/// For the run that loops while its clock stands still.
constexpr std::uint64_t kMaxSteps = 20'000'000;

class Simulation {
 public:
  explicit Simulation(World& world) : world_(world), cluster_(world) {}

  void run() {
    if (world_.scenario.port_fails_after != 0ns) fail_a_port();
    storm();
    world_.trace("faults stop");
    world_.faults_allowed = false;
    for (Application& application : cluster_.applications) {
      if (application.resting()) application.wake();
    }
    drain(cluster_.is_frozen(0) ? Checker::isolation : Checker::liveness);
    cluster_.thaw();
    drain(Checker::liveness);
    fall_silent();
    for (TargetNode& target : cluster_.targets) target.shut_down();
    for (OriginNode& origin : cluster_.origins) origin.ledger.check_returned_buffers();
    check_thrift();
  }

  [[nodiscard]] std::uint64_t steps() const { return steps_; }
  [[nodiscard]] Counters counters() const {
    Counters sum;
    for (const OriginNode& origin : cluster_.origins) sum += origin.counters();
    return sum;
  }

  // A lane that is much slower than its siblings is meant to lose its work. So is one
  // whose thread is away for as long as it takes to dial another.
  [[nodiscard]] bool should_not_reissue() const {
    const Scenario& scenario = world_.scenario;
    const auto [fastest, slowest] = std::ranges::minmax(scenario.latencies);
    return scenario.weather != Weather::stormy && scenario.roomy &&
           3 * slowest - 2 * fastest < scenario.tuning.reissue_after &&
           (scenario.weather == Weather::calm || counters().lanes_replaced == 0);
  }

 private:
  bool step() {
    if (++steps_ % 512 == 0) cluster_.targets.back().memory.check_against_shadow();
    world_.require(steps_ < kMaxSteps, Checker::liveness, "the run never ends");
    return !world_.violation && world_.clock.step();
  }

  void fail_a_port() {
    while (world_.now() < Clock::kStart + world_.scenario.port_fails_after && step()) {
    }
    cluster_.fail_port(kLongestStorm);
  }

  // Faults are counted in steps and not in time, so they fall where the action is:
  // in transfers, in handshakes, and in the recovery from the last fault.
  void storm() {
    const Scenario& scenario = world_.scenario;
    std::size_t strikes = scenario.faults.empty() ? 0 : scenario.strikes;
    while (world_.now() < Clock::kStart + kLongestStorm && step()) {
      cluster_.follow_up();
      if (strikes == 0 || !world_.random.one_in(scenario.strike_odds)) continue;
      --strikes;
      cluster_.strike(scenario.faults[world_.random.below(scenario.faults.size())]);
    }
  }

  [[nodiscard]] bool finished() const {
    for (std::size_t origin = 0; origin < cluster_.origins.size(); ++origin) {
      if (!cluster_.is_frozen(origin) && !(cluster_.applications[origin].finished() &&
                                           cluster_.origins[origin].ledger.drained())) {
        return false;
      }
    }
    return true;
  }

  [[nodiscard]] Instant faults_end() const {
    Instant end = world_.now();
    for (const Impairment& each : world_.impairments) end = std::max(end, each.until);
    return end;
  }

  [[nodiscard]] Instant time_limit() const {
    return faults_end() + kTimeToDrain + world_.scenario.round_trips(world_.scenario.requests);
  }

  void drain(Checker checker) {
    const Instant limit = time_limit();
    const Instant sound_from = faults_end();
    const Duration longest_standstill = kLongestStandstill + world_.scenario.time_to_send_a_table();
    while (!finished() && world_.now() < limit) {
      const Instant moved_at = std::max(sound_from, world_.progress_at);
      if (!step()) break;
      world_.require(world_.now() - moved_at < longest_standstill, checker,
                     "faults have stopped, and the work stands still");
    }
    world_.require(finished(), checker, "faults have stopped, and the work never gets done");
  }

  void fall_silent() {
    const Instant limit = time_limit();
    while (step()) {
      world_.require(world_.now() < limit, Checker::liveness, "idle lanes do not fall silent");
    }
  }

  // Where a thread can be away for longer than the origin's patience, the Summary judges.
  void check_thrift() {
    if (world_.scenario.has_slow_threads() || !should_not_reissue()) return;
    const std::uint64_t reissued = counters().reissued_operations;
    world_.require(reissued == 0, Checker::thrift, "{} operations were reissued without a fault",
                   reissued);
  }

  World& world_;
  Cluster cluster_;
  std::uint64_t steps_ = 0;
};

}  // namespace

Outcome simulate(std::uint64_t seed, std::size_t nodes, bool trace) {
  rare_branches_reached = {};
  World world(seed, nodes, trace);
  if (trace) fmt::print("seed {}: {}\n", seed, world.scenario.to_string());
  Simulation simulation(world);
  simulation.run();
  return {.weather = world.scenario.weather,
          .violation = world.violation,
          .steps = simulation.steps(),
          .simulated = world.now() - Clock::kStart,
          .counters = simulation.counters(),
          .slow_but_sound = world.scenario.has_slow_threads() && simulation.should_not_reissue(),
          .reached = rare_branches_reached};
}

}  // namespace stile::sim
