// How many of the cores that a process may use have been idle, whoever else uses them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "os/cores.hpp"
#include "values/time.hpp"

namespace stile::os {

/// For one thread at a time.
class IdleCores {
 public:
  explicit IdleCores(const Cores& cores, const std::filesystem::path& root = "/");

  /// The average since the last call. It is no more than any cgroup has left of its quota.
  /// Nothing the first time, or if the system does not say. Linux counts in hundredths of a second.
  [[nodiscard]] std::optional<float> since_last_look(Instant now);

 private:
  struct Reading {
    Instant at;
    Duration idle;
    std::vector<std::optional<Duration>> used;  // By each of `quotas_`.
  };

  [[nodiscard]] std::optional<Duration> idle_since_boot() const;

  Cores cores_;
  std::string stat_file_;
  std::vector<Quota> quotas_;
  std::optional<Reading> last_;
};

}  // namespace stile::os
