// The flags that set up a benchmark's nodes, which every command shares.
#pragma once

#include "stile/config.hpp"

namespace CLI {
class App;
}

namespace stile::bench {

/// --key, --no-key, --movers and --streams. Without the first two, `settings` gets a new key.
void add_node_flags(CLI::App& command, Config& settings);

}  // namespace stile::bench
