#include "bench/congestion/command.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "bench/congestion/scenes.hpp"
#include "bench/node_flags.hpp"
#include "bench/quantiles.hpp"
#include "bench/replay/command.hpp"
#include "bench/replay/files.hpp"

namespace stile::bench {
namespace {

using namespace congestion;

struct Arguments {
  Traffic traffic;
  std::string limit = "packets";
  double split_s = 3;
  double lead_in_s = 3;
  double down_s = 1;
  bool timeline = false;
  std::string json_file;
};

// What was not given is what suits the limit, on a few cores.
Traffic complete(const Arguments& arguments) {
  Traffic traffic = arguments.traffic;
  const auto suggest = [](auto& value, auto usual) {
    if (value == 0) value = usual;
  };
  const bool is_bytes = arguments.limit == "bytes";
  const bool is_packets = arguments.limit == "packets";
  if ((traffic.link.mbit > 0 && !is_bytes) || (traffic.link.packets_per_s > 0 && !is_packets))
    throw std::runtime_error("--link-mbit needs --limit bytes, and --link-packets --limit packets");
  if (is_bytes) suggest(traffic.link.mbit, 500);
  if (is_packets) suggest(traffic.link.packets_per_s, 1500U);
  suggest(traffic.link.queue_ms, is_bytes ? 20 : 200);
  suggest(traffic.block_bytes, is_bytes ? 2U << 20U : 4096U);
  suggest(traffic.ranks, is_packets ? 32U : 8U);
  return traffic;
}

std::string show(const Figures& value) {
  if (value.is_object())
    return fmt::format("p50 {}, p99 {}", show(value["p50"]), show(value["p99"]));
  if (value.is_number_integer()) return value.dump();
  return format_sample(value.is_null() ? kInfinitelyLate : value.get<double>());
}

void report(const Arguments& arguments, const std::function<Figures()>& run) {
  std::ofstream json_out;
  if (!arguments.json_file.empty()) json_out = replay::open_output(arguments.json_file);
  const Figures figures = run();
  for (const auto& [name, value] : figures.items()) {
    if (name != "seconds") fmt::print("{:<26}{}\n", name, show(value));
  }
  if (arguments.timeline && figures.contains("seconds")) {
    constexpr std::string_view kLine = "{:>6}{:>9}{:>9}{:>9}   {}\n";
    fmt::print(kLine, "second", "due", "done", "failed", "ms, of those due");
    for (int at = 0; const Figures& each : figures["seconds"]) {
      fmt::print(kLine, at++, show(each["due"]), each["done"].get<int>(), show(each["failed"]),
                 show(each["train_ms"]));
    }
  }
  if (json_out.is_open()) json_out << figures.dump(2) << std::endl;
  if (figures["wrong"] != 0) throw CLI::RuntimeError(1);
}

CLI::App& add_scene(CLI::App& parent, const char* name, const char* help, Arguments& arguments) {
  CLI::App& command = *parent.add_subcommand(name, help);
  Traffic& traffic = arguments.traffic;
  command.add_option("--ranks", traffic.ranks, "Sending nodes on a machine")
      ->check(CLI::Range(1, 512));
  command.add_option("--seconds", traffic.seconds, "Of load; in a partition, after the heal")
      ->check(CLI::Range(5, 600))
      ->capture_default_str();
  command.add_option("--link-mbit", traffic.link.mbit)->check(CLI::Range(10, 100'000));
  command.add_option("--queue-ms", traffic.link.queue_ms)->check(CLI::Range(1, 1000));
  command.add_option("--threads", traffic.settings.io_threads, "I/O threads of each node");
  add_node_flags(command, traffic.settings);
  command.add_option("--json", arguments.json_file, "Write the figures here")->type_name("FILE");
  return command;
}

void add_traffic_flags(CLI::App& command, Arguments& arguments) {
  Traffic& traffic = arguments.traffic;
  traffic.link.queue_ms = 0;
  command.add_option("--seed", traffic.seed)->capture_default_str();
  command.add_option("--limit", arguments.limit, "What there is too little of")
      ->check(CLI::IsMember({"packets", "bytes", "cores"}))
      ->capture_default_str();
  command.add_option("--link-packets", traffic.link.packets_per_s, "A second")
      ->check(CLI::Range(100, 20'000));
  command.add_option("--block-bytes", traffic.block_bytes)->check(CLI::Range(1, 16 << 20));
  command.add_flag("--warm", traffic.warm, "Connected endpoints, not a new one for each handoff");
  command.add_option("--load", traffic.load, "As a share of the capacity")
      ->check(CLI::Range(0.01, 10.0))
      ->capture_default_str();
  command.add_option("--capacity", traffic.capacity, "Handoffs a second (default: measured)")
      ->check(CLI::Range(1, 1'000'000));
  add_timeline_flag(command, arguments.timeline);
}

}  // namespace

void add_congestion_scenarios(CLI::App& parent) {
  const auto make = [](double load, double seconds) {
    auto arguments = std::make_shared<Arguments>();
    arguments->traffic.load = load;
    arguments->traffic.seconds = seconds;
    return arguments;
  };

  const auto split = make(0.5, 15);
  CLI::App& partition =
      add_scene(parent, "partition", "Two loaded machines are cut off, and then not", *split);
  add_traffic_flags(partition, *split);
  partition.add_option("--split", split->split_s, "For so many seconds")
      ->check(CLI::Range(0.1, 60.0))
      ->capture_default_str();
  partition.callback(
      [split] { report(*split, [&] { return run_partition(complete(*split), split->split_s); }); });

  const auto over = make(2, 10);
  CLI::App& overload =
      add_scene(parent, "overload", "More handoffs than a link, or the cores, can take", *over);
  add_traffic_flags(overload, *over);
  overload.add_option("--lead-in", over->lead_in_s, "Seconds of light load before it")
      ->check(CLI::Range(0, 60))
      ->capture_default_str();
  overload.callback(
      [over] { report(*over, [&] { return run_overload(complete(*over), over->lead_in_s); }); });

  const auto killed = make(0.75, 10);
  CLI::App& restart =
      add_scene(parent, "restart", "A quarter of the ranks restart at once, under load", *killed);
  add_traffic_flags(restart, *killed);
  restart.add_option("--down", killed->down_s, "Seconds before they start again")
      ->check(CLI::Range(0.0, 60.0))
      ->capture_default_str();
  restart.callback([killed] {
    report(*killed, [&] { return run_restart(complete(*killed), killed->down_s); });
  });

  const auto mixed = make(1, 12);
  mixed->traffic.ranks = 32;
  mixed->traffic.link = {.mbit = 1000, .queue_ms = 20};
  CLI::App& mix =
      add_scene(parent, "mix", "Short transfers, beside bulk senders that fill the link", *mixed);
  mix.add_flag("--rails", mixed->traffic.has_rails, "Give each lane such a link of its own");
  mix.callback([mixed] { report(*mixed, [&] { return run_mix(mixed->traffic); }); });
}

}  // namespace stile::bench
