// `stile-bench scenario stall`, `kill`, `storm`, `lanes`, `pull` and `neighbour`.
#pragma once

namespace CLI {
class App;
}

namespace stile::bench {

void add_star_scenarios(CLI::App& scenario_command);

}  // namespace stile::bench
