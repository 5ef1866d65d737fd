// The life of one node's process. One thread fills, issues and checks.
#pragma once

#include "bench/fleet/ledger.hpp"
#include "bench/replay/placement.hpp"

namespace stile::bench::fleet {

struct Rank {
  const Job& job;
  const replay::Placement& placement;
  const Ledger& ledger;
  NodeId node;
  bool is_successor = false;

  [[nodiscard]] RankEntry& entry() const { return ledger.ranks[node % job.ranks]; }

  /// A region's key is random, so no two runs have the same data.
  [[nodiscard]] static std::uint64_t seed_of(const RegionHandle& region, std::uint64_t row,
                                             std::uint64_t block) {
    return derive_seed(derive_seed(static_cast<std::uint64_t>(region.key), row), block);
  }

  /// Follows the ledger's signals, and ends the process when they say so.
  [[noreturn]] void run() const;

 private:
  [[noreturn]] void live() const;
};

}  // namespace stile::bench::fleet
