// What the hosts' records amount to, given what was done to the hosts.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "bench/fleet/outages.hpp"
#include "bench/fleet/timing.hpp"

namespace stile::bench::fleet {

/// For clocks that differ, and a lane that comes back less than a handshake before the deadline.
inline constexpr std::int64_t kDefaultSlackMs = 100;

struct Verdict {
  struct OfOutage {
    std::string name;
    // Over the pairs of hosts whose beacons show it.
    Quantiles from_ms{};
    Quantiles length_ms{};
    std::uint64_t failed_trains = 0;
  };
  struct OfSecond {
    std::uint64_t due = 0;
    std::uint64_t done = 0;
    std::uint64_t failed = 0;
    Quantiles train_us{};
    Quantiles busy_percent{};  ///< Over hosts.
  };

  replay::Report report;  ///< A lost host's trains that had no outcome are `skipped`.
  /// The final records' counts, cpu_ms and control_frames, for each of their trains.
  Usage per_train;
  std::int64_t start_unix_ms = 0;
  std::int64_t latest_ready_ms = -kNeverMs;
  std::vector<OfSecond> seconds;
  std::vector<OfOutage> outages;
  Timing timing;
  Quantiles other_silences_ms;  ///< Those that ended, and belong to no outage.
  Quantiles failed_after_ms;    ///< For how long failed trains' endpoints had waited.
  /// The same of those for processes that a restart killed, from then at the earliest.
  Quantiles dead_failed_after_ms;
  /// Of the unexplained, those that waited through one of the other silences. It is no excuse: the
  /// nodes' own traffic may have caused it.
  std::uint64_t unexplained_in_silences = 0;

  // Each of these fails the run.
  std::vector<Failure> unexplained;        ///< The peer had not been out of reach for two seconds.
  std::vector<HostId> missing;             ///< With no final record, and not said to be lost.
  std::uint64_t served_by_lost_hosts = 0;  ///< Hosts that had a success from one, after its loss.
  std::uint64_t left_out = 0;              ///< Lines that the records had no room for.

  [[nodiscard]] bool passed() const;
};

/// Throws unless the records are of one run, and each of another host.
[[nodiscard]] Verdict judge(std::span<const Record> records, std::span<const Outage> outages = {},
                            std::int64_t slack_ms = kDefaultSlackMs);

[[nodiscard]] std::string as_table(const Verdict& verdict, bool with_timeline);
[[nodiscard]] nlohmann::ordered_json as_json(const Verdict& verdict);

}  // namespace stile::bench::fleet
