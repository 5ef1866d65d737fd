#include "sim/scoreboard.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "protocol/ids.hpp"

namespace stile::sim {
namespace {

constexpr std::uint64_t kSeedsForStatistics = 100;

Duration p99(std::vector<Duration> times) {
  std::ranges::sort(times);
  return times[times.size() * 99 / 100];
}

Duration mean(std::vector<Duration> times) {
  return std::reduce(times.begin(), times.end()) / std::ssize(times);
}

struct Row {
  Weather weather;
  std::string_view checker;
  Duration (*statistic)(std::vector<Duration>);
  std::string_view measured;
  std::string_view control;
  double bound;

  [[nodiscard]] std::string_view name() const { return kWeatherNames.at(protocol::raw(weather)); }
  [[nodiscard]] double ratio(const Score& score) const {
    return std::chrono::duration<double>(statistic(score.times)) / statistic(score.control_times);
  }
  [[nodiscard]] std::string describe(const Score& score) const {
    return fmt::format("{} is {:.1f} ms, {:.2f} times the {:.1f} ms {} (at most {})", measured,
                       statistic(score.times) / 1.0ms, ratio(score),
                       statistic(score.control_times) / 1.0ms, control, bound);
  }
};

constexpr auto kRows = std::to_array<Row>({
    {Weather::port, "failover", p99, "a train's p99", "with the lanes absent", 1.3},
    {Weather::rails, "failover", p99, "a train's p99", "with the lanes absent", 1.3},
    {Weather::card, "slow-lane", p99, "a train's p99", "with the lane dead", 1.1},
    {Weather::pull, "thrift", mean, "the mean round", "that the link needs", 1.15},
});

}  // namespace

void Scoreboard::add(Weather weather, const Score& score) {
  if (score.times.empty()) return;
  Tally& tally = tallies_.at(protocol::raw(weather));
  ++tally.seeds;
  std::ranges::copy(score.times, std::back_inserter(tally.score.times));
  std::ranges::copy(score.control_times, std::back_inserter(tally.score.control_times));
}

std::vector<std::string> Scoreboard::shortcomings() const {
  std::vector<std::string> found;
  for (const Row& row : kRows) {
    const auto& [seeds, score] = tallies_.at(protocol::raw(row.weather));
    if (seeds < kSeedsForStatistics || row.ratio(score) <= row.bound) continue;
    found.push_back(
        fmt::format("{} in {} {} seeds: {}", row.checker, seeds, row.name(), row.describe(score)));
  }
  return found;
}

void Scoreboard::print() const {
  for (const Row& row : kRows) {
    const auto& [seeds, score] = tallies_.at(protocol::raw(row.weather));
    if (seeds > 0) fmt::print("\nIn {} weather, {}.", row.name(), row.describe(score));
  }
}

}  // namespace stile::sim
