// Where the time of a run went: in its phases, its trains and its hosts.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "bench/fleet/record.hpp"
#include "bench/quantiles.hpp"

namespace stile::bench::fleet {

/// A moment after which the hosts have to catch up: a heal, or a restart's end.
struct Mark {
  std::string name;
  std::int64_t at_ms = 0;
};

struct Timing {
  /// When so many of the hosts had finished it, from its own beginning.
  struct Phase {
    std::string name;
    std::int64_t half_ms = 0;
    std::int64_t most_ms = 0;  ///< Nine in ten.
    std::int64_t all_ms = 0;
    HostId last = 0;
    /// The host that the most of the last tenth were waiting for, and how many of them.
    HostId awaited = 0;
    std::size_t awaited_by = 0;
  };
  /// Those whose times, failed or not, lie between two percentiles.
  struct Trains {
    std::string name;
    Waits sum{};
  };
  struct OfHost {
    HostId host = 0;
    double trains = 0;  ///< That it sent or received.
    double mean_in_ms = 0;
    double mean_out_ms = 0;
    Quantiles round_trip_us{};
    Usage usage{};  ///< Until nine in ten hosts had drained, to the second below.
  };

  std::vector<Phase> phases;
  std::vector<Trains> trains;
  Quantiles round_trip_us;    ///< Of beacons, under the load.
  std::vector<OfHost> hosts;  ///< By the mean time of the trains to them, the slowest first.
  double trains_in_usage = 0;
};

/// Only final records count, and it is empty unless they were made with `--waits`.
[[nodiscard]] Timing time_run(std::span<const Record> records, std::span<const Mark> marks);

[[nodiscard]] std::string as_table(const Timing& timing);
[[nodiscard]] nlohmann::ordered_json as_json(const Timing& timing);

}  // namespace stile::bench::fleet
