#include "node/scheduler.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <exception>
#include <new>
#include <system_error>
#include <tuple>
#include <utility>

#include "lanes/scratch.hpp"
#include "node/work_log.hpp"
#include "values/check.hpp"
#include "values/signals_blocked.hpp"

namespace stile::node {
namespace {

// A task's token is its slot in the low half and a use count, never zero, in the
// high half: an event may outlive its task. Smaller numbers are ours.
constexpr std::uint64_t kOneUse = std::uint64_t{1} << 32U;
constexpr std::size_t kMaxWakeSignals = 8;
constexpr std::uint64_t kClockToken = kMaxWakeSignals;
constexpr std::uint64_t kStopToken = kMaxWakeSignals + 1;

constexpr std::chrono::microseconds kTimerGrain{500};
constexpr std::chrono::microseconds kHoverBetweenPolls{10};
/// How many queued tasks a thread in a short run is expected to get through sooner
/// than another thread could wake.
constexpr std::size_t kTasksPerShortRun = 3;
/// The short runs between a task's long ones, for acknowledgements and timers, are
/// part of the same work.
constexpr std::uint8_t kRunsCountedAsBulk = 64;
constexpr std::uint8_t kRunsInAHandshake = 4;

thread_local bool run_is_short = false;
thread_local Instant hover_until;
thread_local WorkLog work_log;

Duration thread_cpu_time() {
  timespec clock{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &clock);
  return std::chrono::seconds(clock.tv_sec) + Duration(clock.tv_nsec);
}

// The C library may allocate when a thread first uses one, and ends the process if it cannot.
// It does for those with a destructor, and for all in a library that was loaded late, as by Python.
void touch_thread_locals() {
  std::ignore = std::current_exception();
  lanes::Scratch::prepare_thread();
}

std::size_t slot_of(std::uint64_t token) {
  return token % kOneUse;
}

// Once a process has threads, each doubling of its table stops all that want a
// descriptor for 15 to 30 ms. Better now than when a thousand peers connect.
void grow_descriptor_table(const values::File& any) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const auto highest = static_cast<int>(std::min<rlim_t>(limit.rlim_cur, 8192) - 1);
  const values::File copy(fcntl(any.get(), F_DUPFD_CLOEXEC, highest));
}

}  // namespace

void Task::join(Line line, std::uint8_t runs) {
  line_ = line;
  runs_in_line_ = line == Line::bulk ? kRunsCountedAsBulk : runs;
}

Status Scheduler::start(unsigned threads, Duration busy_poll) {
  thread_count_ = threads;
  busy_poll_ = busy_poll;
  const auto add = [&](values::File& into, int fd, std::uint64_t token, std::uint32_t how) {
    into = values::File(fd);
    epoll_event event{.events = EPOLLIN | how, .data = {.u64 = token}};
    return into && epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) == 0;
  };
  epoll_ = values::File(epoll_create1(EPOLL_CLOEXEC));
  // An edge wakes one thread and needs no read. The stop signal's level wakes them all.
  bool made = epoll_ &&
              add(clock_, timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), kClockToken, EPOLLET) &&
              add(stop_signal_, eventfd(0, EFD_CLOEXEC), kStopToken, 0);
  wake_signals_.resize(std::min<std::size_t>(threads, kMaxWakeSignals));
  for (std::size_t at = 0; made && at < wake_signals_.size(); ++at) {
    made = add(wake_signals_[at], eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), at, EPOLLET);
  }
  if (!made) return lanes::system_failure("set up the I/O threads");

  grow_descriptor_table(epoll_);

  const values::SignalsBlocked blocked;
  try {
    while (threads_.size() < threads) threads_.emplace_back([this] { work(); });
  } catch (const std::system_error& error) {
    return fail(Errc::system, std::string("cannot start an I/O thread: ") + error.what());
  }
  Lock lock(mutex_);
  rousing_.wait(lock, [&] { return started_ == threads; });
  return {};
}

void Scheduler::stop() {
  Lock lock(mutex_);
  stopping_ = true;
  lock.unlock();
  rousing_.notify_all();
  if (stop_signal_) eventfd_write(stop_signal_.get(), 1);
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();

  lock.lock();
  const auto tasks = std::exchange(tasks_, {});
  ready_.clear();
  lock.unlock();
}

void Scheduler::adopt(std::shared_ptr<Task> task, Line line) {
  const Lock lock(mutex_);
  if (stopping_) return;
  if (free_tokens_.empty()) {
    const std::size_t room = std::bit_ceil(tasks_.size() + 1);
    ready_.reserve(room);
    free_tokens_.reserve(room);
    timers_.reserve(room + room / 4 + 1);
    tasks_.emplace_back();
    free_tokens_.push_back(tasks_.size() - 1);
  }
  task->token_ = free_tokens_.back() + kOneUse;
  if (task->token_ < kOneUse) task->token_ += kOneUse;
  free_tokens_.pop_back();
  task->join(line, kRunsInAHandshake);
  make_ready(*task);
  const std::size_t slot = slot_of(task->token_);
  tasks_[slot] = std::move(task);
}

