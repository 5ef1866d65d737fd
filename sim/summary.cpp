#include "sim/summary.hpp"

#include <nlohmann/json.hpp>

namespace stile::sim {

void Summary::add(std::uint64_t seed, const Outcome& outcome) {
  Totals& totals = weathers_.at(protocol::raw(outcome.weather));
  ++totals.seeds;
  totals.steps += outcome.steps;
  totals.simulated_seconds += std::chrono::duration<double>(outcome.simulated).count();
  totals.counters += outcome.counters;
  for (std::size_t at = 0; at < reached_.size(); ++at) reached_[at] += outcome.reached[at] ? 1 : 0;
  if (!outcome.violation) return;

  Failures& failures = checkers_.at(protocol::raw(outcome.violation->checker));
  ++failures.seeds;
  if (seed < failures.lowest_seed) {
    failures.lowest_seed = seed;
    failures.what = outcome.violation->what;
  }
}

std::uint64_t Summary::failures() const {
  std::uint64_t count = 0;
  for (const Failures& failures : checkers_) count += failures.seeds;
  return count;
}

std::map<std::string_view, std::uint64_t> Summary::rare_branches() const {
  std::map<std::string_view, std::uint64_t> seeds;
  for (std::size_t at = 0; at < rare_branch_names().size(); ++at) {
    seeds[rare_branch_names()[at]] = reached_.at(at);
  }
  return seeds;
}

std::vector<std::string_view> Summary::unreached() const {
  std::vector<std::string_view> names;
  for (const auto& [name, seeds] : rare_branches()) {
    if (seeds == 0) names.push_back(name);
  }
  return names;
}

void Summary::print(double wall_seconds) const {
  fmt::print("{:<52}{:>10}\n", "rare branch", "seeds");
  for (const auto& [name, seeds] : rare_branches()) fmt::print("{:<52}{:>10}\n", name, seeds);

  constexpr std::string_view kRow = "{:<8}{:>10}{:>13}{:>13}{:>12}{:>11}{:>11}\n";
  fmt::print("\n");
  fmt::print(kRow, "weather", "seeds", "steps", "simulated s", "operations", "errors", "reissued");
  for (std::size_t at = 0; at < weathers_.size(); ++at) {
    const auto& [seeds, steps, simulated_seconds, counters] = weathers_[at];
    fmt::print(kRow, kWeatherNames.at(at), seeds, steps, std::llround(simulated_seconds),
               counters.operations, counters.errors, counters.reissued_operations);
  }

  fmt::print("\n{} seeds failed; {:.1f} s\n", failures(), wall_seconds);
  for (std::size_t at = 0; at < checkers_.size(); ++at) {
    const auto& [seeds, lowest_seed, what] = checkers_[at];
    if (seeds == 0) continue;
    fmt::print("FAILED {} in {} seeds: {}\n  replay: stile-sim --seeds 1 --first {} --trace\n",
               kCheckerNames.at(at), seeds, what, lowest_seed);
  }
}

std::string Summary::to_json(double wall_seconds) const {
  nlohmann::ordered_json json;
  std::uint64_t all_seeds = 0;
  for (const Totals& totals : weathers_) all_seeds += totals.seeds;
  json["seeds"] = all_seeds;
  json["failed_seeds"] = failures();
  json["wall_seconds"] = wall_seconds;
  json["failures"] = nlohmann::ordered_json::array();
  for (std::size_t at = 0; at < checkers_.size(); ++at) {
    const auto& [seeds, lowest_seed, what] = checkers_[at];
    if (seeds == 0) continue;
    json["failures"].push_back({{"checker", kCheckerNames.at(at)},
                                {"seeds", seeds},
                                {"seed", lowest_seed},
                                {"what", what}});
  }
  for (std::size_t at = 0; at < weathers_.size(); ++at) {
    const auto& [seeds, steps, simulated_seconds, counters] = weathers_[at];
    json["weathers"][std::string(kWeatherNames.at(at))] = {
        {"seeds", seeds},
        {"steps", steps},
        {"simulated_seconds", simulated_seconds},
        {"operations", counters.operations},
        {"errors", counters.errors},
        {"reissued_operations", counters.reissued_operations}};
  }
  for (const auto& [name, seeds] : rare_branches())
    json["rare_branches"][std::string(name)] = seeds;
  return json.dump(2);
}

}  // namespace stile::sim
