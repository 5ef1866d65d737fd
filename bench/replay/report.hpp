// What a ledger amounts to: outcomes, wrong answers and percentiles.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "bench/quantiles.hpp"
#include "bench/replay/ledger.hpp"
#include "bench/replay/plan.hpp"
#include "bench/replay/timeline.hpp"

namespace stile::bench::replay {

enum class Outcome : std::uint8_t { ok, failed, skipped, unfinished };

struct TrainReport {
  std::size_t row = 0;
  Outcome outcome = Outcome::ok;
  bool affected = false;
  // From when it was due, and only if it is ok.
  std::optional<std::int64_t> seen_us{};
  std::optional<std::int64_t> confirmed_us{};

  /// What percentiles take.
  [[nodiscard]] double sample_us() const {
    const std::optional<std::int64_t> us = seen_us ? seen_us : confirmed_us;
    return us ? static_cast<double>(*us) : kInfinitelyLate;
  }
};

struct Handoffs {
  std::uint64_t due = 0;
  std::uint64_t done = 0;
  std::uint64_t failed = 0;
  std::uint64_t skipped = 0;
  std::uint64_t unfinished = 0;
};

struct Report {
  Handoffs handoffs;
  Wrong wrong;
  std::vector<TrainReport> trains;
  Quantiles all_us;
  Quantiles affected_us;
  Quantiles bystander_us;
  Quantiles call_us;
  std::uint64_t faults_applied = 0;
  double per_s = 0;
  double cpu_s = 0;
  double peak_rss_mib = 0;  ///< Each node's peak, added up.
  double peak_node_rss_mib = 0;
  Counters counters;
  std::vector<Second> timeline;
  std::vector<std::uint64_t> rdma_bytes;  ///< Received on each fabric lane, if those have RDMA.
  /// One that had next to none of the payload. It is probably broken.
  std::optional<std::size_t> idle_rdma_lane;

  [[nodiscard]] bool passed() const { return wrong.total() == 0 && handoffs.unfinished == 0; }
};

/// How much of the run the ledger shows.
struct View {
  /// False across machines: a receiver's times mean nothing to its sender, so
  /// trains are timed to the sender's last completion.
  bool one_clock = true;
  std::optional<NodeId> only_sender{};
};

[[nodiscard]] Report summarise(const Plan& plan, const Ledger& ledger, const View& view = {});

}  // namespace stile::bench::replay
