// `stile-bench replay` and `stile-bench merge`.
#pragma once

#include "bench/replay/plan.hpp"
#include "stile/config.hpp"

namespace CLI {
class App;
}

namespace stile::bench {

void add_replay_command(CLI::App& app);
void add_merge_command(CLI::App& app);

/// The flags that every command that replays a trace takes.
void add_replay_flags(CLI::App& command, replay::Options& options, Config& settings);

}  // namespace stile::bench
