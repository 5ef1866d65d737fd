#include "node/threads/watchdog.hpp"

#include <pthread.h>

#include <algorithm>
#include <array>
#include <new>
#include <string>
#include <system_error>

#include "node/threads/scheduler.hpp"
#include "os/thread.hpp"

namespace stile::node {
namespace {

using namespace std::chrono_literals;

/// A run is seen twice before it is taken for blocked, at least so far apart.
constexpr Duration kTick = 25ms;
/// Longer than a wait for a lock whose holder has lost its core.
constexpr Duration kTimeout = 75ms;
/// Where one run is blocked a crowd may follow, and each must not cost the others that long.
constexpr Duration kHurriedTick = 1ms;
/// By then a stand-in has begun its first run, which may be the next of that crowd.
constexpr Duration kTimeToStandIn = 200us;
/// Light traffic is spared the cost of waking it.
constexpr Duration kDormantAfter = 250ms;
/// Each of a fleet's 512 nodes may block one on each of its lanes, in each direction.
constexpr unsigned kMostBlockedRuns = 4096;
constexpr Duration kRetryStartAfter = 200ms;

}  // namespace

Status Watchdog::start() try {
  thread_ = os::start_thread([this] { watch(); });
  return {};
} catch (const std::system_error& error) {
  return fail(Errc::system, std::string("cannot start a thread: ") + error.what());
}

void Watchdog::stop() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  alarm_.notify_one();
  thread_.join();
  for (Runner& each : stand_ins_) each.join_or_leave();
  stand_ins_.clear();
}

void Watchdog::rouse() {
  {
    const std::lock_guard lock(mutex_);
    dormant_ = false;
  }
  alarm_.notify_one();
}

void Watchdog::watch() {
  pthread_setname_np(pthread_self(), "stile-watchdog");
  std::array<Sighting, Scheduler::kMaxThreads> sightings{};
  Duration quiet_for{};
  for (Duration tick = kTick;;) {
    if (quiet_for >= kDormantAfter) dormant_ = true;
    const unsigned surplus_before = surplus_;
    const std::optional<Duration> longest_run =
        look(sightings, tick, surplus_ > 0 ? kHurriedTick : kTimeout);
    if (longest_run) {
      dormant_ = false;
      quiet_for = {};
    }
    // Each wakeup costs as much as a small operation, so it sleeps until a run could be overdue.
    tick = surplus_ > 0 ? kHurriedTick : std::max(kTimeout - longest_run.value_or(0ms), kTick);
    if (surplus_ > surplus_before) tick = kTimeToStandIn;
    quiet_for += tick;
    std::erase_if(stand_ins_, [&](Runner& each) {
      if (!each.join_if_ended()) return false;
      if (each.was_left_behind()) note_surplus_gone();
      return true;
    });

    std::unique_lock lock(mutex_);
    if (dormant_) {
      alarm_.wait(lock, [&] { return stopping_ || !dormant_; });
    } else {
      alarm_.wait_for(lock, tick, [&] { return stopping_; });
    }
    if (stopping_) return;
  }
}

std::optional<Duration> Watchdog::look(std::span<Sighting> sightings, Duration tick,
                                       Duration timeout) {
  bool active = false;
  Duration longest{};
  const auto threads = scheduler_.threads();
  for (std::size_t at = 0; at < threads.size(); ++at) {
    IoThread& thread = *threads[at];
    thread.join_if_ended();
    Sighting& seen = sightings[at];
    const std::uint64_t turn = thread.turn();
    active |= turn != seen.turn || IoThread::is_a_run(turn);
    if (turn != seen.turn) {
      seen = {.turn = turn};
      if (IoThread::is_a_run(turn) && timeout > kTick) {
        seen.unchanged_for = std::min(thread.time_in_run(clock_now()), timeout - kTick);
      }
    } else if (IoThread::is_a_run(turn) && !seen.relieved) {
      seen.unchanged_for += tick;
      // One that only lacks a core would be joined in the queue by its stand-in.
      seen.relieved = seen.unchanged_for >= timeout && surplus_ < kMostBlockedRuns &&
                      !thread.is_runnable() && relieve(thread, turn);
    }
    longest = std::max(longest, seen.unchanged_for);
  }
  return active ? std::optional(longest) : std::nullopt;
}

bool Watchdog::relieve(IoThread& thread, std::uint64_t turn) noexcept {
  const Instant now = clock_now();
  if (now < start_failed_at_ + kRetryStartAfter) return false;
  ++surplus_;
  try {
    std::list<Runner> one(1);
    one.front().start([&thread, turn] { thread.stand_in(turn); });
    stand_ins_.splice(stand_ins_.end(), one);
    return true;
  } catch (const std::bad_alloc&) {
    scheduler_.count_allocation_failure();
  } catch (const std::system_error&) {
    // The node makes do.
  }
  --surplus_;
  start_failed_at_ = now;
  return false;
}

}  // namespace stile::node
