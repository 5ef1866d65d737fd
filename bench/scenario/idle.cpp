// What it costs to stay connected.
#include <algorithm>

#include "bench/scenario/pooled.hpp"

namespace stile::bench::scenario {
namespace {

using namespace replay;

constexpr double kPairsPerSecond = 15'000;

/// One handoff from every node to every other, so that each endpoint has had buffers to give back.
void connect_every_pair(pool::Job& job, double pairs_per_s) {
  const std::chrono::duration<double> gap(1 / pairs_per_s);
  std::vector<Train>& trains = job.workload.trains;
  for (NodeId distance = 1; distance < job.nodes; ++distance) {
    for (NodeId src = 0; src < job.nodes; ++src) {
      const auto due = std::chrono::duration_cast<Time>(gap * trains.size());
      trains.push_back(
          {due, src, (src + distance) % job.nodes, 1, job.block_bytes, job.piece_bytes()});
    }
  }
  job.duration = std::max(job.duration, trains.back().due);
}

Series::Figures resting_figures(const pool::Outcome& outcome) {
  const auto peers = static_cast<double>(outcome.usage.size() - 1);
  std::vector<double> kib;
  double worst_heap_kib = 0;
  for (const pool::Usage& node : outcome.usage) {
    kib.push_back(node.memory_growth_kib / peers);
    worst_heap_kib = std::max(worst_heap_kib, node.heap_growth_kib / peers);
  }
  const Quantiles per_peer = Quantiles::of(std::move(kib));
  return {{"resting_cores", outcome.resting_cores},
          {"kib_per_peer", per_peer.p50},
          {"worst_kib_per_peer", per_peer.max},
          {"worst_heap_kib_per_peer", worst_heap_kib}};
}

}  // namespace

void run_idle(Series& series) {
  const Size& size = series.size;
  const pool::Job unconnected{.nodes = size.nodes,
                              .block_bytes = size.block_bytes,
                              .slots = 16,
                              .window = 2,
                              .sources = 16,
                              .duration = std::chrono::seconds(1),
                              .rest = std::chrono::seconds(size.seconds)};
  pool::Job connected = unconnected;
  connect_every_pair(connected, kPairsPerSecond * size.scale);
  series.run("run", "one handoff for each pair, and then nothing", connected, resting_figures);
  series.run("control", "the same nodes, never connected", unconnected, resting_figures);
}

}  // namespace stile::bench::scenario
