// What was done to the hosts during a run, and when their beacons say that it really happened.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "bench/fleet/record.hpp"

namespace stile::bench::fleet {

struct Interval {
  std::int64_t from_ms = 0;
  std::int64_t until_ms = kNeverMs;

  /// Negative if they are that far apart.
  [[nodiscard]] std::int64_t overlap_ms(const Interval& other) const {
    return std::min(until_ms, other.until_ms) - std::max(from_ms, other.from_ms);
  }
};

/// Some hosts were cut off from all the others. If that never ended, they were lost.
struct Outage {
  std::string name;
  std::set<HostId> side;
  Interval stated;  ///< Roughly.

  /// "0-3,7@20:23" or, for a loss, "7@20". Times are seconds from the start, or since 1970.
  [[nodiscard]] static Outage parse(std::string_view text, bool is_loss, const Record& any);

  [[nodiscard]] bool is_loss() const { return stated.until_ms == kNeverMs; }
  [[nodiscard]] bool separates(HostId a, HostId b) const {
    return side.contains(a) != side.contains(b) || (is_loss() && side.contains(a) && a != b);
  }
};

/// By pair of hosts, the lower first. A pair that heard each other throughout has no entry.
using Gaps = std::map<std::pair<HostId, HostId>, Interval>;

/// For each pair that the outage separated: from when the first of the two stopped hearing the
/// other, until both did again. Each way, it takes the one silence that fits the stated times best.
[[nodiscard]] Gaps measure(const Outage& outage, std::span<const Record> records);

}  // namespace stile::bench::fleet
