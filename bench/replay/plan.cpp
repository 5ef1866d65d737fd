#include "bench/replay/plan.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <utility>

namespace stile::bench::replay {
namespace {

constexpr std::size_t kCacheLineBytes = 64;
constexpr Time kGrace = std::chrono::seconds(10);

std::size_t round_up(std::size_t bytes, std::size_t unit) {
  return (bytes + unit - 1) / unit * unit;
}

void add_pairs(Plan& plan) {
  std::map<std::pair<NodeId, NodeId>, std::size_t> known;
  for (std::size_t row = 0; row < plan.workload.trains.size(); ++row) {
    const Train& train = plan.workload.trains[row];
    const auto [entry, is_new] = known.try_emplace({train.src, train.dst}, plan.pairs.size());
    if (is_new) {
      plan.pairs.push_back({.src = train.src, .dst = train.dst});
      plan.nodes[train.src].outbound.push_back(entry->second);
      plan.nodes[train.dst].inbound.push_back(entry->second);
    }
    Pair& pair = plan.pairs[entry->second];
    pair.rows.push_back({row, train, is_new ? 0 : pair.blocks(), plan.handoffs});
    pair.slot_bytes = std::max<std::size_t>(pair.slot_bytes, train.block_bytes);
    plan.handoffs += train.blocks;
  }
}

void lay_out_rings(Plan& plan) {
  for (Pair& pair : plan.pairs) {
    const std::uint64_t fit = (plan.options.ring_mib << 20) / pair.slot_bytes;
    pair.slots = std::min(std::max<std::uint64_t>(fit, 2), pair.blocks());
    // A ring of tiny blocks has millions of slots, and must not be all guards.
    const std::size_t unit = pair.slot_bytes < 1024 ? 8 : kCacheLineBytes;
    pair.guard_bytes = round_up(pair.slot_bytes + unit, unit) - pair.slot_bytes;

    std::size_t& total_bytes = plan.nodes[pair.dst].first_rings_bytes;
    pair.first_ring_offset = total_bytes;
    total_bytes += round_up(pair.ring_bytes(), kCacheLineBytes);
  }
}

// Crashes that overlap or touch make one outage.
void add_lives(Plan& plan, NodeId node) {
  const auto add = [&](const Life& life) {
    plan.nodes[node].processes.push_back(static_cast<ProcessId>(plan.lives.size()));
    plan.lives.push_back(life);
  };
  Life life{.node = node};
  for (const std::size_t index : plan.nodes[node].faults) {
    const ScheduledFault& fault = plan.workload.faults[index];
    if (fault.action != Action::crash) continue;
    if (!life.restarted || fault.from > life.from) {
      life.until = fault.from;
      add(life);
    }
    life = {.node = node, .from = std::max(life.from, fault.until), .restarted = true};
  }
  if (life.from != kNever) add(life);
}

// When the busiest link would have carried its last byte, had it never idled with work due.
Time earliest_end(const std::vector<Train>& trains, double node_mbit) {
  std::vector<std::array<Time, 2>> free_at(count_nodes(trains));  // To send, and to receive.
  Time end{};
  for (const Train& train : trains) {
    const double bits =
        8 * static_cast<double>(train.blocks) * static_cast<double>(train.block_bytes);
    const auto takes =
        std::chrono::ceil<Time>(std::chrono::duration<double, std::micro>(bits / node_mbit));
    for (Time* link : {&free_at[train.src][0], &free_at[train.dst][1]}) {
      *link = std::max(*link, train.due) + takes;
      end = std::max(end, *link);
    }
  }
  return end;
}

Time deadline_of(const Workload& workload, const Options& options) {
  Time last = options.node_mbit > 0 ? earliest_end(workload.trains, options.node_mbit)
                                    : workload.trains.back().due;
  for (const ScheduledFault& fault : workload.faults) {
    last = std::max(last, fault.until == kNever ? fault.from : fault.until);
  }
  return last + kGrace;
}

}  // namespace

std::uint64_t digest_of(const Workload& workload, const Options& options) {
  std::uint64_t digest = 0;
  const auto absorb = [&](auto... values) {
    ((digest = derive_seed(digest, static_cast<std::uint64_t>(values))), ...);
  };
  absorb(options.ring_mib, options.shared_counter, options.check, options.fence, options.via_inbox);
  for (const Train& t : workload.trains) {
    absorb(t.due.count(), t.src, t.dst, t.blocks, t.block_bytes, t.piece_bytes);
  }
  for (const ScheduledFault& f : workload.faults) {
    absorb(f.from.count(), f.until.count(), f.action, f.node, f.peer.value_or(kMaxNodes),
           f.lane.value_or(kLanes));
  }
  return digest;
}

const PairRow& Pair::row_of(std::uint64_t block) const {
  return *std::prev(std::ranges::upper_bound(rows, block, {}, &PairRow::first_block));
}

std::uint64_t Pair::blocks_due_before(Time time) const {
  const auto later =
      std::ranges::partition_point(rows, [&](const PairRow& row) { return row.train.due < time; });
  return later == rows.end() ? blocks() : later->first_block;
}

Time Pair::due(std::uint64_t block) const {
  return block < blocks() ? row_of(block).train.due : kNever;
}

std::size_t Pair::slot_offset(std::uint64_t slot) const {
  // One line for the counter and two for the first guard leave slot 0 aligned.
  return 3 * kCacheLineBytes + slot * (slot_bytes + guard_bytes);
}

Plan::Plan(Workload given_workload, Options given_options)
    : workload(std::move(given_workload)),
      options(given_options),
      nodes(count_nodes(workload.trains)),
      deadline(deadline_of(workload, options)),
      digest(digest_of(workload, options)) {
  add_pairs(*this);
  lay_out_rings(*this);
  for (std::size_t index = 0; index < workload.faults.size(); ++index) {
    nodes.at(workload.faults[index].node).faults.push_back(index);
  }
  for (NodeId node = 0; node < nodes.size(); ++node) add_lives(*this, node);
}

std::optional<ProcessId> Plan::process_at(NodeId node, Time time) const {
  for (const ProcessId process : nodes[node].processes) {
    if (lives[process].from <= time && time < lives[process].until) return process;
  }
  return std::nullopt;
}

}  // namespace stile::bench::replay
