// What one host has to say about a run: totals, and a line for each train that went wrong.
#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <map>
#include <vector>

#include "bench/fleet/ledger.hpp"
#include "bench/fleet/usage.hpp"
#include "bench/replay/report.hpp"

namespace stile::bench::fleet {

// Times are in milliseconds from the start, by the clock of the host that recorded them.
inline constexpr std::int64_t kNeverMs = std::numeric_limits<std::int32_t>::max();

/// A train that failed, or had no outcome.
struct Failure {
  std::uint64_t row = 0;
  NodeId src = 0;
  NodeId dst = 0;
  std::uint64_t done = 0;  ///< Its handoffs that succeeded.
  std::int64_t waiting_since_ms = 0;
  std::int64_t at_ms = 0;
  Errc error = Errc::ok;         ///< `ok`: it had no outcome.
  bool is_for_the_dead = false;  ///< It had the handle of a process that a restart killed.
};

/// A train whose counter stopped short.
struct Shortfall {
  std::uint64_t row = 0;
  NodeId src = 0;
  std::uint64_t announced = 0;
};

/// From one beacon of another host to the next, where that took long.
struct Silence {
  HostId host = 0;
  std::int64_t from_ms = 0;
  std::int64_t until_ms = kNeverMs;
  std::uint64_t lost = 0;  ///< Beacons. With none, they were only late.
};

/// How many trains took so many microseconds, rounded up by 3% at most. kNeverUs: failed ones.
using Latencies = std::map<std::int64_t, std::uint64_t>;
inline constexpr std::int64_t kNeverUs = -1;

void count_in(Latencies& latencies, Time time);
[[nodiscard]] Quantiles quantiles_of(const Latencies& latencies);

/// Sums over some trains. The four times divide each one's, from when it was due to its outcome.
struct Waits {
  double trains = 0;
  double cold = 0;     ///< They were issued with no connection to their peer.
  double faulted = 0;  ///< They met an injected fault of a port.
  double failed = 0;
  double harness_ms = 0;
  double held_ms = 0;
  double connect_ms = 0;  ///< Dials and handshakes.
  double transfer_ms = 0;

  [[nodiscard]] double total_ms() const { return harness_ms + held_ms + connect_ms + transfer_ms; }
  Waits& operator+=(const Waits& other);
};
using WaitsByTime = std::map<Latencies::key_type, Waits>;

/// The trains from one host to another.
struct Traffic {
  double trains = 0;
  double total_ms = 0;

  [[nodiscard]] double mean_ms() const { return trains > 0 ? total_ms / trains : 0; }
  Traffic& operator+=(const Traffic& other);
};

/// The last to end of the trains that fell due in one span of kStragglerMs, and where it went.
struct Straggler {
  std::int64_t ended_ms = 0;
  HostId host = 0;
};
inline constexpr std::int64_t kStragglerMs = 100;

struct Second {
  std::uint64_t due = 0;  ///< Handoffs. The next two go by when their train ended.
  std::uint64_t done = 0;
  std::uint64_t failed = 0;
  Latencies train_us{};  ///< Of the trains that fell due in it.
};

struct Record {
  std::uint64_t digest = 0;
  HostId host = 0;
  HostId hosts = 1;
  NodeId ranks = 1;
  std::int64_t start_unix_ms = 0;
  std::int64_t ready_ms = 0;  ///< Above zero, it missed the start.
  std::int64_t written_ms = 0;
  std::int64_t restart_ms = kNeverMs;
  /// Otherwise the run was going on: there are no shortfalls, counters or trains without outcome.
  bool is_final = false;

  replay::Handoffs handoffs{};
  replay::Wrong wrong{};
  Counters counters{};
  std::uint64_t faults_applied = 0;
  double cpu_s = 0;  ///< Of its ranks, from the start until its last train in or out had ended.
  /// In the same time: their switches and page_faults, and network_usage() without the beacons.
  Usage counts{};
  double peak_rss_mib = 0;
  double peak_node_rss_mib = 0;
  std::int64_t last_outcome_ms = 0;
  Latencies affected_us{};  ///< By the injected faults of ports.
  Latencies bystander_us{};
  std::vector<Second> seconds{};
  std::vector<int> busy_percent{};  ///< Of the cores that it may use, whoever used them, by second.

  std::vector<Failure> failures{};
  std::vector<Shortfall> shortfalls{};
  std::vector<Silence> silences{};
  std::uint64_t left_out = 0;  ///< Failures and shortfalls, to keep the record small.
  /// By host: when the latest train was issued of which a handoff to there succeeded.
  std::vector<std::int64_t> last_served_ms{};

  // Where the time went, in a final record of a job that notes waits.
  std::int64_t began_ms = 0;  ///< When it set about starting its ranks.
  std::int64_t last_due_ms = 0;
  std::int64_t last_issue_ms = 0;
  WaitsByTime waits{};
  std::vector<Traffic> traffic{};  ///< By the receivers' host.
  std::vector<Straggler> stragglers{};
  std::vector<Usage> usage{};  ///< At the start, and after each second.
  Latencies round_trip_us{};   ///< Of its beacons, while there was load.

  /// All that the ledger shows. The ranks may still be running, unless `is_final`.
  [[nodiscard]] static Record of(const Job& job, const Ledger& ledger, bool is_final);
  /// Cuts the lists, so that all hosts' records together stay under some 40 MiB.
  void abridge();

  /// Replaces the file in one step.
  void save(const std::filesystem::path& file) const;
  [[nodiscard]] static Record load(const std::filesystem::path& file);
};

}  // namespace stile::bench::fleet
