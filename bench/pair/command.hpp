// `stile-bench pair`: two processes in a closed loop. docs/internals/pair.md describes it.
#pragma once

namespace CLI {
class App;
}

namespace stile::bench {

void add_pair_command(CLI::App& app);

}  // namespace stile::bench
