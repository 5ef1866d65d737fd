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
/// In cut weather.
constexpr Duration kLongestPause = 5ms;
constexpr Duration kSpellAfterACut = 20ms;
/// For the run that loops while its clock stands still.
constexpr std::uint64_t kMaxSteps = 20'000'000;
/// One seed in so many has a takeover or a crawl after its own weather, another has calls,
/// a third has a device, a fourth has slices, a fifth movers, a sixth credits, and a seventh lists.
constexpr std::uint64_t kSeedsPerExtraRun = 8;

class Simulation {
 public:
  explicit Simulation(World& world) : world_(world), cluster_(world) {}

  void run() {
    const Scenario& scenario = world_.scenario;
    if (scenario.port_fails_after != 0ns) fail_port(0, scenario.port_fails_after);
    if (const auto handicap = scenario.links ? scenario.links->handicap : std::nullopt;
        handicap && handicap->dead) {
      fail_port(handicap->lane, handicap->after);
    }
    if (scenario.weather == Weather::cut) check_failover();
    for (const LaneFault& fault : scenario.lane_faults) {
      run_until(fault.due);
      cluster_.strike(fault);
    }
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

  [[nodiscard]] std::vector<Duration> train_times() const {
    std::vector<Duration> times;
    for (const OriginNode& origin : cluster_.origins) {
      std::ranges::copy(origin.ledger.train_times(), std::back_inserter(times));
    }
    return times;
  }

  // A lane that is much slower than its siblings is meant to lose its work. So is one
  // whose thread is away for as long as it takes to dial another.
  [[nodiscard]] bool should_not_retransmit() const {
    const Scenario& scenario = world_.scenario;
    const auto [fastest, slowest] = std::ranges::minmax(scenario.latencies);
    return !scenario.is_stormy() && !scenario.links && scenario.roomy &&
           3 * slowest - 2 * fastest < scenario.tuning.retransmit_after &&
           (scenario.weather == Weather::calm || counters().lanes_replaced == 0);
  }

 private:
  bool step() {
    if (++steps_ % 512 == 0) cluster_.holder().memory.check_against_shadow();
    world_.require(steps_ < kMaxSteps, Checker::liveness, "the run never ends");
    return !world_.violation && world_.clock.step();
  }

  void run_until(Duration elapsed) {
    while (world_.now() < Clock::kStart + elapsed && step()) {
    }
  }

  void fail_port(std::size_t lane, Duration after) {
    run_until(after);
    cluster_.fail_port(lane, kLongestStorm);
  }

  // The lane has just been cut. Copies take no time here, so what they would cost is judged apart.
  void check_failover() {
    const std::uint64_t staged_before = cluster_.holder().staged_bytes();
    for (const Instant end = world_.now() + kSpellAfterACut; world_.now() < end;) {
      const Instant moved_at = world_.progress_at;
      if (!step()) return;
      world_.require(world_.now() - moved_at <= kLongestPause, Checker::failover,
                     "a cut lane has stopped a wide train for over {} ms", kLongestPause / 1ms);
    }
    const std::uint64_t staged = cluster_.holder().staged_bytes() - staged_before;
    world_.require(staged == 0, Checker::failover, "a failover had {} bytes staged", staged);
  }

  // Faults are counted in steps and not in time, so they fall where the action is:
  // in transfers, in handshakes, and in the recovery from the last fault.
  void storm() {
    const Scenario& scenario = world_.scenario;
    std::size_t strikes = scenario.faults.empty() ? 0 : scenario.strikes;
    while (world_.now() < last_train_due() + kLongestStorm && step()) {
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

  [[nodiscard]] Instant last_train_due() const {
    const std::vector<Train>& trains = world_.scenario.trains;
    return Clock::kStart + (trains.empty() ? 0s : trains.back().due);
  }

  [[nodiscard]] Instant faults_end() const {
    Instant end = std::max(world_.now(), last_train_due());
    for (const Impairment& each : world_.impairments) end = std::max(end, each.until);
    return end;
  }

  [[nodiscard]] Instant time_limit() const {
    return std::max(faults_end(), world_.withheld_until) + kTimeToDrain +
           world_.scenario.round_trips(world_.scenario.requests);
  }

  void drain(Checker checker) {
    const Instant limit = time_limit();
    const Instant sound_from = faults_end();
    const Scenario& scenario = world_.scenario;
    // A throng may be so far off that one handshake takes longer.
    const Duration longest_standstill =
        kLongestStandstill + scenario.time_to_send_a_table() +
        (scenario.weather == Weather::creep ? time_to_retransmit(scenario) : 0ns) +
        (scenario.bars_datagrams ? 1500ms : 0ms) +  // Between the dials that nothing earns.
        scenario.round_trips(scenario.is_a_throng() ? 4 : 0);
    while (!finished() && world_.now() < limit) {
      const Instant moved_at =
          std::max({sound_from, world_.progress_at, world_.expiring_until, world_.withheld_until});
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

  // Where a thread can be away for longer than the origin's timeout, the Summary judges.
  void check_thrift() {
    if (world_.scenario.has_slow_threads() || !should_not_retransmit()) return;
    const std::uint64_t reissued = counters().reissued_operations;
    world_.require(reissued == 0, Checker::thrift,
                   "{} operations were retransmitted without a fault", reissued);
  }

  World& world_;
  Cluster cluster_;
  std::uint64_t steps_ = 0;
};

Outcome run(const Scenario& scenario, const Random& random, bool trace) {
  World world(scenario, random, trace);
  if (trace) fmt::print("{}\n", scenario.to_string());
  Simulation simulation(world);
  simulation.run();
  return {.weather = scenario.weather,
          .violation = world.violation,
          .steps = simulation.steps(),
          .simulated = world.now() - Clock::kStart,
          .counters = simulation.counters(),
          .slow_but_sound = scenario.has_slow_threads() && simulation.should_not_retransmit(),
          .train_times = simulation.train_times()};
}

/// The times of the trains in another run of the same seed, whose verdict goes to the `outcome`.
std::vector<Duration> repeat(const Scenario& scenario, const Random& random, bool trace,
                             Outcome& outcome) {
  Outcome other = run(scenario, random, trace);
  outcome.steps += other.steps;
  outcome.violation = other.violation;
  return std::move(other.train_times);
}

// One run may be unlucky by a timeout of TCP's. The Summary holds them all to a closer bound.
constexpr Duration kBadLuck = 200ms;

/// How long the train takes without its poor lane. The others must be kept busy.
Duration time_sound_lanes(Scenario scenario, const Random& random, bool trace, Outcome& outcome) {
  scenario.links->handicap->dead = true;
  const std::vector<Duration> times = repeat(scenario, random, trace, outcome);
  if (outcome.violation) return {};
  const Duration took = times.front();
  if (took > kUnevenTrainTime * 100 / 85 + kBadLuck) {
    outcome.violation = {Checker::slow_lane,
                         fmt::format("the sound lanes took {} ms for what they can carry in {}",
                                     took / 1ms, kUnevenTrainTime / 1ms)};
  }
  return took;
}

void check_poor_lane(Duration poor, Duration dead, std::string_view window, Outcome& outcome) {
  if (outcome.violation || poor <= dead * 10 / 9 + kBadLuck) return;
  outcome.violation = {
      Checker::slow_lane,
      fmt::format("a train took {} ms, and {} ms with its poor lane dead ({} window)", poor / 1ms,
                  dead / 1ms, window)};
}

void compare_with_dead_lane(Scenario scenario, const Random& random, bool trace, Outcome& outcome) {
  outcome.time_with_lane_dead = time_sound_lanes(scenario, random, trace, outcome);
  check_poor_lane(outcome.train_times.front(), outcome.time_with_lane_dead, "usual", outcome);
  if (outcome.violation || !Random(random).one_in(4)) return;

  // A target with many senders allows each less than a block. One lane must not take it all.
  scenario.tuning.window_bytes = kBlockBytes / 2;
  const Duration dead = time_sound_lanes(scenario, random, trace, outcome);
  if (outcome.violation) return;
  const std::vector<Duration> poor = repeat(scenario, random, trace, outcome);
  if (!outcome.violation) check_poor_lane(poor.front(), dead, "narrow", outcome);
}

// No protocol can do better than to make a silent lane cost what one does that is cleanly absent.
void compare_with_absent_lanes(Scenario scenario, const Random& random, bool trace,
                               Outcome& outcome) {
  for (LaneFault& fault : scenario.lane_faults) fault.action = LaneFault::Action::kill;
  std::vector<Duration> absent = repeat(scenario, random, trace, outcome);
  if (!outcome.violation) outcome.score = {outcome.train_times, std::move(absent)};
}

void compare_with_dead_card(Scenario scenario, const Random& random, bool trace, Outcome& outcome) {
  scenario.lane_faults.clear();
  scenario.links->handicap->dead = true;
  std::vector<Duration> dead = repeat(scenario, random, trace, outcome);
  if (!outcome.violation) outcome.score = {outcome.train_times, std::move(dead)};
}

// A round is over when its last get is.
void compare_with_link(const Scenario& scenario, Outcome& outcome) {
  const Duration needed(scenario.origins * kPulledBlocks * kBlockBytes * (1s / 1ns) /
                        scenario.links->target_bytes_per_second);
  outcome.score = {std::vector<Duration>(kPullRounds), std::vector(kPullRounds, needed)};
  for (std::size_t at = 0; at < outcome.train_times.size(); ++at) {
    Duration& round = outcome.score.times[at % kPullRounds];
    round = std::max(round, outcome.train_times[at]);
  }
}

}  // namespace

Outcome simulate(std::uint64_t seed, const Choices& choices) {
  rare_branches_reached = {};
  Random random(seed);
  // Drawn in any case, so that a seed which has the chosen weather anyway gives the same run.
  const Weather weather = choices.weather.value_or(Scenario::draw_weather(random));
  Scenario scenario = choices.nodes == 0 ? Scenario::draw(weather, random)
                                         : Scenario::port_failure(choices.nodes, random);
  scenario.holds = choices.holds;
  scenario.bars_datagrams = choices.bars_datagrams;
  if (choices.credits) {
    scenario.credits = {.piece_bytes = scenario.tuning.piece_bytes,
                        .long_train_bytes = protocol::CreditTuning().long_train_bytes / kScale};
  }
  if (choices.trace) fmt::print("seed {}: ", seed);
  Outcome outcome = run(scenario, random, choices.trace);
  if (!outcome.violation) {
    if (scenario.weather == Weather::uneven) {
      compare_with_dead_lane(scenario, random, choices.trace, outcome);
    } else if (scenario.weather == Weather::pull) {
      compare_with_link(scenario, outcome);
    } else if (scenario.weather == Weather::card) {
      compare_with_dead_card(scenario, random, choices.trace, outcome);
    } else if (!scenario.lane_faults.empty()) {
      compare_with_absent_lanes(scenario, random, choices.trace, outcome);
    }
  }
  if (!outcome.violation && !choices.weather && choices.nodes == 0 &&
      seed % kSeedsPerExtraRun == 0) {
    const bool crawls = seed % (16 * kSeedsPerExtraRun) == 0;
    const Scenario extra = Scenario::draw(crawls ? Weather::crawl : Weather::takeover, random);
    repeat(extra, random, choices.trace, outcome);
  }
  if (!outcome.violation && !choices.weather && choices.nodes == 0 &&
      seed % kSeedsPerExtraRun == kSeedsPerExtraRun / 2) {
    repeat(Scenario::draw(Weather::calls, random), random, choices.trace, outcome);
  }
  if (!outcome.violation && !choices.weather && choices.nodes == 0 &&
      seed % kSeedsPerExtraRun == kSeedsPerExtraRun / 4) {
    repeat(Scenario::draw(Weather::devices, random), random, choices.trace, outcome);
  }
  if (!outcome.violation && !choices.weather && choices.nodes == 0 &&
      seed % kSeedsPerExtraRun == 3 * kSeedsPerExtraRun / 4) {
    repeat(Scenario::draw(Weather::slices, random), random, choices.trace, outcome);
  }
  if (!outcome.violation && !choices.weather && choices.nodes == 0 &&
      seed % kSeedsPerExtraRun == 1) {
    repeat(Scenario::draw(Weather::movers, random), random, choices.trace, outcome);
  }
  if (!outcome.violation && !choices.weather && choices.nodes == 0 &&
      seed % kSeedsPerExtraRun == 3) {
    repeat(Scenario::draw(Weather::credits, random), random, choices.trace, outcome);
  }
  if (!outcome.violation && !choices.weather && choices.nodes == 0 &&
      seed % kSeedsPerExtraRun == 5) {
    repeat(Scenario::draw(Weather::lists, random), random, choices.trace, outcome);
  }
  if (weather == Weather::lists || weather == Weather::credits || weather == Weather::calls ||
      weather == Weather::devices || weather == Weather::slices || weather == Weather::movers)
    outcome.weather = weather;
  outcome.reached = rare_branches_reached;
  return outcome;
}

}  // namespace stile::sim
