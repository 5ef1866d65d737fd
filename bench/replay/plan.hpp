// What follows from a workload before anything runs: pairs, rings and process
// lifetimes. Every node works out the same plan, so little has to be agreed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "bench/pattern.hpp"
#include "bench/replay/workload.hpp"

namespace stile::bench::replay {

struct Options {
  std::uint64_t ring_mib = 32;
  bool shared_counter = false;
  Check check = Check::full;
  bool fence = true;  ///< False only in the negative control.
  /// For comparison: at each fence a sender waits until all its endpoints have flushed.
  bool blocking_flush = false;
  bool release = false;    ///< The adds are releases, in place of the fence before them.
  bool via_inbox = false;  ///< Outboxes and an inbox take the place of rings and counters.
  bool on_device = false;  ///< Sources and slots are on a GPU. The guards between slots are not.
  /// One thread fills and one checks, whatever carries the blocks. Otherwise Stile's side has a
  /// crew for both, and plain sockets check in the threads that receive.
  bool even_harness = false;
  /// What a node's links carry each way, if they are shaped. The deadline allows for it.
  double node_mbit = 0;
};

using ProcessId = std::uint32_t;

/// One process of a node. It sends the node's rows that are due in [from, until).
struct Life {
  NodeId node = 0;
  Time from{};
  Time until = kNever;  ///< When it crashes.
  bool restarted = false;
};

/// A train, placed among the blocks of its pair, which are numbered from 0.
struct PairRow {
  std::size_t row = 0;  ///< In the trace.
  Train train;
  std::uint64_t first_block = 0;
  std::uint64_t first_handoff = 0;  ///< The same block, numbered over the whole trace.

  [[nodiscard]] std::uint64_t end_block() const { return first_block + train.blocks; }
};

/// Everything that one node sends to one other. Its ring is laid out as
///
///     counter | guard | slot 0 | guard | slot 1 | ... | guard
struct Pair {
  NodeId src = 0;
  NodeId dst = 0;
  std::vector<PairRow> rows;

  std::uint64_t slots = 0;  ///< Never more than there are blocks.
  std::size_t slot_bytes = 0;
  std::size_t guard_bytes = 0;
  std::size_t first_ring_offset = 0;  ///< Among the first rings of `dst`.

  [[nodiscard]] std::uint64_t blocks() const { return rows.back().end_block(); }
  [[nodiscard]] const PairRow& row_of(std::uint64_t block) const;
  [[nodiscard]] std::uint64_t blocks_due_before(Time time) const;
  [[nodiscard]] std::uint64_t blocks_due_by(Time time) const {
    return blocks_due_before(time + Time(1));
  }
  /// kNever for a block beyond the last.
  [[nodiscard]] Time due(std::uint64_t block) const;

  [[nodiscard]] std::size_t slot_offset(std::uint64_t slot) const;
  [[nodiscard]] std::size_t ring_bytes() const { return slot_offset(slots); }
};

struct NodePlan {
  std::vector<ProcessId> processes;   ///< In order of time.
  std::vector<std::size_t> outbound;  ///< Into Plan::pairs.
  std::vector<std::size_t> inbound;
  std::vector<std::size_t> faults;  ///< Into Workload::faults.
  std::size_t first_rings_bytes = 0;
};

[[nodiscard]] std::uint64_t digest_of(const Workload& workload, const Options& options);

struct Plan {
  Plan(Workload given_workload, Options given_options);

  /// The process that a node has at `time`, or nothing while it is down.
  [[nodiscard]] std::optional<ProcessId> process_at(NodeId node, Time time) const;

  Workload workload;
  Options options;

  std::vector<NodePlan> nodes;
  std::vector<Pair> pairs;
  std::vector<Life> lives;  ///< Indexed by ProcessId.
  std::uint64_t handoffs = 0;
  Time deadline{};           ///< What has no outcome by then is unfinished.
  std::uint64_t digest = 0;  ///< Equal on two machines if they were given the same job.
};

}  // namespace stile::bench::replay