void Scheduler::enqueue(Task& task) {
  const Lock lock(mutex_);
  make_ready(task);
}

void Scheduler::enqueue_all() {
  const Lock lock(mutex_);
  for (const auto& task : tasks_) {
    if (task) make_ready(*task);
  }
}

void Scheduler::make_ready(Task& task) {
  if (stopping_) return;
  if (task.state_ == Task::State::running) task.state_ = Task::State::rerun;
  if (task.state_ != Task::State::idle) return;
  task.state_ = Task::State::queued;
  ready_.push(&task, task.line_);
  has_ready_.store(true, std::memory_order_relaxed);
}

void Scheduler::notify() {
  if (!has_ready_.load(std::memory_order_relaxed)) return;
  Lock lock(mutex_);
  wake_sleepers(lock);
}

void Scheduler::going_long() {
  if (!std::exchange(run_is_short, false)) return;
  Lock lock(mutex_);
  --short_runs_;
  wake_sleepers(lock);
}

Duration Scheduler::worked_since(Instant then) {
  return work_log.since(then);
}

// Gives up the lock. Waking a thread costs more than a short run takes, so a
// thread that is in one is counted on for the next few tasks as well.
void Scheduler::wake_sleepers(Lock& lock) {
  const std::size_t attentive = short_runs_ + (spinning_ ? 1 : 0);
  std::size_t wanted = ready_.size() - std::min(ready_.size(), attentive * kTasksPerShortRun);
  wanted -= std::min<std::size_t>(wanted, hoverers_);
  // Somebody has to listen to the sockets.
  const std::size_t to_rouse = std::max<std::size_t>(wanted, attentive + sleepers_ == 0 ? 1 : 0);
  for (; roused_ < std::min<std::size_t>(to_rouse, resters_); ++roused_) rousing_.notify_one();
  wanted -= std::min<std::size_t>(wanted, roused_);
  wanted = std::min({wanted, std::size_t{sleepers_}, wake_signals_.size()});
  const std::uint64_t before = signals_sent_;
  while (static_cast<std::size_t>(std::popcount(signals_sent_)) < wanted) {
    signals_sent_ |= signals_sent_ + 1;  // Sets the lowest clear bit.
  }
  std::uint64_t fresh = signals_sent_ & ~before;
  lock.unlock();
  for (; fresh != 0; fresh &= fresh - 1) {
    eventfd_write(wake_signals_[std::countr_zero(fresh)].get(), 1);
  }
}

void Scheduler::work() {
  pthread_setname_np(pthread_self(), "stile-io");
  touch_thread_locals();
  Lock lock(mutex_);
  ++started_;
  rousing_.notify_all();
  while (!stopping_) {
    if (ready_.empty()) {
      wait_for_work(lock);
      continue;
    }
    run_next(lock);
    // With every thread busy, nobody else is listening to the sockets.
    if (!ready_.empty() && sleepers_ == 0 && !spinning_) poll(lock, false);
  }
}

void Scheduler::run_next(Lock& lock) {
  Task& task = *ready_.pop();
  has_ready_.store(!ready_.empty(), std::memory_order_relaxed);
  backlog_.store(ready_.size(), std::memory_order_relaxed);
  task.state_ = Task::State::running;
  const std::uint32_t events = std::exchange(task.events_, 0);
  ++short_runs_;
  run_is_short = true;
  wake_sleepers(lock);

  if (events != 0) task.watched_ = 0;
  const Instant began = clock_now();
  if (work_log.wants_reading(began)) work_log.note(began, thread_cpu_time());
  const Task::Next next = run_task(task, events);
  const Instant ended = clock_now();

  lock.lock();
  hover_until = next.expected_by;
  if (!run_is_short) task.join(Line::bulk);
  ready_.charge(task.line_, ended - began);
  if (--task.runs_in_line_ == 0) task.join(Line::small);
  if (next.line) task.join(*next.line);
  if (std::exchange(run_is_short, false)) --short_runs_;
  worked_at_ = ended;
  if (next.finished) {
    task.state_ = Task::State::finished;
    free_tokens_.push_back(task.token_);
    std::shared_ptr<Task> last = std::move(tasks_[slot_of(task.token_)]);
    lock.unlock();
    last.reset();
    lock.lock();
    return;
  }
  const bool again = next.again || task.state_ == Task::State::rerun;
  task.state_ = Task::State::idle;
  if (again) make_ready(task);
  add_timer(task, next.at);
}

Task::Next Scheduler::run_task(Task& task, std::uint32_t events) {
  try {
    return task.run(events);
  } catch (const std::bad_alloc&) {
    count_allocation_failure();
    return task.handle_no_memory();
  }
}

