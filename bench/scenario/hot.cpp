// Incast: everyone sends to node 0.
#include <algorithm>
#include <cmath>

#include "bench/scenario/draws.hpp"
#include "bench/scenario/pooled.hpp"

namespace stile::bench::scenario {
namespace {

using namespace replay;
using namespace std::chrono_literals;

constexpr double kHandoffsPerSecond = 2500;
constexpr Time kBurstEvery = 400ms;
constexpr std::size_t kWindow = 4;
/// Enough to keep the receiver busy, and too few to crowd it.
constexpr NodeId kPeakSenders = 8;
constexpr double kMoreThanItCanTake = 100'000;

enum class Arrival : std::uint8_t { together, spread };

/// Each of `senders` starts a train once in every kBurstEvery.
pool::Job make_job(const Series& series, NodeId senders, double per_s, Arrival arrival) {
  const Size& size = series.size;
  // The pool never runs out, so whatever shares the receiver out is the transport's doing.
  pool::Job job{.nodes = senders + 1,
                .block_bytes = size.block_bytes,
                .slots = kWindow * (size.nodes - 1),
                .window = kWindow,
                .sources = kWindow,
                .duration = std::chrono::seconds(size.seconds)};
  const double per_burst = per_s * std::chrono::duration<double>(kBurstEvery).count();
  const auto blocks = static_cast<std::uint64_t>(std::ceil(per_burst / senders - 1e-9));
  Draws draws(series.seed, job.nodes);
  for (Time burst{}; burst < job.duration; burst += kBurstEvery) {
    for (NodeId src = 1; src <= senders; ++src) {
      const Time delay = arrival == Arrival::spread ? draws.time_below(kBurstEvery) : Time{};
      job.workload.trains.push_back({burst + delay, src, 0, std::max<std::uint64_t>(blocks, 1),
                                     job.block_bytes, job.piece_bytes()});
    }
  }
  std::ranges::stable_sort(job.workload.trains, {}, &Train::due);
  return job;
}

pool::Job shedding(pool::Job job) {
  job.sheds = true;
  return job;
}

Series::Figures receiver_figures(const pool::Outcome& outcome) {
  const pool::Usage& receiver = outcome.usage.front();
  const auto [least, most] = std::ranges::minmax(std::span(outcome.loaded_by_sender).subspan(1));
  return {{"receiver_cpu_s", std::chrono::duration<double>(receiver.cpu).count()},
          {"receiver_checking_s", std::chrono::duration<double>(receiver.own_thread_cpu).count()},
          {"receiver_peak_mib", receiver.peak_memory_mib},
          {"least_share", least},
          {"largest_share", most}};
}

}  // namespace

void run_hot(Series& series) {
  const NodeId senders = series.size.nodes - 1;
  const double per_s = kHandoffsPerSecond * series.size.scale;
  series.run("run", "every sender starts its trains at the same moment",
             make_job(series, senders, per_s, Arrival::together), receiver_figures);
  series.run("control", "the same trains at random times",
             make_job(series, senders, per_s, Arrival::spread), receiver_figures);

  const auto peak =
      series.run("peak", "a few senders, as fast as they can",
                 shedding(make_job(series, std::min(senders, kPeakSenders),
                                   kMoreThanItCanTake * series.size.scale, Arrival::together)),
                 receiver_figures);
  if (!peak) return;
  const auto overloaded =
      series.run("overloaded", "every sender, with twice that in all",
                 shedding(make_job(series, senders, 2 * peak->loaded_per_s, Arrival::together)),
                 receiver_figures);
  if (!overloaded) return;
  series.conclude("overloaded_to_peak", overloaded->loaded_per_s / peak->loaded_per_s);
}

}  // namespace stile::bench::scenario
