#include "bench/names/command.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>
#include <nlohmann/json.hpp>

#include "bench/names/run.hpp"
#include "bench/node_flags.hpp"
#include "bench/pattern.hpp"
#include "bench/replay/files.hpp"

namespace stile::bench {
namespace {

struct Arguments {
  names::Job job;
  std::int64_t lease_s = 20;  // What docs/scale.md advises for so many.
  double hold_s = job.hold.count();
  std::string json_file;
};

void print(const names::Outcome& outcome) {
  constexpr std::string_view kLine = "{:<16}{:>10}{:>10}{:>10}{:>10}\n";
  fmt::print(kLine, "milliseconds", "n", "p50", "p99", "max");
  for (const auto& [label, ms] :
       {std::pair("first claims", outcome.claimed_ms),
        std::pair("after the crash", outcome.back_ms), std::pair("connects", outcome.connect_ms)}) {
    fmt::print(kLine, label, ms.n, format_sample(ms.p50), format_sample(ms.p99),
               format_sample(ms.max));
  }
  fmt::print("\nfailed    {} claims, {} renewals\nwrong     {} names\n", outcome.failed_claims,
             outcome.failed_renewals, outcome.wrong);
  if (outcome.etcd_cores > 0)
    fmt::print("etcd      {:.2f} cores to hold them\n", outcome.etcd_cores);
}

void run(const Arguments& arguments) {
  std::ofstream json_out;
  if (!arguments.json_file.empty()) json_out = replay::open_output(arguments.json_file);
  names::Job job = arguments.job;
  job.etcd.prefix = fmt::format("/stile-bench/names-{:x}/", random_seed());
  job.etcd.lease = std::chrono::seconds(arguments.lease_s);
  job.hold = std::chrono::duration<double>(arguments.hold_s);
  const names::Outcome outcome = names::run(job);
  print(outcome);
  const nlohmann::ordered_json json = {{"claimed_ms", outcome.claimed_ms},
                                       {"back_ms", outcome.back_ms},
                                       {"connect_ms", outcome.connect_ms},
                                       {"etcd_cores", outcome.etcd_cores},
                                       {"failed_claims", outcome.failed_claims},
                                       {"failed_renewals", outcome.failed_renewals},
                                       {"wrong", outcome.wrong}};
  if (json_out.is_open()) json_out << json.dump(2) << std::endl;
  if (!outcome.passed()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_names_command(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  names::Job& job = arguments->job;
  CLI::App& command =
      *app.add_subcommand("names", "Holds thousands of names in etcd, and restarts half at once");
  command
      .add_option("--etcd", job.etcd.endpoints,
                  "One for tests: this loads it, and leaves keys for a day")
      ->type_name("HOST:PORT,")
      ->delimiter(',')
      ->required();
  command.add_option("--etcd-pid", job.etcd_pid, "Report that process's CPU time");
  command.add_option("--json", arguments->json_file, "Write the figures here")->type_name("FILE");
  add_node_flags(command, job.settings);
  command.option_defaults()->always_capture_default();
  command.add_option("--names", job.names)->check(CLI::Range(2, 8192));
  command
      .add_option("--per-process", job.per_process, "Names, each with its own connection to etcd")
      ->check(CLI::Range(1, 256));
  command.add_option("--lease-s", arguments->lease_s)->check(CLI::Range(2, 100));
  command.add_option("--seconds", arguments->hold_s, "Between the last claim and the crash")
      ->check(CLI::Range(0.0, 3600.0));
  command.callback([arguments] { run(*arguments); });
}

}  // namespace stile::bench
