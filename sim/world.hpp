// What everything in one run shares: its chance, its time and its verdict.
#pragma once

#include <fmt/format.h>

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/wire.hpp"
#include "sim/clock.hpp"
#include "sim/random.hpp"
#include "sim/scenario.hpp"

namespace stile::sim {

enum class Side : std::uint8_t { origin, target };

/// The first nine are the promises of docs/promises.md, in order.
enum class Checker : std::uint8_t {
  order,
  completion,
  exactly_once,
  late_write,
  isolation,
  deadline,
  death,
  error_sticks,
  doubt_ends,
  integrity,   ///< Memory changes only as an allowed operation says, and an atomic rings.
  spurious,    ///< Every error has its cause.
  liveness,    ///< All drains once faults stop, and then falls silent.
  failover,    ///< Work does not wait for silent lanes while another is sound.
  thrift,      ///< Without faults, nothing waits for a timer or is sent twice.
  slow_lane,   ///< A poor lane is not much worse than a dead one.
  starvation,  ///< No endpoint waits long for its share of a crowded link.
};

inline constexpr auto kCheckerNames = std::to_array<std::string_view>(
    {"order", "completion", "exactly-once", "late-write", "isolation", "deadline", "death",
     "error-sticks", "doubt-ends", "integrity", "spurious", "liveness", "failover", "thrift",
     "slow-lane", "starvation"});

struct Violation {
  Checker checker{};
  std::string what;
};

/// A time for which some lanes could not be expected to work.
struct Impairment {
  static constexpr unsigned kAllLanes = ~0U;

  unsigned lanes = kAllLanes;  ///< A bit for each.
  Instant from;
  Instant until;
};

struct World {
  World(Scenario its_scenario, const Random& chance, bool trace_wanted)
      : random(chance), scenario(std::move(its_scenario)), tracing(trace_wanted) {}

  [[nodiscard]] Instant now() const { return clock.now(); }

  void impair(Duration span, unsigned lanes = Impairment::kAllLanes) {
    impairments.push_back({lanes, now(), now() + span});
  }

  /// Tells an origin or a target of its node's threads. They are full while it has any to spare.
  template <typename End>
  void describe_threads(End& end) {
    const std::int8_t spare = spare_threads();
    end.set_spare_threads(spare);
    end.set_thread_load(spare > 0 ? protocol::wire::kFullLoad : 0);
  }
  /// Now and then, others want a node's cores.
  [[nodiscard]] std::int8_t spare_threads() {
    if (!random.one_in(scenario.crowding_odds)) return scenario.spare_threads;
    return static_cast<std::int8_t>(random.pick({-1, 0, 1}));
  }

  template <typename... Args>
  void trace(fmt::format_string<const Args&...> format, const Args&... args) const {
    if (tracing) [[unlikely]]
      print(fmt::vformat(format, fmt::make_format_args(args...)));
  }

  /// The run stops after the step in which one of these does not hold.
  template <typename... Args>
  bool require(bool holds, Checker checker, fmt::format_string<const Args&...> format,
               const Args&... args) {
    if (holds || violation) [[likely]]
      return holds;
    violation = {checker, fmt::vformat(format, fmt::make_format_args(args...))};
    trace("VIOLATION: {}", violation->what);
    return false;
  }

  Random random;
  const Scenario scenario;
  Clock clock;
  bool faults_allowed = scenario.has_faults();
  std::vector<Impairment> impairments;
  Instant narrow_until{};  ///< When the last lane that passes only small packets is mended.
  Instant deaf_since{};    ///< The last time for which the target heard nothing, in deaf weather.
  Instant deaf_until{};
  Instant progress_at{};     ///< When an operation last touched memory or completed.
  Instant expiring_until{};  ///< A reset has had reason to wait for old writes until then.
  Instant withheld_until{};  ///< A target has had no room for notifications until then.
  unsigned device_work = 0;  ///< Buffers that are out, news of one that is back, and busy movers.
  std::optional<Violation> violation;
  const bool tracing;

 private:
  void print(std::string_view line) const {
    const std::chrono::duration<double, std::milli> elapsed = now() - Clock::kStart;
    fmt::print("{:10.3f} ms  {}\n", elapsed.count(), line);
  }
};

}  // namespace stile::sim
