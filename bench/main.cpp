// stile-bench. Each subcommand runs in its callback, and throws
// CLI::RuntimeError(1) for a wrong answer or any exception for a run that broke.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <exception>

#include "bench/fleet/command.hpp"
#include "bench/names/command.hpp"
#include "bench/pair/command.hpp"
#include "bench/replay/command.hpp"
#include "bench/scenario/command.hpp"

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): only a misdeclared option
  CLI::App app("Measures Stile, and checks every answer.", "stile-bench");
  app.require_subcommand(1);
  stile::bench::add_pair_command(app);
  stile::bench::add_replay_command(app);
  stile::bench::add_merge_command(app);
  stile::bench::fleet::add_judge_command(app);
  stile::bench::add_scenario_command(app);
  stile::bench::add_names_command(app);
  stile::bench::add_demo_command(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "stile-bench: {}\n", error.what());
    return 1;
  }
  return 0;
}
