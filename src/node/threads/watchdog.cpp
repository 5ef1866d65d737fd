#include "node/threads/watchdog.hpp"

#include <pthread.h>

#include <algorithm>
#include <array>
#include <new>
#include <string>
#include <system_error>
#include <utility>

#include "lanes/socket.hpp"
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
/// It keeps looking for so long after it has had to do with a blocked run.
constexpr Duration kWaryFor = 250ms;
/// To set and stop the alarm so often costs as much as one wakeup, on a virtual machine.
constexpr unsigned kSettingsPerTick = 32;
constexpr unsigned kTurnsPerSetting = 4;
/// Each of a fleet's 512 nodes may block one on each of its lanes, in each direction.
constexpr unsigned kMostBlockedRuns = 4096;
constexpr Duration kRetryStartAfter = 200ms;

}  // namespace

Status Watchdog::start() try {
  alarm_ = Alarm::open();
  if (!alarm_.file()) return lanes::system_failure("watch the I/O threads");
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
    state_ = State::ticking;
    alarm_.set(clock_now());
  }
  thread_.join();
  for (Runner& each : stand_ins_) each.join_or_leave();
  stand_ins_.clear();
}

void Watchdog::note_awake(Instant now) {
  ++awake_;
  if (state_ != State::off) return;
  const std::lock_guard lock(mutex_);
  if (state_ != State::off) return;
  if (surplus_ > 0) return rouse();
  if (now - counted_since_ >= kTimeout) {
    counted_since_ = now;
    settings_ = 0;
  }
  state_ = ++settings_ < kSettingsPerTick ? State::set : State::ticking;
  // For the first of its two sightings.
  alarm_.set(now + kTimeout - kTick);
}

void Watchdog::note_asleep() {
  if (--awake_ > 0 || state_ != State::set) return;
  const std::lock_guard lock(mutex_);
  if (state_ == State::set) switch_off();
}

// That thread has to be joined.
void Watchdog::note_surplus_gone() {
  --surplus_;
  const std::lock_guard lock(mutex_);
  has_lost_a_thread_ = true;
  rouse();
}

void Watchdog::rouse() {
  if (state_.exchange(State::ticking) != State::ticking) alarm_.set(clock_now());
}

bool Watchdog::switch_off() {
  const State before = state_.exchange(State::off);
  if (awake_ > 0) {
    state_ = before;
    return false;
  }
  alarm_.set(kNever);
  return true;
}

void Watchdog::watch() {
  pthread_setname_np(pthread_self(), "stile-watchdog");
  std::array<Sighting, Scheduler::kMaxThreads> sightings{};
  Duration wary_for{};
  for (Duration tick = kTick;;) {
    alarm_.wait();
    std::unique_lock lock(mutex_);
    if (stopping_) return;
    state_ = State::ticking;
    lock.unlock();

    const unsigned surplus_before = surplus_;
    const Look seen = look(sightings, tick, surplus_ > 0 ? kHurriedTick : kTimeout);
    wary_for = surplus_ > 0 && seen.turns > 0 ? kWaryFor : std::max(wary_for - tick, Duration());
    // Each wakeup costs as much as a small operation, so it sleeps until a run could be overdue.
    tick = surplus_ > 0 ? kHurriedTick : std::max(kTimeout - seen.longest_run, kTick);
    if (surplus_ > surplus_before) tick = kTimeToStandIn;
    std::erase_if(stand_ins_, [&](Runner& each) {
      if (!each.join_if_ended()) return false;
      if (each.was_left_behind()) note_surplus_gone();
      return true;
    });

    lock.lock();
    if (stopping_) return;
    if (std::exchange(has_lost_a_thread_, false)) wary_for = kWaryFor;
    const bool is_quiet =
        wary_for == Duration() && seen.turns < kSettingsPerTick * kTurnsPerSetting;
    if (!is_quiet || !switch_off()) alarm_.set(clock_now() + tick);
  }
}

Watchdog::Look Watchdog::look(std::span<Sighting> sightings, Duration tick, Duration timeout) {
  Look all;
  const auto threads = scheduler_.threads();
  for (std::size_t at = 0; at < threads.size(); ++at) {
    IoThread& thread = *threads[at];
    thread.join_if_ended();
    Sighting& seen = sightings[at];
    const std::uint64_t turn = thread.turn();
    all.turns += turn - seen.turn;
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
    all.longest_run = std::max(all.longest_run, seen.unchanged_for);
  }
  return all;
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
