// What a seed decides before its run begins. Each seed turns most hazards off and a
// few up, since a run with everything at once fails its endpoints before it gets far.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/tuning.hpp"
#include "sim/random.hpp"
#include "stile/region.hpp"

namespace stile::sim {

using namespace std::chrono_literals;

inline constexpr Duration kLongestShortDelay = 200us;

enum class Weather : std::uint8_t {
  calm,    ///< Threads are delayed by microseconds, and nothing else goes wrong.
  slow,    ///< Threads and processes also stop for long. The network is sound.
  stormy,  ///< Anything.
};

inline constexpr auto kWeatherNames = std::to_array<std::string_view>({"calm", "slow", "stormy"});

enum class Fault : std::uint8_t {
  outage,      ///< Some lanes lose everything, one way or both, for a while.
  blackout,    ///< The same for seconds, and the last lane is spared.
  narrowing,   ///< Some lanes pass small packets only.
  pause,       ///< Either process is stopped for a while.
  freeze,      ///< One origin is stopped until all the others have finished.
  crash,       ///< The target dies, and is replaced.
  forget,      ///< The target forgets a session, as soon as it has no connection.
  revoke,      ///< A key is revoked, and its memory registered under another.
  cancel,      ///< Origin::cancel().
  reset,       ///< Origin::reset().
  disconnect,  ///< Origin::disconnect(), or Target::disconnect().
  trim,        ///< Every task runs for no reason, and frees its buffers.
};

/// A field named `_odds` is the N of "one time in N", and zero for never.
struct Scenario {
  Weather weather{};
  protocol::Tuning tuning;
  bool credits = false;  ///< The target keeps changing its mind about how much may be in flight.
  std::size_t budget_bytes = 0;  ///< The target's, for staging.
  /// No limit at the target is small enough to make a sound lane look stuck.
  bool roomy = false;

  // Topology.
  std::size_t origins = 0;
  std::vector<bool> fallbacks;
  std::vector<Duration> latencies;  ///< One way, for each lane.
  /// The one lane that origins know of at first. Handshakes tell them the rest.
  std::optional<std::size_t> given_lane;
  std::size_t socket_bytes = 0;
  std::vector<Rights> regions;  ///< The first allows everything.
  std::size_t region_bytes = 0;

  // What each application issues.
  std::size_t requests = 0;
  std::size_t longest_burst = 0;
  std::size_t longest_transfer_bytes = 0;
  std::size_t buffer_bytes = 0;
  Duration longest_think{};
  unsigned handoff_odds = 0;
  unsigned get_odds = 0;
  unsigned atomic_odds = 0;
  unsigned fence_odds = 0;
  unsigned release_odds = 0;
  unsigned tag_odds = 0;
  unsigned mistake_odds = 0;

  // Threads, at each point where one can lose its core.
  unsigned short_delay_odds = 0;
  unsigned long_delay_odds = 0;
  Duration longest_delay{};

  // Faults.
  unsigned trap_odds = 0;             ///< For each direction of each connection.
  unsigned ambush_odds = 0;           ///< For each read: a stall begins or ends just then.
  unsigned origin_shortage_odds = 0;  ///< For each allocation: it fails.
  unsigned target_shortage_odds = 0;
  std::vector<Fault> faults;
  std::size_t strikes = 0;
  unsigned strike_odds = 0;  ///< For each step.
  Duration longest_fault{};
  /// When one lane of the target's goes dark towards every origin, or zero.
  Duration port_fails_after{};

  [[nodiscard]] static Scenario draw(Random& random);
  /// One node and all its peers, with the real tuning, and no fault but that of a port.
  [[nodiscard]] static Scenario port_failure(std::size_t nodes, Random& random);
  [[nodiscard]] std::size_t lanes() const { return fallbacks.size(); }
  [[nodiscard]] bool has_slow_threads() const {
    return weather != Weather::calm ||
           (short_delay_odds != 0 && tuning.reissue_after < 2 * kLongestShortDelay);
  }
  /// On the slowest lane, generously.
  [[nodiscard]] Duration round_trips(std::size_t count) const;
  /// Nothing in a bundle is applied until its table has arrived, a socket's worth at a time.
  [[nodiscard]] Duration time_to_send_a_table() const;
  [[nodiscard]] std::string to_string() const;
};

}  // namespace stile::sim
