// `stile-bench scenario` and `stile-bench demo`.
#pragma once

namespace CLI {
class App;
}

namespace stile::bench {

void add_scenario_command(CLI::App& app);
void add_demo_command(CLI::App& app);

}  // namespace stile::bench
