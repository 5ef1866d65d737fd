// The scenarios that are too large for rings: `mesh`, `hot` and `idle`. Each is a
// series of pool::Jobs, and a later one may depend on what an earlier one measured.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "bench/pool/run.hpp"
#include "bench/scenario/scenario.hpp"

namespace CLI {
class App;
}

namespace stile::bench::scenario {

class Series {
 public:
  using Figures = nlohmann::ordered_json;

  /// Runs the job and prints what came of it, unless the user has left it out.
  /// `figures` gives those that the scenario's own targets speak of.
  std::optional<pool::Outcome> run(
      std::string_view name, std::string_view description, pool::Job job,
      const std::function<Figures(const pool::Outcome&)>& figures = {});
  /// Records a figure that compares two jobs.
  void conclude(const std::string& name, double value);

  std::uint64_t seed = 1;
  Size size;
  Check check = Check::full;
  bool only_sockets = false;
  Config settings;
  std::vector<std::string> only;

  nlohmann::ordered_json json = nlohmann::ordered_json::object();
  bool passed = true;
};

void run_mesh(Series& series);
void run_hot(Series& series);
void run_idle(Series& series);

void add_pooled_scenarios(CLI::App& parent);

[[nodiscard]] double cpu_us_per_handoff(const pool::Outcome& outcome);

}  // namespace stile::bench::scenario
