// A run second by second, for seeing an overload come and go.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "bench/quantiles.hpp"
#include "bench/replay/ledger.hpp"

namespace stile::bench::replay {

struct TrainReport;

/// A block counts as delivered when its sender learns so.
struct Second {
  std::uint64_t due_bytes = 0;
  std::uint64_t delivered_bytes = 0;
  std::uint64_t backlog_bytes = 0;  ///< Due by its end, and without an outcome.
  /// The least that a sender delivered, of those that had blocks waiting all through it.
  std::optional<std::uint64_t> least_served_bytes{};
  Quantiles train_us{};  ///< Of the trains that fell due in it.
};

/// Of those trains and their senders, to the last outcome or for kTimelineSeconds.
[[nodiscard]] std::vector<Second> timeline_of(const Plan& plan, const Ledger& ledger,
                                              std::span<const TrainReport> trains);

}  // namespace stile::bench::replay
