// `stile-bench replay` and `stile-bench merge`.
#pragma once

#include <optional>
#include <string>

#include "bench/replay/placement.hpp"
#include "bench/replay/plan.hpp"
#include "stile/config.hpp"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace stile::bench {

void add_replay_command(CLI::App& app);
void add_merge_command(CLI::App& app);

/// The flags that every command that replays a trace takes.
void add_replay_flags(CLI::App& command, replay::Options& options, Config& settings);

/// What makes a replay one node of many, or sets the nodes of one machine apart.
struct Machines {
  std::string peers_file;  ///< Empty: every node runs here.
  std::optional<replay::NodeId> node;
  std::string key_file;
  bool plain_sockets = false;
  unsigned rtt_us = 0;
};

/// Returns the --peers option.
CLI::Option* add_machine_flags(CLI::App& command, Machines& machines, Config& settings);

[[nodiscard]] replay::Placement place(const Machines& machines, const Config& settings,
                                      replay::NodeId nodes);

/// Runs this machine's node, prints its figures, and writes what `merge` needs.
void replay_one_node(const replay::Plan& plan, const Machines& machines, const Config& settings,
                     const std::string& json_file);

}  // namespace stile::bench
