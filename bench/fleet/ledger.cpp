#include "bench/fleet/ledger.hpp"

#include <algorithm>

namespace stile::bench::fleet {
namespace {

using replay::Train;

constexpr Time kGrace = std::chrono::seconds(10);

std::size_t count_here(const Job& job, const std::vector<Train>& trains, NodeId Train::*end) {
  return std::ranges::count_if(trains, [&](const Train& each) { return job.is_here(each.*end); });
}

// Gives each rank an empty span, with room behind it for all its trains.
template <typename Entry>
void share_out(const Job& job, const std::vector<Train>& trains, NodeId Train::*end, Entry* entries,
               std::span<RankEntry> ranks, std::span<Entry> RankEntry::*share) {
  std::vector<std::size_t> counts(job.nodes());
  for (const Train& train : trains) ++counts[train.*end];
  for (NodeId rank = 0; rank < job.ranks; ++rank) {
    ranks[rank].*share = std::span(entries, 0);
    entries += counts[job.first_node() + rank];
  }
}

template <typename Entry>
void append(std::span<Entry>& share, std::uint64_t row, const Train& train, std::uint64_t offset) {
  share = {share.data(), share.size() + 1};
  share.back().row = row;
  share.back().train = train;
  share.back().offset = offset;
}

std::uint64_t digest_of(const Job& job, const replay::Workload& workload) {
  std::uint64_t digest = derive_seed(replay::digest_of(workload, job.options), job.ranks);
  digest = derive_seed(digest, job.restart ? job.restart->at.count() + 1 : 0);
  return derive_seed(digest, job.via_sockets ? 1 : 0);
}

}  // namespace

Ledger::Ledger(const Job& job, const replay::Workload& workload)
    : ranks(job.ranks),
      departures(count_here(job, workload.trains, &Train::src)),
      arrivals(count_here(job, workload.trains, &Train::dst)),
      directory(job.nodes()),
      successors(job.nodes()),
      faults(workload.faults),
      last_due(workload.trains.back().due),
      until(job.until.value_or(last_due + kGrace)),
      digest(digest_of(job, workload)) {
  share_out(job, workload.trains, &Train::src, departures.data(), ranks, &RankEntry::departures);
  share_out(job, workload.trains, &Train::dst, arrivals.data(), ranks, &RankEntry::arrivals);

  std::vector<std::uint64_t> used_bytes(job.nodes());
  for (std::size_t row = 0; row < workload.trains.size(); ++row) {
    const Train& train = workload.trains[row];
    const std::uint64_t offset = used_bytes[train.dst];
    used_bytes[train.dst] += slot_offset(train, train.blocks);
    if (job.is_here(train.src)) append(ranks[train.src % job.ranks].departures, row, train, offset);
    if (job.is_here(train.dst)) append(ranks[train.dst % job.ranks].arrivals, row, train, offset);
  }
  for (NodeId rank = 0; rank < job.ranks; ++rank) {
    ranks[rank].region_bytes = std::max(used_bytes[job.first_node() + rank], kGuardBytes);
  }
}

}  // namespace stile::bench::fleet
