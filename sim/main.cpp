// stile-sim runs the protocol under simulated faults (docs/internals/simulator.md).
#include <malloc.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <fstream>
#include <mutex>
#include <thread>

#include "sim/summary.hpp"

namespace {

using namespace stile::sim;

struct Options {
  std::uint64_t seeds = 1000;
  std::uint64_t first = 1;
  Choices choices;
  unsigned threads = std::max(1U, std::thread::hardware_concurrency());
  bool stop_early = false;
  std::string json;
};

thread_local constinit std::uint64_t running_seed = 0;
/// What a replay needs besides the seed. It is set before any thread starts.
std::string replay_flags;

// A broken invariant aborts, and must still say which seed it was.
void report_crash(int signal) {
  std::array<char, 128> line{};
  const auto end =
      fmt::format_to_n(line.data(), line.size(),
                       "FAILED crash\n  replay: stile-sim --seeds 1 --first {}{} --trace\n",
                       running_seed, replay_flags);
  [[maybe_unused]] const auto written = ::write(STDOUT_FILENO, line.data(), end.size);
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

Summary run_seeds(const Options& options) {
  Summary summary;
  std::mutex mutex;
  std::atomic<std::uint64_t> taken = 0;
  const auto work = [&] {
    for (std::uint64_t at = taken++; at < options.seeds; at = taken++) {
      running_seed = options.first + at;
      const Outcome outcome = simulate(running_seed, options.choices);
      if (outcome.violation && options.stop_early) taken = options.seeds;
      const std::lock_guard lock(mutex);
      summary.add(running_seed, outcome);
      if (outcome.violation) {
        fmt::print(stderr, "seed {}: {}\n", running_seed, outcome.violation->what);
      }
    }
  };
  std::vector<std::thread> threads;
  const std::uint64_t wanted =
      options.choices.trace ? 1 : std::min<std::uint64_t>(options.threads, options.seeds);
  while (threads.size() < wanted) threads.emplace_back(work);
  for (std::thread& thread : threads) thread.join();
  return summary;
}

int run(const Options& options) {
  // Runs are short, and handing their memory back to the kernel would cost more than they do.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);   // NOLINT(concurrency-mt-unsafe)
  mallopt(M_TRIM_THRESHOLD, 256 << 20);  // NOLINT(concurrency-mt-unsafe)
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  for (const int signal : {SIGABRT, SIGSEGV}) std::signal(signal, report_crash);

  const auto start = std::chrono::steady_clock::now();
  const Summary summary = run_seeds(options);
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
  summary.print(took.count(), replay_flags);
  if (!options.json.empty() &&
      !(std::ofstream(options.json) << summary.to_json(took.count()) << std::endl)) {
    fmt::print(stderr, "stile-sim: cannot write {}\n", options.json);
    return 2;
  }
  return summary.failures() == 0 && summary.shortcomings().empty() ? 0 : 1;
}

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app("Runs Stile's protocol under simulated faults, and checks its promises.",
               "stile-sim");
  app.option_defaults()->always_capture_default();
  app.add_option("--seeds", options.seeds, "How many runs")->check(CLI::PositiveNumber);
  app.add_option("--first", options.first, "The seed of the first");
  std::string weather;
  app.add_option("--weather", weather, "The weather of every run, whatever its seed says")
      ->check(CLI::IsMember(std::vector<std::string>(kWeatherNames.begin(), kWeatherNames.end())));
  app.add_option("--port-failure", options.choices.nodes,
                 "Instead: this many nodes, all sending to one whose port fails")
      ->check(CLI::Range(2, 8192));
  app.add_option("--threads", options.threads, "How many at once")->check(CLI::PositiveNumber);
  app.add_option("--json", options.json, "Also write the results to this file");
  app.add_flag("--trace", options.choices.trace, "Print everything that happens");
  app.add_flag("--credits", options.choices.credits, "Receivers give credits, as a node does")
      ->needs("--weather");
  app.add_flag("--holds", options.choices.holds, "Admission holds endpoints at random")
      ->needs("--weather");
  app.add_flag("--no-datagrams", options.choices.bars_datagrams, "A firewall bars UDP")
      ->needs("--weather");
  app.add_flag("--stop-early", options.stop_early, "Start no more seeds once one has failed");
  CLI11_PARSE(app, argc, argv);
  if (!weather.empty()) {
    options.choices.weather =
        static_cast<Weather>(std::ranges::find(kWeatherNames, weather) - kWeatherNames.begin());
    replay_flags = " --weather " + weather + (options.choices.holds ? " --holds" : "") +
                   (options.choices.credits ? " --credits" : "") +
                   (options.choices.bars_datagrams ? " --no-datagrams" : "");
  }
  return run(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "stile-sim: %s\n", error.what());
  return 2;
}
