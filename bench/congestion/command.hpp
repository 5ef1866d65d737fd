// `stile-bench scenario partition`, `overload` and `mix`.
#pragma once

namespace CLI {
class App;
}

namespace stile::bench {

void add_congestion_scenarios(CLI::App& parent);

}  // namespace stile::bench
