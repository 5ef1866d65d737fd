// The whole cluster at its mean rate, and then at far more than one machine can carry.
#include <algorithm>
#include <cmath>

#include "bench/scenario/draws.hpp"
#include "bench/scenario/pooled.hpp"

namespace stile::bench::scenario {
namespace {

using namespace replay;

constexpr double kHandoffsPerSecond = 40'000;
constexpr unsigned kFaultsPerSecond = 20;
constexpr NodeId kFewNodes = 8;
/// Turns the 256 KiB that a machine can carry at that rate into real blocks of 2 MiB.
constexpr std::size_t kOverload = 8;

pool::Job make_job(std::uint64_t seed, const Size& size, NodeId nodes, std::size_t block_bytes) {
  // 8 MiB a pair, which is what an endpoint keeps in flight.
  const std::size_t window = std::clamp<std::size_t>((8 << 20) / block_bytes, 2, pool::kMaxWindow);
  pool::Job job{.nodes = nodes,
                .block_bytes = block_bytes,
                .slots = 3 * window,
                .window = window,
                .sources = 2 * window,
                .duration = std::chrono::seconds(size.seconds)};
  Draws draws(seed, nodes);
  auto& [trains, faults] = job.workload;
  for (auto left = std::llround(kHandoffsPerSecond * size.scale * size.seconds); left > 0;) {
    const auto [src, dst] = draws.pair();
    const auto blocks = std::min<std::uint64_t>(draws.train_blocks(), left);
    trains.push_back(
        {draws.time_below(job.duration), src, dst, blocks, block_bytes, job.piece_bytes()});
    left -= static_cast<long long>(blocks);
  }
  for (unsigned made = 0; made < kFaultsPerSecond * size.seconds; ++made) {
    faults.push_back(draws.fault_during(trains[draws.below(trains.size())]));
  }
  std::ranges::stable_sort(trains, {}, &Train::due);
  std::ranges::stable_sort(faults, {}, &ScheduledFault::from);
  return job;
}

pool::Job without_faults(pool::Job job) {
  job.workload.faults.clear();
  return job;
}

}  // namespace

void run_mesh(Series& series) {
  const Size& size = series.size;
  const pool::Job job = make_job(series.seed, size, size.nodes, size.block_bytes);
  series.run("run", "lanes flap", job);
  const auto control = series.run("control", "the same trains without faults", without_faults(job));
  const auto few =
      series.run("few", "as many handoffs among eight nodes",
                 without_faults(make_job(series.seed, size, std::min(kFewNodes, size.nodes),
                                         size.block_bytes)));
  if (control && few) {
    series.conclude("cpu_control_to_few", cpu_us_per_handoff(*control) / cpu_us_per_handoff(*few));
  }

  pool::Job large = make_job(series.seed, size, size.nodes, kOverload * size.block_bytes);
  large.sheds = true;
  const auto overloaded =
      series.run("overloaded", "blocks eight times as large; lanes flap", large);
  large.via = pool::Via::sockets;
  const auto sockets = series.run("sockets", "those trains over plain sockets, without faults",
                                  without_faults(large));
  if (overloaded && sockets) {
    series.conclude("overloaded_to_sockets", overloaded->loaded_per_s / sockets->loaded_per_s);
  }
}

}  // namespace stile::bench::scenario
