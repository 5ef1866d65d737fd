#include "bench/node_flags.hpp"

#include <CLI/CLI.hpp>
#include <string>

#include "bench/or_throw.hpp"

namespace stile::bench {

void add_node_flags(CLI::App& command, Config& settings) {
  settings.key = ClusterKey::generate();
  CLI::Option* key = command.add_option_function<std::string>(
      "--key",
      [&settings](const std::string& file) { settings.key = or_throw(ClusterKey::load(file)); },
      "The cluster key, from `stile keygen` (default, on one machine: a new one)");
  key->type_name("FILE");
  command
      .add_flag_callback(
          "--no-key", [&settings] { settings.key.reset(); },
          "For comparison: no cluster key, so checksums in place of signatures")
      ->excludes(key);
  settings.movers = false;
  command.add_flag("--movers", settings.movers,
                   "Let nodes on one host read each other's memory, and not send by their lanes");
  command.add_flag("--encrypt", settings.encrypt, "Encrypt every lane")->excludes("--no-key");
  command
      .add_option("--streams", settings.streams,
                  "Connections on each fabric lane under a backlog; 0 lets Stile choose")
      ->check(CLI::Range(0, 16));
}

}  // namespace stile::bench