void Scheduler::wait_for_work(Lock& lock) {
  if (hover_until != Instant() && clock_now() < hover_until) {
    hover(lock);
  } else if (busy_poll_ == Duration::zero() || clock_now() - worked_at_ >= busy_poll_) {
    ++sleepers_;
    poll(lock, true);
    --sleepers_;
  } else if (spinning_ || short_runs_ > 0) {
    rest(lock);
  } else {
    spinning_ = true;
    poll(lock, false);
    spinning_ = false;
  }
}

void Scheduler::hover(Lock& lock) {
  ++hoverers_;
  lock.unlock();
  const Instant until = clock_now() + kHoverBetweenPolls;
  while (!has_ready_.load(std::memory_order_relaxed) && clock_now() < until) continue;
  lock.lock();
  if (ready_.empty()) poll(lock, false);
  --hoverers_;
}

void Scheduler::rest(Lock& lock) {
  ++resters_;
  rousing_.wait(lock, [&] { return roused_ > 0 || stopping_; });
  --resters_;
  roused_ -= stopping_ ? 0 : 1;
}

void Scheduler::poll(Lock& lock, bool block) {
  // A sleeper takes one event and leaves the rest to wake other threads.
  std::array<epoll_event, 64> events;
  lock.unlock();
  const int count = epoll_wait(epoll_.get(), events.data(), block ? 1 : events.size(), -block);
  lock.lock();
  for (int at = 0; at < count; ++at) dispatch(events[at].data.u64, events[at].events);
}

void Scheduler::dispatch(std::uint64_t token, std::uint32_t events) {
  if (token < kMaxWakeSignals) {
    signals_sent_ &= ~(std::uint64_t{1} << token);
  } else if (token == kClockToken) {
    expire_timers();
  } else if (Task* task = find(token)) {
    task->events_ |= events;
    make_ready(*task);
  }
}

Task* Scheduler::find(std::uint64_t token) const {
  if (token < kOneUse) return nullptr;
  Task* task = tasks_[slot_of(token)].get();
  return task != nullptr && task->token_ == token ? task : nullptr;
}

bool Scheduler::watch(Task& task, int fd, std::uint32_t events) {
  // One-shot, so that bytes which arrive while the task runs wake nobody. A watch
  // that is no longer wanted costs one needless run at most.
  if ((events & ~task.watched_) == 0) return true;
  epoll_event event{.events = events | EPOLLONESHOT, .data = {.u64 = task.token_}};
  if (epoll_ctl(epoll_.get(), task.registered_ ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, fd, &event) != 0) {
    return false;
  }
  task.registered_ = true;
  task.watched_ = events;
  return true;
}

void Scheduler::unwatch(Task& task, int fd) {
  if (std::exchange(task.registered_, false)) epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr);
}

void Scheduler::set_timer(Task& task, Instant at) {
  const Lock lock(mutex_);
  add_timer(task, at);
}

// Timers are never cancelled or put off: the task runs early, and asks again.
void Scheduler::add_timer(Task& task, Instant at) {
  if (at == kNever) return;
  // Timers that fall together cost one wakeup.
  at += (kTimerGrain - at.time_since_epoch() % kTimerGrain) % kTimerGrain;
  if (at >= task.timer_ || stopping_) return;
  if (timers_.size() == timers_.capacity()) drop_stale_timers();
  task.timer_ = at;
  timers_.emplace_back(at, task.token_);
  std::ranges::push_heap(timers_, std::greater());
  if (at < clock_set_for_) arm_clock();
}

void Scheduler::drop_stale_timers() {
  timers_.clear();
  for (const auto& task : tasks_) {
    if (task && task->timer_ != kNever) timers_.emplace_back(task->timer_, task->token_);
  }
  std::ranges::make_heap(timers_, std::greater());
}

void Scheduler::expire_timers() {
  const Instant now = clock_now();
  for (; !timers_.empty() && timers_.front().first <= now; timers_.pop_back()) {
    const auto [at, token] = timers_.front();
    std::ranges::pop_heap(timers_, std::greater());
    if (Task* task = find(token); task != nullptr && task->timer_ == at) {
      task->timer_ = kNever;
      make_ready(*task);
    }
  }
  clock_set_for_ = kNever;
  if (!timers_.empty()) arm_clock();
}

void Scheduler::arm_clock() {
  clock_set_for_ = timers_.front().first;
  const auto ns = std::max<std::int64_t>(1, clock_set_for_.time_since_epoch().count());
  const itimerspec when{
      .it_value = {.tv_sec = ns / std::nano::den, .tv_nsec = ns % std::nano::den}};
  STILE_CHECK(timerfd_settime(clock_.get(), TFD_TIMER_ABSTIME, &when, nullptr) == 0);
}

}  // namespace stile::node
