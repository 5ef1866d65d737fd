#include "node/threads/scheduler.hpp"

#include <algorithm>
#include <cmath>
#include <mutex>
#include <new>
#include <utility>

#include "os/descriptors.hpp"
#include "os/openmp.hpp"

namespace stile::node {
namespace {

constexpr std::uint8_t kRunsInAHandshake = 4;
/// With a load below this, a thread counts as free.
constexpr float kLightLoad = 0.25F;
/// Well below the load at which a thread sends connections away.
constexpr float kHalfLoad = 0.5F;
/// Below this, it has had nothing to do for some milliseconds.
constexpr float kIdleShare = 0.05F;
/// Threads that wait for a core for this much of their time would only be joined there by more.
constexpr float kStarvedShare = 0.25F;
constexpr std::chrono::seconds kRetryStartAfter{1};
constexpr Duration kQuietAfter = std::chrono::seconds(2);

os::Cores cores_of(std::span<const Scheduler::Lane> lanes) {
  os::Cores cores;
  for (const Scheduler::Lane& lane : lanes) {
    if (!lane.fallback) cores = cores | (lane.cores.empty() ? os::unbound_cores() : lane.cores);
  }
  return cores;
}

}  // namespace

Scheduler::Scheduler() {
  homes_.fill(&add_thread({}));
  lodgings_ = homes_;
}

Status Scheduler::start(std::span<const Lane> lanes, unsigned most_threads, Duration busy_poll) {
  os::grow_descriptor_table(8192);  // Better now than when a thousand peers connect.
  {
    const std::lock_guard lock(mutex_);
    most_threads_ = most_threads;
    busy_poll_ = busy_poll;
    assign_homes(lanes);
    home_count_ = std::min(static_cast<unsigned>(count_), most_threads_);
    spare_cores_ = std::make_unique<SpareCores>(cores_of(lanes), clock_now());
    if (Status started = watchdog_.start(); !started) return started;
    if (Status started = threads_.front()->start(); !started) return started;
  }
  running_.wait(false);
  return {};
}

// Each set of cores gets one thread before any gets a second. A lane that is left without one of
// its own shares, and so does a fallback, which seldom works at the same time as the others.
void Scheduler::assign_homes(std::span<const Lane> lanes) {
  if (lanes.empty()) return;
  threads_.front()->cores_ = lanes.front().cores;
  const auto lanes_at = [&](const IoThread* thread, std::size_t before) {
    return std::count(homes_.begin(), homes_.begin() + before, thread);
  };
  const auto emptiest_for = [&](std::size_t lane) {
    IoThread* best = nullptr;
    for (const auto& thread : threads()) {
      if (thread->cores_ != lanes[lane].cores) continue;
      if (best == nullptr || lanes_at(thread.get(), lane) < lanes_at(best, lane)) best = &*thread;
    }
    return best;
  };
  for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
    if (emptiest_for(lane) == nullptr) add_thread(lanes[lane].cores);
    lodgings_[lane] = emptiest_for(lane);  // As yet the only one.
  }
  for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
    IoThread* const emptiest = emptiest_for(lane);
    const bool shares =
        lanes[lane].fallback || lanes_at(emptiest, lane) == 0 || count_ >= most_threads_;
    homes_[lane] = shares ? emptiest : &add_thread(lanes[lane].cores);
  }
}

IoThread& Scheduler::add_thread(const os::Cores& cores) {
  IoThread& thread = *(threads_[count_] = std::make_unique<IoThread>(*this));
  thread.cores_ = cores;
  ++count_;
  return thread;
}

void Scheduler::note_running() {
  if (!running_.exchange(true)) running_.notify_all();
}

void Scheduler::stop() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  lock.unlock();
  for (const auto& thread : threads()) {
    if (thread->has_started()) thread->signal();
  }
  watchdog_.stop();
  for (const auto& thread : threads()) thread->join();
  for (lock.lock(); !tasks_.empty(); lock.lock()) {
    Task& task = tasks_.front();
    task.mail_ = Task::kPosted;
    lock.unlock();
    forget(task);
  }
}

void Scheduler::adopt(const std::shared_ptr<Task>& task, Line line, Signals* signals) {
  Task& adopted = *task;
  if (line == Line::bulk) note_bulk();
  IoThread* thread = threads_.front().get();
  {
    const std::lock_guard lock(mutex_);
    if (stopping_) return;
    if (adopted.has_lane()) {
      const bool lodges = adopted.may_lodge_ && is_quiet(clock_now());
      IoThread* const home = (lodges ? lodgings_ : homes_)[adopted.lane_];
      if (home->has_started()) thread = home;
    }
    enlist(task, line, *thread);
    adopted.mail_ |= Task::kRun;
  }
  thread->deliver(adopted, signals);
}

void Scheduler::adopt_idle(const std::shared_ptr<Task>& task, IoThread* thread) {
  const std::lock_guard lock(mutex_);
  if (stopping_) return;
  enlist(task, Line::small, thread != nullptr ? *thread : *threads_.front());
  if (task->mail_.exchange(0) != Task::kPosted || task->wanted_at_.load() != kNever) task->wake();
}

void Scheduler::enlist(const std::shared_ptr<Task>& task, Line line, IoThread& thread) {
  task->join(line, kRunsInAHandshake);
  task->thread_ = &thread;
  task->self_ = task;
  tasks_.push_back(*task);
}

