// `stile-bench scenario fleet --ranks`, and `stile-bench judge`.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "bench/fleet/job.hpp"

namespace CLI {
class App;
}

namespace stile::bench::fleet {

struct Flags {
  NodeId ranks = 0;
  std::vector<std::string> hosts;
  HostId host = 0;
  std::uint16_t port = 7000;
  double start_at = 0;
  double restart_at = 0;
  unsigned beacon_ms = 25;
  std::string via = "stile";
  bool waits = false;
  bool hot_receivers = false;
  std::string record_file;
};

/// After all the command's other flags.
void add_flags(CLI::App& command, Flags& flags);

/// Nothing if the command line asks for a replay with rings. Throws if it makes no sense.
[[nodiscard]] std::optional<Job> job_of(const CLI::App& command, const Flags& flags, NodeId nodes);

struct Run {
  std::string name;
  std::function<replay::Workload()> make;
};

/// Makes this host's part of each, prints what came of it, and says whether all passed.
[[nodiscard]] bool run_all(const Job& job, const std::vector<Run>& runs, const Flags& flags,
                           const std::string& json_file, bool timeline);

void add_judge_command(CLI::App& app);

}  // namespace stile::bench::fleet
