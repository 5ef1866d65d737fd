#include "bench/scenario/draws.hpp"

#include <algorithm>
#include <array>
#include <cmath>

namespace stile::bench::scenario {

using namespace replay;
using namespace std::chrono_literals;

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

std::uint64_t Draws::short_train_blocks() {
  const double blocks = std::lognormal_distribution(std::log(2.0), 1.2)(random_);
  return std::clamp<std::uint64_t>(std::llround(blocks), 1, 100);
}

ScheduledFault Draws::fault_during(const Train& victim) {
  struct Kind {
    Action action;
    Time duration;
  };
  constexpr std::array<Kind, 3> kKinds = {
      {{Action::stall, 50ms}, {Action::drop, 500ms}, {Action::kill, 100ms}}};
  constexpr std::uint64_t kFastestBytesPerNanosecond = 20;

  const Kind kind = kKinds[below(kKinds.size())];
  const Time shortest(victim.blocks * victim.block_bytes / kFastestBytesPerNanosecond);
  const Time from = victim.due + time_below(shortest);
  const bool at_sender = below(2) == 0;
  const bool whole_port = below(2) == 0;
  return {.from = from,
          .until = from + kind.duration,
          .action = kind.action,
          .node = at_sender ? victim.src : victim.dst,
          .peer = whole_port ? std::nullopt : std::optional(at_sender ? victim.dst : victim.src),
          .lane = static_cast<unsigned>(below(kLanes - 1))};
}

Draws::Choice Draws::zipf(NodeId nodes, double exponent) {
  std::vector<double> weights;
  for (NodeId rank = 1; rank <= nodes; ++rank) weights.push_back(std::pow(rank, -exponent));
  std::shuffle(weights.begin(), weights.end(), random_);
  return {weights.begin(), weights.end()};
}

}  // namespace stile::bench::scenario
