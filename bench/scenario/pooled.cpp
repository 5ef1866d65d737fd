#include "bench/scenario/pooled.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>

#include "bench/check_flag.hpp"
#include "bench/node_flags.hpp"
#include "bench/replay/files.hpp"
#include "bench/replay/output.hpp"

namespace stile::bench::scenario {
namespace {

struct PooledScenario {
  const char* name;
  const char* description;
  Size default_size;
  void (*run)(Series&);
};

constexpr PooledScenario kScenarios[] = {
    {"mesh",
     "Any node to any other while lanes flap; then overloaded, beside plain sockets",
     {.nodes = 512, .seconds = 10, .block_bytes = 256 << 10},
     run_mesh},
    {"hot",
     "One node receives from all the others in bursts; then twice what it can take",
     {.nodes = 201, .seconds = 10},
     run_hot},
    {"idle",
     "Every pair is connected, and nothing is due",
     {.nodes = 512, .seconds = 10, .block_bytes = 128 << 10},
     run_idle},
};

void print_figure(std::string_view name, double value) {
  fmt::print("{:<32}{:.{}f}\n", name, value, value < 100 && value != std::floor(value) ? 3 : 0);
}

void add_flags(CLI::App& command, Series& series) {
  Size& size = series.size;
  command.option_defaults()->always_capture_default();
  command.add_option("--seed", series.seed, "The same seed makes the same trace and faults");
  command.add_option("--nodes", size.nodes)->check(CLI::Range(2U, replay::kMaxNodes));
  command.add_option("--seconds", size.seconds)->check(CLI::Range(1, 3600));
  command.add_option("--scale", size.scale, "Multiplies the load; 1 suits 32 cores")
      ->check(CLI::Range(0.0001, 100.0));
  command.add_option("--block-bytes", size.block_bytes, "A multiple of 256")
      ->check(CLI::Range(256, 1 << 26));
  add_node_flags(command, series.settings);
  command.add_option("--threads", series.settings.io_threads, "I/O threads a node; 0 chooses");
  add_check_flag(command, series.check);
  command.add_flag("--sockets", series.only_sockets,
                   "Make every run over plain sockets, without faults");
  command.add_option("--only", series.only, "Leave out the runs with other names")->delimiter(',');
}

void add_scenario(CLI::App& parent, const PooledScenario& chosen) {
  auto series = std::make_shared<Series>();
  auto json_file = std::make_shared<std::string>();
  series->size = chosen.default_size;
  CLI::App& command = *parent.add_subcommand(chosen.name, chosen.description);
  add_flags(command, *series);
  command.add_option("--json", *json_file, "Write the figures here")->type_name("FILE");
  command.callback([&chosen, series, json_file] {
    if (series->size.block_bytes % (pool::kPutsPerBlock * sizeof(std::uint64_t)) != 0) {
      throw std::runtime_error("--block-bytes must be a multiple of 256");
    }
    std::ofstream json_out;
    if (!json_file->empty()) json_out = replay::open_output(*json_file);
    chosen.run(*series);
    if (series->json.empty()) throw std::runtime_error("--only names none of the scenario's runs");
    if (json_out.is_open()) json_out << series->json.dump(2) << std::endl;
    if (!series->passed) throw CLI::RuntimeError(1);
  });
}

}  // namespace

std::optional<pool::Outcome> Series::run(
    std::string_view name, std::string_view description, pool::Job job,
    const std::function<Figures(const pool::Outcome&)>& figures) {
  if (!only.empty() && std::ranges::find(only, name) == only.end()) return std::nullopt;
  fmt::print("== {}: {}\n", name, description);
  std::fflush(stdout);
  job.check = check;
  job.settings = settings;
  if (only_sockets) {
    job.via = pool::Via::sockets;
    job.workload.faults.clear();
  }
  job.data_seed = random_seed();
  const pool::Outcome outcome = pool::run(job);

  Figures all = {{"block_bytes", job.block_bytes},
                 {"loaded_per_s", outcome.loaded_per_s},
                 {"overrun_ms", static_cast<double>(replay::to_us(outcome.overrun)) / 1000},
                 {"cpu_us_per_handoff", cpu_us_per_handoff(outcome)},
                 {"dials", outcome.dials},
                 {"lanes_up", outcome.lanes_up},
                 {"peak_tcp_mib", outcome.peak_tcp_mib}};
  if (figures) all.update(figures(outcome));
  fmt::print("{}", as_table(outcome.report));
  for (const auto& figure : all.items()) print_figure(figure.key(), figure.value().get<double>());
  fmt::print("\n");

  (json[std::string(name)] = as_json(outcome.report)).update(all);
  passed = passed && outcome.passed();
  return outcome;
}

void Series::conclude(const std::string& name, double value) {
  print_figure(name, value);
  fmt::print("\n");
  json["ratios"][name] = value;
}

double cpu_us_per_handoff(const pool::Outcome& outcome) {
  const std::uint64_t done = outcome.report.handoffs.done;
  return done == 0 ? 0 : outcome.report.cpu_s * 1e6 / static_cast<double>(done);
}

void add_pooled_scenarios(CLI::App& parent) {
  for (const PooledScenario& each : kScenarios) add_scenario(parent, each);
}

}  // namespace stile::bench::scenario
