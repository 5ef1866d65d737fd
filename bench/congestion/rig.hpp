// A fleet on two machines, whose ranks share a link that is too small, or the cores.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "bench/fleet/job.hpp"

namespace stile::bench::congestion {

using fleet::Habit;
using replay::NodeId;
using replay::Time;
using replay::Train;

[[nodiscard]] inline double to_seconds(Time time) {
  return std::chrono::duration<double>(time).count();
}
[[nodiscard]] inline Time from_seconds(double seconds) {
  return std::chrono::duration_cast<Time>(std::chrono::duration<double>(seconds));
}

struct Rig {
  Link link;                       ///< Each machine's. With no limit, the cores are the limit.
  std::vector<unsigned> machines;  ///< By node: 0 or 1.
  std::vector<Habit> habits;       ///< By node.
  Config settings;
  std::optional<fleet::Restart> restart{};
  bool has_rails = false;  ///< Each lane has such a link to itself.
};

/// The machines cannot reach each other meanwhile.
struct Split {
  Time from{};
  Time until{};
};

/// What became of a train.
struct Fate {
  Train train;
  std::uint64_t done = 0;  ///< Blocks.
  bool failed = false;
  Time issued{};
  Time ended = replay::kNever;   ///< When its sender learnt that. Never, if it had no outcome.
  bool is_for_the_dead = false;  ///< It had the handle of a process that the restart killed.
  bool is_lost = false;          ///< Its sender was killed first.

  [[nodiscard]] bool succeeded() const { return done == train.blocks; }
  /// Infinite unless it succeeded.
  [[nodiscard]] double took_ms() const;
};

struct Outcome {
  std::vector<Fate> fates;  ///< In the order in which they were due.
  Split split;              ///< As it really was.
  Network::Meters used;
  std::uint64_t wrong = 0;
  double cpu_s = 0;

  [[nodiscard]] std::uint64_t count(const std::function<bool(const Fate&)>& test) const;
  /// Trains that succeeded in that time, a second.
  [[nodiscard]] double goodput(Time from, Time until) const;
};

/// Forks, so call it before starting any thread. What has no outcome by `until` is left so.
[[nodiscard]] Outcome play(const Rig& rig, std::vector<Train> trains, Time until,
                           std::optional<Split> split = {});

}  // namespace stile::bench::congestion