void Scheduler::forget(Task& task) {
  std::shared_ptr<Task> last;  // Its destructor may take other locks.
  const std::lock_guard lock(mutex_);
  tasks_.erase(tasks_.iterator_to(task));
  last.swap(task.self_);
}

void Scheduler::wake_all() {
  Signals signals;
  const std::lock_guard lock(mutex_);
  for (Task& task : tasks_) task.wake(&signals);
}

// Seldom written, since every thread reads it.
void Scheduler::note_load(Instant now) {
  if (loaded_until_.load() < now + kQuietAfter / 2) loaded_until_ = now + kQuietAfter;
}

IoThread* Scheduler::home(unsigned lane, bool to_lodge) {
  IoThread* const thread = (to_lodge ? lodgings_ : homes_)[lane];
  if (thread->has_started()) return thread;
  const std::lock_guard lock(mutex_);
  return is_running(*thread) ? thread : nullptr;
}

IoThread* Scheduler::gathering_place(unsigned lane, Instant now) const {
  for (const auto& thread : threads()) {
    if (!thread->has_started() || thread->cores_ != homes_[lane]->cores_) continue;
    return thread->load_.at(now) < kHalfLoad && !thread->is_stuck(now) ? thread.get() : nullptr;
  }
  return nullptr;
}

// Only copying gets threads beyond the homes. Small work gets cheaper by waiting, so a crowd of
// chatty peers would fill any number, and take the cores from whoever has blocks to move.
IoThread* Scheduler::find_room(unsigned lane, Line line, float load, Instant now) {
  const os::Cores& cores = homes_[lane]->cores_;
  const auto is_open = [&](const IoThread& thread) {
    return thread.cores_ == cores &&
           (line == Line::bulk || std::ranges::count(homes_, &thread) > 0);
  };
  const std::lock_guard lock(mutex_);
  // An extra stream is there to use another thread, and not one that a sibling has half filled.
  const float light = std::isinf(load) ? kIdleShare : kLightLoad;
  IoThread* best = nullptr;
  float least = load;
  for (const auto& thread : threads()) {
    if (!thread->has_started() || !is_open(*thread) || thread->is_stuck(now)) continue;
    if (const float its = thread->load_.at(now); its < least) {
      least = its;
      best = thread.get();
    }
    // The first will do, so that as few are kept warm as can be.
    if (least < light) break;
  }
  if (least + 1 >= load) best = nullptr;
  if (line == Line::bulk && least >= light && !survey(now).starved) {
    if (IoThread* const fresh = recruit(cores)) best = fresh;
  }
  if (best != nullptr) best->load_.shift(1, now);
  return best;
}

IoThread* Scheduler::recruit(const os::Cores& cores) noexcept try {
  std::size_t there = 0;
  for (const auto& thread : threads()) {
    if (thread->cores_ != cores) continue;
    if (!thread->has_started()) return is_running(*thread) ? thread.get() : nullptr;
    ++there;
  }
  if (count_ >= most_threads_ || (!cores.empty() && there >= cores.size())) return nullptr;
  IoThread& thread = add_thread(cores);
  return is_running(thread) ? &thread : nullptr;
} catch (const std::bad_alloc&) {
  count_allocation_failure();
  return nullptr;
}

// A node that cannot have another thread, for want of memory or descriptors, makes do.
bool Scheduler::is_running(IoThread& thread) noexcept {
  if (thread.has_started()) return true;
  const Instant now = clock_now();
  if (stopping_ || now < start_failed_at_ + kRetryStartAfter) return false;
  try {
    if (thread.start()) return true;
  } catch (const std::bad_alloc&) {
    count_allocation_failure();
  }
  start_failed_at_ = now;
  return false;
}

Duration Scheduler::lag(Instant now) const {
  Duration longest{};
  for (const auto& thread : threads()) {
    const Instant running_since = thread->running_since_.load(std::memory_order_relaxed);
    const bool has_a_line = thread->waiting_tasks_.load(std::memory_order_relaxed) > 0;
    longest = std::max(
        longest, now - std::min(now, running_since) +
                     (has_a_line ? thread->lag_.load(std::memory_order_relaxed) : Duration()));
  }
  return longest;
}

Survey Scheduler::survey(Instant now) const {
  Survey survey{.free_threads = most_threads_};
  float working = 0;
  float starving = 0;
  for (const auto& thread : threads()) {
    const float load = std::min(thread->load_.at(now), 1.0F);
    working += load;
    starving += load * thread->core_wait_.share();
    survey.waiting_tasks += thread->waiting_tasks_.load(std::memory_order_relaxed);
    survey.waiting_in_bulk += thread->waiting_in_bulk_.load(std::memory_order_relaxed);
    if (load >= kLightLoad) --survey.free_threads;
  }
  // However little they have to do, the lanes' own threads are not to spare.
  survey.free_threads = std::min(survey.free_threads, most_threads_ - home_count_);
  // Nor are the last few. The application and the kernel want cores too.
  survey.free_threads -= std::min(survey.free_threads, most_threads_ / 4);
  survey.free_threads = std::min(survey.free_threads, spare_cores_->count(now));
  survey.starved = starving > kStarvedShare * working;
  return survey;
}

unsigned Scheduler::started_threads() const {
  return static_cast<unsigned>(std::ranges::count_if(threads(), &IoThread::has_started));
}

}  // namespace stile::node
