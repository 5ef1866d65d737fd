#include "sim/summary.hpp"

#include <nlohmann/json.hpp>

namespace stile::sim {
namespace {

constexpr std::uint64_t kSeedsForStatistics = 50'000;
/// Of the runs with slow threads and a sound network. Some are unavoidable: a thread
/// that stops just before it answers looks like a lane that has lost the answer.
constexpr std::uint64_t kNeedlessRetransmissionPercent = 1;

/// A few seeds have most of the retransmissions, so fewer than this say more of luck than of the
/// protocol.
constexpr std::uint64_t kCongestedSeedsForStatistics = 1000;
constexpr std::uint64_t kUnevenSeedsForStatistics = 30;
// Congestion is no fault, so these are all that it may cost.
constexpr std::uint64_t kReissuedBytesPerThousand = 4;
constexpr std::uint64_t kBlocksPerReplacedLane = 1000;
/// Of the rate with that lane dead.
constexpr int kRateWithPoorLanePercent = 90;

constexpr std::string_view kRow = "{:<10}{:>10}{:>13}{:>13}{:>12}{:>11}{:>11}\n";

double percent(std::uint64_t part, std::uint64_t whole) {
  return 100.0 * static_cast<double>(part) / static_cast<double>(std::max<std::uint64_t>(whole, 1));
}

}  // namespace

void Summary::add(std::uint64_t seed, const Outcome& outcome) {
  Totals& totals = weathers_.at(protocol::raw(outcome.weather));
  ++totals.seeds;
  totals.steps += outcome.steps;
  totals.simulated_seconds += std::chrono::duration<double>(outcome.simulated).count();
  totals.counters += outcome.counters;
  std::ranges::copy(outcome.train_times, std::back_inserter(totals.train_times));
  if (outcome.time_with_lane_dead != 0ns) {
    time_with_lane_poor_ += outcome.train_times.front();
    time_with_lane_dead_ += outcome.time_with_lane_dead;
  }
  scoreboard_.add(outcome.weather, outcome.score);
  for (std::size_t at = 0; at < reached_.size(); ++at) reached_[at] += outcome.reached[at] ? 1 : 0;

  if (outcome.slow_but_sound) {
    ++slow_but_sound_;
    if (outcome.counters.reissued_operations > 0) retransmitted_needlessly_.add(seed, {});
  }
  if (const auto& violation = outcome.violation) {
    checkers_.at(protocol::raw(violation->checker)).add(seed, violation->what);
  }
}

void Summary::Failures::add(std::uint64_t seed, const std::string& description) {
  ++seeds;
  if (seed > lowest_seed) return;
  lowest_seed = seed;
  what = description;
}

std::uint64_t Summary::seeds() const {
  std::uint64_t count = 0;
  for (const Totals& totals : weathers_) count += totals.seeds;
  return count;
}

std::uint64_t Summary::failures() const {
  std::uint64_t count = 0;
  for (const Failures& failures : checkers_) count += failures.seeds;
  return count;
}

std::map<std::string_view, std::uint64_t> Summary::rare_branches() const {
  std::map<std::string_view, std::uint64_t> seeds;
  for (std::size_t at = 0; at < rare_branch_names().size(); ++at) {
    seeds[rare_branch_names()[at]] = reached_.at(at);
  }
  return seeds;
}

std::vector<std::string> Summary::shortcomings() const {
  std::vector<std::string> found = scoreboard_.shortcomings();
  judge_links(found);
  if (seeds() < kSeedsForStatistics) return found;
  if (100 * retransmitted_needlessly_.seeds > kNeedlessRetransmissionPercent * slow_but_sound_) {
    found.push_back(fmt::format(
        "thrift in {} of {} seeds: slow threads caused a retransmission, as in seed {}",
        retransmitted_needlessly_.seeds, slow_but_sound_, retransmitted_needlessly_.lowest_seed));
  }
  // No one weather reaches every branch.
  if (std::ranges::any_of(weathers_, [&](const Totals& each) { return each.seeds == seeds(); })) {
    return found;
  }
  for (const auto& [name, count] : rare_branches()) {
    if (count == 0) found.push_back(fmt::format("coverage: no seed reached \"{}\"", name));
  }
  return found;
}

void Summary::judge_links(std::vector<std::string>& found) const {
  if (const Totals& congested = totals(Weather::congested);
      congested.seeds >= kCongestedSeedsForStatistics) {
    const Counters& counters = congested.counters;
    if (1000 * counters.reissued_bytes > kReissuedBytesPerThousand * counters.payload_bytes) {
      found.push_back(
          fmt::format("thrift in {} congested seeds: {:.1f}% of bytes were retransmitted",
                      congested.seeds, percent(counters.reissued_bytes, counters.payload_bytes)));
    }
    const std::uint64_t blocks = counters.payload_bytes / kBlockBytes;
    if (kBlocksPerReplacedLane * counters.lanes_replaced > blocks) {
      found.push_back(
          fmt::format("thrift in {} congested seeds: {} lanes were replaced in {} handoffs",
                      congested.seeds, counters.lanes_replaced, blocks));
    }
  }
  if (const std::uint64_t seeds = totals(Weather::uneven).seeds;
      seeds >= kUnevenSeedsForStatistics &&
      100 * time_with_lane_dead_ < kRateWithPoorLanePercent * time_with_lane_poor_) {
    found.push_back(
        fmt::format("slow-lane in {} uneven seeds: {:.0f}% of the rate with it dead", seeds,
                    percent(time_with_lane_dead_.count(), time_with_lane_poor_.count())));
  }
}

void Summary::print_links() const {
  fmt::print("\n");
  fmt::print(kRow, "over links", "handoffs", "train p50 ms", "train p99 ms", "retransmitted %",
             "replaced", "failures");
  for (std::size_t at = 0; at < weathers_.size(); ++at) {
    std::vector<Duration> times = weathers_[at].train_times;
    if (times.empty()) continue;
    std::ranges::sort(times);
    const Counters& counters = weathers_[at].counters;
    fmt::print(kRow, kWeatherNames.at(at), counters.payload_bytes / kBlockBytes,
               times[times.size() / 2] / 1ms, times[times.size() * 99 / 100] / 1ms,
               fmt::format("{:.2f}", percent(counters.reissued_bytes, counters.payload_bytes)),
               counters.lanes_replaced, counters.peer_failures);
  }
  if (time_with_lane_dead_ == 0ns) return;
  fmt::print("\nWith a poor lane, trains went at {:.0f}% of their rate with it dead.",
             percent(time_with_lane_dead_.count(), time_with_lane_poor_.count()));
}

void Summary::print(double wall_seconds, std::string_view replay_flags) const {
  fmt::print("{:<56}{:>10}\n", "rare branch", "seeds");
  for (const auto& [name, count] : rare_branches()) fmt::print("{:<56}{:>10}\n", name, count);

  fmt::print("\n");
  fmt::print(kRow, "weather", "seeds", "steps", "simulated s", "operations", "errors",
             "retransmitted");
  for (std::size_t at = 0; at < weathers_.size(); ++at) {
    const auto& [count, steps, simulated_seconds, counters, train_times] = weathers_[at];
    fmt::print(kRow, kWeatherNames.at(at), count, steps, std::llround(simulated_seconds),
               counters.operations, counters.errors, counters.reissued_operations);
  }
  print_links();
  scoreboard_.print();

  fmt::print("\nSlow threads alone caused a retransmission in {} of {} seeds.\n",
             retransmitted_needlessly_.seeds, slow_but_sound_);
  fmt::print("{} of {} seeds failed; {:.1f} s.\n", failures(), seeds(), wall_seconds);
  for (std::size_t at = 0; at < checkers_.size(); ++at) {
    const auto& [count, lowest_seed, what] = checkers_[at];
    if (count == 0) continue;
    fmt::print("FAILED {} in {} seeds: {}\n  replay: stile-sim --seeds 1 --first {}{} --trace\n",
               kCheckerNames.at(at), count, what, lowest_seed, replay_flags);
  }
  for (const std::string& shortcoming : shortcomings()) fmt::print("FAILED {}\n", shortcoming);
}

std::string Summary::to_json(double wall_seconds) const {
  nlohmann::ordered_json json;
  json["seeds"] = seeds();
  json["failed_seeds"] = failures();
  json["shortcomings"] = shortcomings();
  json["wall_seconds"] = wall_seconds;
  json["failures"] = nlohmann::ordered_json::array();
  for (std::size_t at = 0; at < checkers_.size(); ++at) {
    const auto& [count, lowest_seed, what] = checkers_[at];
    if (count == 0) continue;
    json["failures"].push_back({{"checker", kCheckerNames.at(at)},
                                {"seeds", count},
                                {"seed", lowest_seed},
                                {"what", what}});
  }
  for (std::size_t at = 0; at < weathers_.size(); ++at) {
    const auto& [count, steps, simulated_seconds, counters, train_times] = weathers_[at];
    json["weathers"][std::string(kWeatherNames.at(at))] = {
        {"seeds", count},
        {"steps", steps},
        {"simulated_seconds", simulated_seconds},
        {"operations", counters.operations},
        {"errors", counters.errors},
        {"reissued_operations", counters.reissued_operations},
        {"payload_bytes", counters.payload_bytes},
        {"reissued_bytes", counters.reissued_bytes},
        {"lanes_replaced", counters.lanes_replaced}};
  }
  for (const auto& [name, count] : rare_branches())
    json["rare_branches"][std::string(name)] = count;
  return json.dump(2);
}

}  // namespace stile::sim
