// Timing can be held against the transport only while the machine let it run.
#include <sched.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <sstream>
#include <thread>
#include <utility>

#include "client.hpp"

namespace history {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::nanoseconds kTick = 10ms;
constexpr std::chrono::nanoseconds kShortestGap = 15ms;

/// The kernel's account of how long each thread has been ready to run without running.
class RunQueueDelays {
 public:
  /// The most that any thread has gained since the last call.
  std::int64_t longest_ns() {
    std::int64_t longest = 0;
    std::error_code gone;
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task", gone)) {
      std::int64_t ran_ns = 0;
      std::int64_t waited_ns = 0;
      if (!(std::ifstream(task.path() / "schedstat") >> ran_ns >> waited_ns)) continue;
      longest = std::max(longest, waited_ns - std::exchange(waited_ns_[task.path()], waited_ns));
    }
    return longest;
  }

 private:
  std::map<std::string, std::int64_t> waited_ns_;
};

/// A virtual machine's host may keep its cores waiting, which no thread's account shows.
class StolenTime {
 public:
  static constexpr std::chrono::nanoseconds kLookEvery = 100ms;

  StolenTime() {
    sched_getaffinity(0, sizeof cores_, &cores_);
    is_severe();
  }

  /// Whether, since the last call, the host has withheld a fifth of what our cores asked for.
  bool is_severe() {
    const auto [user, nice, system, idle, iowait, irq, softirq, steal] = ticks_of_our_cores();
    const std::int64_t busy = user + nice + system + irq + softirq;
    const std::int64_t ran = busy - std::exchange(busy_ticks_, busy);
    const std::int64_t stolen = steal - std::exchange(stolen_ticks_, steal);
    return stolen >= kLeastTicks && 5 * stolen >= ran + stolen;
  }

 private:
  static constexpr std::int64_t kLeastTicks = 5;  // Of 10 ms.

  /// What happens to the others says nothing about this run, which may be pinned beside them.
  [[nodiscard]] std::array<std::int64_t, 8> ticks_of_our_cores() const {
    std::array<std::int64_t, 8> sums{};
    std::ifstream stat("/proc/stat");
    std::string line;
    std::getline(stat, line);  // The whole machine's.
    while (std::getline(stat, line) && line.starts_with("cpu")) {
      std::istringstream fields(line.substr(3));
      unsigned core = 0;
      if (!(fields >> core) || !CPU_ISSET(core, &cores_)) continue;
      for (std::int64_t& sum : sums) {
        std::int64_t ticks = 0;
        fields >> ticks;
        sum += ticks;
      }
    }
    return sums;
  }

  cpu_set_t cores_{};
  std::int64_t busy_ticks_ = 0;
  std::int64_t stolen_ticks_ = 0;
};

}  // namespace

// It never calls Stile: a transport that blocked it would write its own excuse.
void run_watchdog(const std::stop_token& stop, Client& client) {
  RunQueueDelays delays;
  StolenTime stolen;
  std::int64_t looked_ns = now_ns();
  for (std::int64_t last_ns = now_ns(); !stop.stop_requested();) {
    std::this_thread::sleep_for(kTick);
    const std::int64_t delayed_ns = delays.longest_ns();
    const std::int64_t at_ns = now_ns();
    const std::int64_t gap_ns = std::max(delayed_ns, at_ns - last_ns - kTick.count());
    if (gap_ns >= kShortestGap.count()) {
      client.recorder.write(Record("gap", at_ns).with("since_ns", at_ns - gap_ns - kTick.count()));
    }
    if (at_ns - looked_ns >= StolenTime::kLookEvery.count()) {
      if (stolen.is_severe())
        client.recorder.write(Record("stolen", at_ns).with("since_ns", looked_ns));
      looked_ns = at_ns;
    }
    last_ns = at_ns;
  }
}

}  // namespace history
