#include "bench/scenario/draws.hpp"

#include <algorithm>
#include <cmath>

namespace stile::bench::scenario {

using replay::NodeId;
using replay::Time;

Draws::Draws(std::uint64_t seed, NodeId nodes)
    : random_(seed), senders_(zipf(nodes, 1.0)), receivers_(zipf(nodes, 0.7)) {}

std::uint64_t Draws::below(std::uint64_t count) {
  return std::uniform_int_distribution<std::uint64_t>(0, count - 1)(random_);
}

Time Draws::time_below(Time limit) {
  return std::chrono::microseconds(below(std::max<std::int64_t>(replay::to_us(limit), 1)));
}

std::pair<NodeId, NodeId> Draws::pair() {
  const NodeId src = senders_(random_);
  for (;;) {
    if (const NodeId dst = receivers_(random_); dst != src) return {src, dst};
  }
}

std::uint64_t Draws::train_blocks() {
  const double blocks = std::lognormal_distribution(std::log(200.0), 0.8)(random_);
  return std::clamp<std::uint64_t>(std::llround(blocks), 1, 4000);
}

Draws::Choice Draws::zipf(NodeId nodes, double exponent) {
  std::vector<double> weights;
  for (NodeId rank = 1; rank <= nodes; ++rank) weights.push_back(std::pow(rank, -exponent));
  std::shuffle(weights.begin(), weights.end(), random_);
  return {weights.begin(), weights.end()};
}

}  // namespace stile::bench::scenario
