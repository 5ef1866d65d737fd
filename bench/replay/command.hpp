// `stile-bench replay` and `stile-bench merge`.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/fabric.hpp"
#include "bench/replay/placement.hpp"
#include "bench/replay/plan.hpp"
#include "bench/replay/rendezvous.hpp"
#include "bench/replay/report.hpp"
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
void add_timeline_flag(CLI::App& command, bool& wanted);

/// What makes a replay one node of many, or sets the nodes of one machine apart.
struct Machines {
  std::string peers_file;
  replay::Rendezvous rendezvous;  ///< In place of that file.
  std::optional<replay::NodeId> node;
  bool share_a_key = false;  ///< It is from a file. Otherwise many machines have none.
  bool plain_sockets = false;
  bool beside_sockets = false;
  unsigned stripes = 1;
  bool start_on_cue = false;
  Fabric fabric{};
  unsigned rtt_us = 0;
  std::vector<double> link_mbit;  ///< Empty unless the links are shaped.
  bool link_per_lane = false;
  double queue_ms = Link().queue_ms;

  /// Those of each node. Throws if the flags make no sense together.
  [[nodiscard]] std::vector<Link> links() const;
  /// What its fabric lanes carry together. 0 unless the links are shaped.
  [[nodiscard]] double node_mbit() const;

  /// Otherwise every node runs here.
  [[nodiscard]] bool are_many() const {
    return !peers_file.empty() || !rendezvous.etcd.endpoints.empty();
  }
};

/// After add_replay_flags().
void add_machine_flags(CLI::App& command, Machines& machines, Config& settings);
/// Refuses the option unless --peers or --etcd is given too.
void only_across_machines(const CLI::App& command, CLI::Option* option);

/// Runs every node, on this machine.
[[nodiscard]] replay::Report replay_here(const replay::Workload& workload, replay::Options options,
                                         const Machines& machines, const Config& settings);
/// The same trains on the same links, without faults and without Stile.
[[nodiscard]] replay::Report replay_over_sockets(const replay::Workload& workload,
                                                 const replay::Options& options, Machines machines);

/// Runs this machine's node, prints its figures, and writes what `merge` needs.
void replay_one_node(const replay::Plan& plan, const Machines& machines, const Config& settings,
                     const std::string& json_file);

}  // namespace stile::bench
