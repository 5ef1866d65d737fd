#include "bench/star/command.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>
#include <nlohmann/json.hpp>

#include "bench/check_flag.hpp"
#include "bench/node_flags.hpp"
#include "bench/replay/files.hpp"
#include "bench/replay/output.hpp"
#include "bench/star/scenarios.hpp"

namespace stile::bench {
namespace {

using namespace star;
using Json = nlohmann::ordered_json;

struct Arguments {
  Size size;
  std::string json_file;
};

Json report_variant(const std::string& variant, const Tally& tally) {
  const replay::Report report = tally.report();
  fmt::print("== {}\n{}\n", variant, as_table(report));
  Json json = as_json(report);
  for (const auto& [name, samples] : tally.notes) {
    if (!json.contains(name)) json[name] = Quantiles::of(samples);
  }
  return json;
}

Json report_target(const Target& target) {
  const auto figure = [](double value) { return fmt::format("{:.{}f}", value, value < 9 ? 3 : 0); };
  fmt::print("{:<34}{:>9}", target.name, figure(target.value));
  Json json = {{"value", target.value}};
  if (target.kind != Target::Bound::none) {
    const bool at_most = target.kind == Target::Bound::at_most;
    fmt::print("  at {} {}: {}", at_most ? "most" : "least", figure(target.bound),
               target.met() ? "met" : "MISSED");
    json[at_most ? "at_most" : "at_least"] = target.bound;
    json["met"] = target.met();
  }
  fmt::print("\n");
  return json;
}

void run_scenario(Findings (*run)(const Size&), const Arguments& arguments) {
  std::ofstream json_out;
  if (!arguments.json_file.empty()) json_out = replay::open_output(arguments.json_file);
  const Findings findings = run(arguments.size);
  Json json;
  bool passed = true;
  for (const auto& [variant, tally] : findings.tallies) {
    json[variant] = report_variant(variant, tally);
    passed = passed && tally.totals.wrong.total() == 0;
  }
  for (const Target& target : findings.targets)
    json["targets"][target.name] = report_target(target);
  if (json_out.is_open()) json_out << json.dump(2) << std::endl;
  if (!passed) throw CLI::RuntimeError(1);
}

struct Scenario {
  const char* name;
  const char* description;
  Findings (*run)(const Size&);
  Size size;
  // What the options mean here, if it has them.
  const char* peers = nullptr;
  const char* operations = nullptr;
  const char* link = nullptr;
};

void add_impairment_flags(CLI::App& command, Impairments& asked) {
  const auto add = [&](const char* flag, auto& values, double least, double most,
                       const char* help) {
    return command.add_option(flag, values, help)
        ->delimiter(',')
        ->check(CLI::Range(least, most))
        ->default_str("")
        ->group("What to try (default: some of each)");
  };
  add("--lane-mbit", asked.mbit, 0.1, 1e6, "Lane 1 at each of these rates");
  add("--loss-percent", asked.loss_percent, 0.001, 100, "Lane 1 losing packets, each way");
  add("--delay-ms", asked.delay_ms, 1, 1000, "Lane 1 with a round trip so much longer");
  add("--unequal-mbit", asked.unequal_mbit, 0.1, 1e6, "The three fabric lanes' rates")->expected(3);
}

void add_scenario(CLI::App& parent, const Scenario& scenario) {
  const auto arguments = std::make_shared<Arguments>(Arguments{.size = scenario.size});
  Size& size = arguments->size;
  CLI::App& command = *parent.add_subcommand(scenario.name, scenario.description);
  command.option_defaults()->always_capture_default();
  if (scenario.run == run_lanes) {
    add_impairment_flags(command, size.impairments);
    command.add_option("--puts", size.puts, "For each block")
        ->check(CLI::IsMember({1, 2, 4, 8, 16, 32}));
    add_check_flag(command, size.check);
    command
        .add_flag("--loopback", size.loopback,
                  "Both nodes on one machine, whose loopback is shaped")
        ->needs("--lane-mbit")
        ->excludes("--loss-percent", "--delay-ms");
  }
  if (scenario.run == run_cut || scenario.run == run_card) add_check_flag(command, size.check);
  if (scenario.run == run_cut)
    command.add_flag("--own-cores", size.own_cores, "Keep each node to one half of the cores");
  if (scenario.run == run_card) command.add_flag("--cold", size.cold, "A new endpoint each train");
  if (scenario.peers) {
    command.add_option("--nodes", size.peers, scenario.peers)->check(CLI::Range(1, 2000));
  }
  if (scenario.link) {
    command.add_option("--link-mbit", size.link.mbit, scenario.link)->check(CLI::Range(0.1, 1e6));
    command.add_option("--queue-ms", size.link.queue_ms, "The buffer at each end of a link")
        ->check(CLI::Range(0.1, 10'000.0));
  }
  if (scenario.operations) {
    command.add_option("--seed", size.seed);
    command.add_option("--operations", size.operations, scenario.operations)
        ->check(CLI::Range(scenario.run == run_card ? 1 : 2,
                           scenario.run == run_kill ? 5000 : 100'000));
  }
  command.add_option("--rounds", size.rounds, "Of each variant")->check(CLI::Range(1, 100'000));
  if (size.seconds > 0) {
    command.add_option("--seconds", size.seconds, "Of a round")->check(CLI::Range(0.01, 3600.0));
  }
  if (size.block_bytes > 0) {
    command.add_option("--block-bytes", size.block_bytes, "Rounded up to 32 equal pieces")
        ->check(CLI::Range(1, 64 << 20));
  }
  if (scenario.run == run_storm) {
    command.add_flag(
        "--own-cores", size.own_cores,
        "Keep the peers that fence to one half of the cores, and the rest to the other");
    command
        .add_option("--pause-ms", size.pause_ms, "Stop the hub for so long, early in each storm")
        ->check(CLI::Range(0, 1500));
  }
  add_node_flags(command, size.settings);
  command.add_option("--threads", size.settings.io_threads,
                     "I/O threads a node; 0 lets Stile choose");
  command.add_option("--json", arguments->json_file, "Write the figures here")->type_name("FILE");
  command.callback([run = scenario.run, arguments] {
    std::size_t& bytes = arguments->size.block_bytes;
    bytes = (bytes + kPieces - 1) / kPieces * kPieces;
    run_scenario(run, *arguments);
  });
}

}  // namespace

void add_star_scenarios(CLI::App& scenario_command) {
  add_scenario(scenario_command,
               {"stall",
                "A lane stalls for 50 ms under a backlog of 60,000 operations",
                run_stall,
                {.peers = 8, .rounds = 5, .operations = 60'000, .block_bytes = 512 << 10},
                "Peers with a backlog; as many others get light traffic",
                "In the backlog"});
  add_scenario(scenario_command,
               {"kill",
                "A lane dies with 3,000 operations unacknowledged; then a port does",
                run_kill,
                {.peers = 511, .rounds = 100, .operations = 3000},
                "Peers behind the port",
                "Unacknowledged on the lane that dies, at least"});
  add_scenario(
      scenario_command,
      {"storm",
       "500 peers fence as fast as they may, beside bulk traffic",
       run_storm,
       {.peers = 500, .rounds = 2, .seconds = 2, .operations = 512, .block_bytes = 2 << 20},
       "Peers that fence",
       "That each of them has outstanding, at most"});
  add_scenario(scenario_command,
               {"lanes",
                "One lane of a pair is slow, lossy or long, and is then mended (needs root)",
                run_lanes,
                {.seconds = 4, .block_bytes = 2 << 20}});
  add_scenario(scenario_command,
               {.name = "pull",
                .description = "All nodes read from each other at once, on full links (needs root)",
                .run = run_pull,
                .size = {.peers = 12, .rounds = 2, .block_bytes = 8 << 20, .link = {200, 20}},
                .peers = "That read from each other",
                .link = "The rate of each node's link"});
  add_scenario(scenario_command,
               {.name = "neighbour",
                .description = "A lane to one peer fails while another peer is slow (needs root)",
                .run = run_neighbour,
                .size = {.rounds = 21, .block_bytes = 2 << 20, .link = {1000, 20}},
                .link = "The rate of the slow peer's link"});
  add_scenario(scenario_command,
               {.name = "cut",
                .description = "A card goes silent under a stream of fenced blocks (needs root)",
                .run = run_cut,
                .size = {.rounds = 12, .seconds = 0.6, .block_bytes = 2 << 20}});
  add_scenario(
      scenario_command,
      {.name = "card",
       .description = "Short trains while a card is dead, slow, lossy or flapping (needs root)",
       .run = run_card,
       .size =
           {.peers = 4, .seconds = 5, .operations = 1, .block_bytes = 2 << 20, .link = {2000, 5}},
       .peers = "That get the trains in turn",
       .operations = "Blocks in a train",
       .link = "The rate of each card"});
}

}  // namespace stile::bench
