#include "bench/replay/source_pool.hpp"

#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstdint>

#include "bench/replay/mirrors.hpp"

namespace stile::bench::replay {
namespace {

constexpr std::size_t kArenaBytes = 32 << 20;
constexpr std::size_t kBacklogBytes = 256 << 20;

std::size_t buffer_bytes(std::size_t wanted_bytes) {
  return std::bit_ceil(std::max<std::size_t>(wanted_bytes, 64));
}

// Supposes that a train holds its buffers for its sending and `delay` more,
// and that a pair never holds more than its ring and what it fills ahead.
std::size_t peak_source_bytes(const Plan& plan, NodeId node, Time delay) {
  constexpr std::size_t kBytesPerNanosecond = 1;
  struct Change {
    Time at;
    std::size_t pair;
    std::int64_t bytes;
  };
  const std::vector<std::size_t>& outbound = plan.nodes[node].outbound;
  std::vector<Change> changes;
  std::vector<std::int64_t> limits;
  for (std::size_t index = 0; index < outbound.size(); ++index) {
    const Pair& pair = plan.pairs[outbound[index]];
    const std::uint64_t most_blocks = pair.slots + std::min(kBatchesAhead, pair.slots);
    limits.push_back(most_blocks * std::bit_ceil(pair.slot_bytes));
    for (const PairRow& row : pair.rows) {
      const Train& train = row.train;
      const std::int64_t bytes =
          std::min(train.blocks, most_blocks) * std::bit_ceil(train.block_bytes);
      const Time sending(train.blocks * train.block_bytes / kBytesPerNanosecond);
      changes.push_back({train.due, index, bytes});
      changes.push_back({train.due + sending + delay, index, -bytes});
    }
  }
  std::ranges::sort(changes, {}, &Change::at);

  std::vector<std::int64_t> wanted(outbound.size());
  std::int64_t held = 0;
  std::int64_t peak = 0;
  for (const Change& change : changes) {
    held -= std::min(wanted[change.pair], limits[change.pair]);
    wanted[change.pair] += change.bytes;
    held += std::min(wanted[change.pair], limits[change.pair]);
    peak = std::max(peak, held);
  }
  return peak;
}

}  // namespace

SourcePool::SourcePool(std::size_t prefaulted_bytes, bool on_device)
    : on_device_(on_device), untaken_(arenas_.emplace_back(prefaulted_bytes).bytes()) {
  if (on_device_ && !untaken_.empty()) add_mirror(untaken_);
}

std::span<std::byte> SourcePool::take(std::size_t bytes) {
  bytes = buffer_bytes(bytes);
  std::vector<std::byte*>& free = free_[std::countr_zero(bytes)];
  if (!free.empty()) {
    std::byte* const buffer = free.back();
    free.pop_back();
    return {buffer, bytes};
  }
  if (untaken_.size() < bytes) {
    untaken_ = arenas_.emplace_back(std::max(bytes, kArenaBytes), Buffer::Pages::on_demand).bytes();
    if (on_device_) add_mirror(untaken_);
  }
  const std::span<std::byte> buffer = untaken_.first(bytes);
  untaken_ = untaken_.subspan(bytes);
  return buffer;
}

void SourcePool::give_back(std::span<std::byte> buffer) {
  free_[std::countr_zero(buffer.size())].push_back(buffer.data());
}

// On a network that pushes back, a backlog holds its sources for seconds. A pool that had to grow
// to that would spend more CPU on zeroing pages than the run does on filling and checking.
// The guess may be far too high, so all the nodes here share a quarter of the memory at most.
std::size_t source_bytes_to_prefault(const Role& role) {
  if (role.life().restarted) return 0;  // It is late already.
  const auto held_for = [&](Time delay) {
    return peak_source_bytes(role.plan, role.life().node, delay);
  };
  const Placement& placement = role.placement;
  std::size_t bytes = held_for(std::chrono::milliseconds(100));
  if (placement.spans_machines() || placement.network) {
    bytes = std::max(bytes, std::min(held_for(std::chrono::seconds(5)), kBacklogBytes));
  }
  const std::size_t machine_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  const std::size_t nodes_here = placement.spans_machines() ? 1 : role.plan.nodes.size();
  return std::min(bytes, machine_bytes / 4 / nodes_here);
}

}  // namespace stile::bench::replay
