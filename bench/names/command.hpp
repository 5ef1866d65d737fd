// `stile-bench names`: what a cluster's names cost etcd, and how soon half are back after a crash.
#pragma once

namespace CLI {
class App;
}

namespace stile::bench {

void add_names_command(CLI::App& app);

}  // namespace stile::bench
