#include "bench/scenario/command.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>
#include <nlohmann/json.hpp>

#include "bench/congestion/command.hpp"
#include "bench/fleet/command.hpp"
#include "bench/node_flags.hpp"
#include "bench/replay/command.hpp"
#include "bench/replay/files.hpp"
#include "bench/replay/output.hpp"
#include "bench/scenario/demo.hpp"
#include "bench/scenario/pooled.hpp"
#include "bench/scenario/scenario.hpp"
#include "bench/star/command.hpp"

namespace stile::bench {
namespace {

using namespace replay;
using namespace scenario;

struct Arguments {
  std::uint64_t seed = 1;
  Size size;
  double load = 0;
  bool timeline = false;
  Options options;
  Config settings;
  std::string json_file;
  std::string directory;
  Machines machines;
  std::string variant = "run";
  std::vector<std::string> only;
  fleet::Flags fleet;
};

void write_workloads(const std::vector<Variant>& variants, const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  for (const Variant& variant : variants) {
    std::ofstream trace = open_output(directory / fmt::format("{}-trace.csv", variant.name));
    write_trace(trace, variant.workload.trains);
    std::ofstream faults = open_output(directory / fmt::format("{}-faults.csv", variant.name));
    write_faults(faults, variant.workload.faults);
  }
}

void run_one_node(const std::vector<Variant>& variants, const Arguments& arguments) {
  const auto variant = std::ranges::find(variants, arguments.variant, &Variant::name);
  if (variant == variants.end()) {
    throw std::runtime_error(fmt::format("this scenario has no variant \"{}\"", arguments.variant));
  }
  replay_one_node(Plan(variant->workload, arguments.options), arguments.machines,
                  arguments.settings, arguments.json_file);
}

// The scale at which the scenario offers that share of what the links carry.
double scale_for_load(const Scenario& chosen, const Arguments& arguments) {
  const double node_bits =
      chosen.handoffs_per_node_second * 8 * static_cast<double>(arguments.size.block_bytes);
  return arguments.load * arguments.machines.node_mbit() * 1e6 / node_bits;
}

void run_scenario(const Scenario& chosen, const Arguments& arguments) {
  const Machines& machines = arguments.machines;
  Size size = arguments.size;
  if (arguments.load > 0) size.scale = scale_for_load(chosen, arguments);
  std::vector<Variant> variants = chosen.generate(arguments.seed, size);
  std::erase_if(variants, [&only = arguments.only](const Variant& variant) {
    return !only.empty() && std::ranges::find(only, variant.name) == only.end();
  });
  if (variants.empty()) throw std::runtime_error("--only names none of the scenario's runs");
  if (!arguments.directory.empty()) return write_workloads(variants, arguments.directory);
  if (machines.are_many()) return run_one_node(variants, arguments);

  std::ofstream json_out;
  if (!arguments.json_file.empty()) json_out = open_output(arguments.json_file);
  std::vector<std::pair<std::string, Report>> reports;
  const auto run = [&](std::string_view name, std::string_view description, auto replay) {
    fmt::print("== {}: {}\n", name, description);
    std::fflush(stdout);
    const Report& report = reports.emplace_back(name, replay()).second;
    fmt::print("{}{}\n", as_table(report), arguments.timeline ? timeline_table(report) : "");
  };
  for (const Variant& variant : variants) {
    run(variant.name, variant.description, [&] {
      return replay_here(variant.workload, arguments.options, machines, arguments.settings);
    });
  }
  if (machines.beside_sockets) {
    run("sockets", "the same trains over plain sockets, without faults", [&] {
      return replay_over_sockets(variants.front().workload, arguments.options, machines);
    });
  }
  if (reports.size() > 1) fmt::print("{}", side_by_side(reports));

  nlohmann::ordered_json json;
  bool passed = true;
  for (const auto& [name, report] : reports) {
    json[name] = as_json(report);
    passed = passed && report.passed();
  }
  if (json_out.is_open()) json_out << json.dump(2) << std::endl;
  if (!passed) throw CLI::RuntimeError(1);
}

void run_ranks(fleet::Job job, const Arguments& arguments) {
  job.options = arguments.options;
  job.settings = arguments.settings;
  Size size = arguments.size;
  size.nodes = job.nodes();
  size.hot_receivers = arguments.fleet.hot_receivers;
  std::vector<fleet::Run> runs;
  std::vector<std::string> names = arguments.only;
  if (names.empty() && !job.via_sockets) names.emplace_back("run");
  if (arguments.only.empty()) names.emplace_back("control");
  for (const std::string& name : names) {
    if (job.via_sockets && name != "control") {
      throw std::runtime_error("sockets have no lanes to fault, so their only run is `control`");
    }
    if (name != "run" && name != "control" && name != "absent") {
      throw std::runtime_error("a fleet of ranks has only the runs `run`, `control` and `absent`");
    }
    const auto make = [&arguments, size, name] {
      Workload workload = fleet_with_faults(arguments.seed, size);
      if (name == "control") workload.faults.clear();
      if (name == "absent") workload = with_lanes_absent(std::move(workload)).workload;
      return workload;
    };
    runs.push_back({name, make});
  }
  if (!run_all(job, runs, arguments.fleet, arguments.json_file, arguments.timeline)) {
    throw CLI::RuntimeError(1);
  }
}

void add_scenario(CLI::App& parent, const Scenario& chosen) {
  auto arguments = std::make_shared<Arguments>();
  Size& size = arguments->size = chosen.default_size;
  CLI::App& command =
      *parent.add_subcommand(std::string(chosen.name), std::string(chosen.description));
  command.add_option("--seed", arguments->seed, "The same seed makes the same trace and faults")
      ->capture_default_str();
  command.add_option("--nodes", size.nodes)
      ->check(CLI::Range(2U, kMaxNodes))
      ->capture_default_str();
  command.add_option("--seconds", size.seconds)->check(CLI::Range(1, 86400))->capture_default_str();
  command.add_option("--scale", size.scale, "Multiplies the load; 1 suits 32 cores")
      ->check(CLI::Range(0.0001, 10000.0))
      ->capture_default_str();
  command.add_option("--block-bytes", size.block_bytes)
      ->check(CLI::Range(1, 1 << 30))
      ->capture_default_str();
  command.add_option("--only", arguments->only, "Leave out the runs with other names")
      ->delimiter(',');
  add_replay_flags(command, arguments->options, arguments->settings);
  add_timeline_flag(command, arguments->timeline);
  command.add_option("--json", arguments->json_file, "Write the figures here")->type_name("FILE");
  command
      .add_option("--write", arguments->directory,
                  "Run nothing, and write the traces and faults here for `replay`")
      ->type_name("DIR");
  add_machine_flags(command, arguments->machines, arguments->settings);
  if (chosen.handoffs_per_node_second > 0) {
    command
        .add_option("--load", arguments->load,
                    "In place of --scale: a share of what the links carry")
        ->check(CLI::Range(0.001, 100.0))
        ->needs("--link-mbit")
        ->excludes("--scale");
    command.add_flag("--long-tailed", size.long_tailed,
                     "The same load, in trains of 1 to 100 blocks with a median of 2");
  }
  only_across_machines(
      command,
      command.add_option("--variant", arguments->variant, "Which of the scenario's replays")
          ->capture_default_str());
  const bool has_ranks = chosen.generate == generate_fleet;
  if (has_ranks) fleet::add_flags(command, arguments->fleet);
  command.callback([&chosen, &command, arguments, has_ranks] {
    const std::optional<fleet::Job> job =
        has_ranks ? job_of(command, arguments->fleet, arguments->size.nodes) : std::nullopt;
    job ? run_ranks(*job, *arguments) : run_scenario(chosen, *arguments);
  });
}

}  // namespace

void add_scenario_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("scenario", "Makes a trace and faults, and runs them and a control");
  for (const Scenario& each : scenarios()) add_scenario(command, each);
  add_pooled_scenarios(command);
  add_star_scenarios(command);
  add_congestion_scenarios(command);
  std::string names;
  for (const CLI::App* each : command.get_subcommands({})) names += " " + each->get_name();
  command.require_subcommand(0, 1)->callback([&command, names] {
    if (command.get_subcommands().empty()) throw std::runtime_error("name a scenario:" + names);
  });
}

void add_demo_command(CLI::App& app) {
  auto json_file = std::make_shared<std::string>();
  CLI::App& command =
      *app.add_subcommand("demo", "Eight nodes hand off checked blocks while lanes stall and die");
  command.add_option("--json", *json_file, "Write the figures here")->type_name("FILE");
  auto settings = std::make_shared<Config>();
  add_node_flags(command, *settings);
  command.callback([json_file, settings] {
    const Report report = run_demo(*settings);
    if (!json_file->empty()) open_output(*json_file) << as_json(report).dump(2) << std::endl;
    // No fault of the demo's takes every lane, so nothing may fail either.
    if (!report.passed() || report.handoffs.failed > 0) throw CLI::RuntimeError(1);
  });
}

}  // namespace stile::bench
