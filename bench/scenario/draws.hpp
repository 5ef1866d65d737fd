// The random choices that make traffic uneven. The same seed gives the same ones.
#pragma once

#include <cstdint>
#include <random>
#include <utility>
#include <vector>

#include "bench/replay/workload.hpp"

namespace stile::bench::scenario {

class Draws {
 public:
  /// At least two nodes.
  Draws(std::uint64_t seed, replay::NodeId nodes);

  /// From 0 to just under `count`.
  [[nodiscard]] std::uint64_t below(std::uint64_t count);
  /// In whole microseconds, as files hold them.
  [[nodiscard]] replay::Time time_below(replay::Time limit);

  /// A sender and another node, each by Zipf. The busiest senders are not the
  /// busiest receivers, and sending is the more concentrated.
  [[nodiscard]] std::pair<replay::NodeId, replay::NodeId> pair();

  /// Log-normal: the median is 200, and one train in a hundred has over 1,250.
  [[nodiscard]] std::uint64_t train_blocks();
  static constexpr double kMeanTrainBlocks = 275;
  /// Log-normal too: the median is 2, the mean 4, and one in a hundred has over 30.
  [[nodiscard]] std::uint64_t short_train_blocks();

  /// Most pairs are idle most of the time, so a fault drawn blindly would seldom
  /// meet a train. This one begins while `victim` is under way, however fast it goes.
  [[nodiscard]] replay::ScheduledFault fault_during(const replay::Train& victim);

 private:
  using Choice = std::discrete_distribution<replay::NodeId>;
  [[nodiscard]] Choice zipf(replay::NodeId nodes, double exponent);

  std::mt19937_64 random_;
  Choice senders_;
  Choice receivers_;
};

}  // namespace stile::bench::scenario
