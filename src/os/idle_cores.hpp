// Which of the cores that a process may use have been idle, whoever else uses them.
#pragma once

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
  /// Linux counts idle time in these.
  static constexpr std::chrono::milliseconds kTick{10};

  struct Look {
    Cores idle;  ///< Those that had next to nothing to do.
    /// All the idle time, in cores. It is no more than any cgroup has left of its quota.
    float spare = 0;
  };

  explicit IdleCores(const Cores& cores, const std::filesystem::path& root = "/");

  /// Nothing the first time, or if the system does not say.
  [[nodiscard]] std::optional<Look> since_last_look(Instant now);

 private:
  struct Reading {
    Instant at;
    std::vector<Duration> idle;                 // By core.
    std::vector<std::optional<Duration>> used;  // By each of `quotas_`.
  };

  [[nodiscard]] std::optional<Reading> read(Instant now) const;

  Cores cores_;
  std::string stat_file_;
  std::vector<Quota> quotas_;
  std::optional<Reading> last_;
};

}  // namespace stile::os
