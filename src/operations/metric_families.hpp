// A snapshot, as Prometheus sees it. Peers are summed away, so the number of series
// depends only on the number of lanes.
#pragma once

#include <prometheus/metric_family.h>

#include <vector>

#include "stile/snapshot.hpp"

namespace stile::operations {

/// A Snapshot cannot take the other two as members without a new ABI.
[[nodiscard]] std::vector<prometheus::MetricFamily> metric_families(
    const Snapshot& snapshot, std::uint64_t fallback_bytes = 0,
    const WaitHistogram& transfer_times = {});

}  // namespace stile::operations
