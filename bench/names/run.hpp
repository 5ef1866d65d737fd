// All names are claimed at once, and held for a while. Then the processes that have half of them
// are killed and replaced. Meanwhile a visitor keeps connecting to the others by name.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>

#include "bench/quantiles.hpp"
#include "stile/config.hpp"
#include "stile/registry.hpp"

namespace stile::bench::names {

struct Job {
  RegistryConfig etcd;
  pid_t etcd_pid = 0;  ///< If it is on this machine.
  Config settings;
  unsigned names = 4096;
  /// They share a node. Each has its own connection to etcd, which cannot tell the difference.
  unsigned per_process = 32;
  std::chrono::duration<double> hold{10};
};

struct Outcome {
  Quantiles claimed_ms;
  Quantiles back_ms;  ///< From the kill.
  Quantiles connect_ms;
  double etcd_cores = 0;              ///< While the names were held.
  std::uint64_t failed_claims = 0;    ///< Each was made again.
  std::uint64_t failed_renewals = 0;  ///< Runs of them.
  std::uint64_t wrong = 0;            ///< Names that led to another process, or at the end to none.

  [[nodiscard]] bool passed() const { return wrong == 0 && back_ms.max != kInfinitelyLate; }
};

/// Forks, so call it before starting any thread.
[[nodiscard]] Outcome run(const Job& job);

}  // namespace stile::bench::names
