// What many seeds add up to, for people and for programs.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "sim/simulation.hpp"

namespace stile::sim {

class Summary {
 public:
  void add(std::uint64_t seed, const Outcome& outcome);

  [[nodiscard]] std::uint64_t seeds() const;
  [[nodiscard]] std::uint64_t failures() const;
  /// What is wrong with the seeds as a whole, if there are enough of them to tell.
  [[nodiscard]] std::vector<std::string> shortcomings() const;

  void print(double wall_seconds, std::string_view replay_flags) const;
  [[nodiscard]] std::string to_json(double wall_seconds) const;

 private:
  struct Totals {
    std::uint64_t seeds = 0;
    std::uint64_t steps = 0;
    double simulated_seconds = 0;
    Counters counters;
    std::vector<Duration> train_times;
  };

  struct Failures {
    std::uint64_t seeds = 0;
    std::uint64_t lowest_seed = UINT64_MAX;
    std::string what;

    void add(std::uint64_t seed, const std::string& description);
  };

  [[nodiscard]] std::map<std::string_view, std::uint64_t> rare_branches() const;
  [[nodiscard]] const Totals& totals(Weather weather) const {
    return weathers_.at(protocol::raw(weather));
  }
  void judge_links(std::vector<std::string>& found) const;
  void print_links() const;

  std::array<Totals, kWeatherNames.size()> weathers_;
  std::array<Failures, kCheckerNames.size()> checkers_;
  Scoreboard scoreboard_;
  std::uint64_t slow_but_sound_ = 0;
  Failures retransmitted_needlessly_;
  // Summed over the runs with uneven lanes.
  Duration time_with_lane_poor_{};
  Duration time_with_lane_dead_{};
  std::array<std::uint64_t, kMaxRareBranches> reached_{};
};

}  // namespace stile::sim
