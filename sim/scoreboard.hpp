// Weathers that are judged by time alone: what the work took over all their seeds, as a multiple
// of a control. Each stands for a benchmark on real sockets, and has that benchmark's target.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "sim/scenario.hpp"

namespace stile::sim {

struct Score {
  std::vector<Duration> times;
  std::vector<Duration> control_times;
};

class Scoreboard {
 public:
  /// An empty score is ignored.
  void add(Weather weather, const Score& score);

  /// The rows that are over their bounds, if they have enough seeds to tell.
  [[nodiscard]] std::vector<std::string> shortcomings() const;
  void print() const;

 private:
  struct Tally {
    std::uint64_t seeds = 0;
    Score score;
  };

  std::array<Tally, kWeatherNames.size()> tallies_;
};

}  // namespace stile::sim
