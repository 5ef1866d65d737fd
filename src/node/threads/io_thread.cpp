#include "node/threads/io_thread.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <exception>
#include <limits>
#include <new>
#include <span>
#include <string_view>
#include <system_error>
#include <tuple>
#include <utility>

#include "lanes/scratch.hpp"
#include "lanes/socket.hpp"
#include "node/threads/pinning.hpp"
#include "node/threads/scheduler.hpp"
#include "node/threads/work_log.hpp"
#include "os/spin.hpp"
#include "os/uncancellable.hpp"
#include "values/check.hpp"

namespace stile::node {
namespace {

constexpr std::chrono::microseconds kTimerGrain{500};
/// A thread that is awake asks epoll this often.
constexpr std::chrono::microseconds kPollEvery{5};
/// What it takes to sleep and be woken, at both ends, on a virtual machine.
constexpr Duration kSleepCost = std::chrono::microseconds(75);
/// Work that follows such a pause is most likely followed by another.
constexpr std::chrono::milliseconds kLongSleep{3};
constexpr std::chrono::milliseconds kLongestNap{10};
constexpr std::chrono::milliseconds kSurveyEvery{1};
/// No run takes so long by its own work, and seldom for want of a core.
constexpr std::chrono::milliseconds kStuckAfter{250};
constexpr std::chrono::milliseconds kRetryHeldUpAfter{5};
/// After so long without progress an endpoint is overdue.
constexpr std::chrono::milliseconds kLongestInLine{100};
/// If a few tasks have waited long, the process was stopped, and that is over.
constexpr std::chrono::milliseconds kMostLagPerTask{4};
/// There a long wait is how bytes are shared out, and the overdue line would undo that.
constexpr std::chrono::milliseconds kLongestInBulkLine{400};
/// A node is not quiet if a thread is occupied, or so many connections wait for one. A few may only
/// have met a wait for a core, which more threads make worse. But one that many peers want needs a
/// larger share of a full machine (journal/a-quiet-rank.md).
constexpr std::size_t kCrowd = 32;
constexpr float kAnyLoad = std::numeric_limits<float>::infinity();

/// What a run may ask of its thread. It is on that one's stack, where no stand-in changes it.
struct Figures {
  Survey survey{};
  WorkLog work_log{};
  Occupancy occupancy{};
  Pinning pinning;
  lanes::Scratch::Shared scratch{};
};
thread_local Figures* figures = nullptr;

Duration thread_cpu_time() {
  timespec clock{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &clock);
  return std::chrono::seconds(clock.tv_sec) + Duration(clock.tv_nsec);
}

// A thread that holds a core or memory must wake to give it back.
int longest_sleep_ms(Instant now) {
  constexpr std::chrono::milliseconds kBuffersLast = lanes::Scratch::Shared::kKeptFor;
  const bool keeps_buffers = figures->scratch.keep_or_release(now);
  if (figures->pinning.excludes_others()) return Pinning::kTrainLasts.count();
  return keeps_buffers ? kBuffersLast.count() : -1;
}

}  // namespace

Status IoThread::start() {
  os::File epoll(epoll_create1(EPOLL_CLOEXEC));
  Alarm clock = Alarm::open();
  os::File bell(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  // An edge needs no read.
  const auto add = [&](const os::File& file, void* known_as) {
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = known_as}};
    return epoll_ctl(epoll.get(), EPOLL_CTL_ADD, file.get(), &event) == 0;
  };
  if (!epoll || !clock.file() || !bell || !add(clock.file(), &clock_) || !add(bell, &bell_)) {
    return lanes::system_failure("set up an I/O thread");
  }
  const auto trade = [&] {
    std::swap(epoll, epoll_);
    std::swap(clock, clock_);
    std::swap(bell, bell_);
  };
  trade();
  try {
    first_.start([this] { work(); });
  } catch (const std::bad_alloc&) {
    trade();
    throw;
  } catch (const std::system_error& error) {
    trade();
    return fail(Errc::system, std::string("cannot start an I/O thread: ") + error.what());
  }
  started_.store(true, std::memory_order_release);
  return {};
}

void IoThread::join() {
  first_.join_or_leave();
  ready_.clear();
  timers_.clear();
}

void IoThread::join_if_ended() {
  if (has_started() && first_.join_if_ended() && first_.was_left_behind())
    scheduler_.watchdog_.note_surplus_gone();
}

void IoThread::deliver(Task& task, Signals* signals) {
  Task* first = inbox_.load(std::memory_order_relaxed);
  do {
    task.next_in_inbox_ = first;
  } while (!inbox_.compare_exchange_weak(first, &task));
  if (!asleep_.load() || !asleep_.exchange(false)) return;
  signals != nullptr ? signals->add(*this) : signal();
}

void IoThread::signal() const {
  const os::Uncancellable uncancellable;
  eventfd_write(bell_.get(), 1);
}

bool IoThread::is_stuck(Instant now) const {
  return running_since_.load(std::memory_order_relaxed) <= now - kStuckAfter;
}

Survey IoThread::survey() {
  return figures != nullptr ? figures->survey : Survey();
}

Duration IoThread::worked_since(Instant then) {
  return figures != nullptr ? figures->work_log.since(then) : Duration();
}

bool IoThread::is_runnable() const {
  std::array<char, 64> path{};
  fmt::format_to_n(path.data(), path.size() - 1, "/proc/self/task/{}/stat", system_id_.load());
  const os::File file(::open(path.data(), O_RDONLY | O_CLOEXEC));
  std::array<char, 64> text{};
  if (!file || ::read(file.get(), text.data(), text.size() - 1) <= 0) return false;
  // "4711 (stile-io) R 1 ...".
  return std::string_view(text.data()).find(") R ") != std::string_view::npos;
}

void IoThread::stand_in(std::uint64_t turn) {
  if (!turn_.compare_exchange_strong(turn, turn + 1)) {
    return scheduler_.watchdog_.note_surplus_gone();
  }
  if (Runner::relieve(*runner_)) {
    running_->wake();
  } else {
    running_->away_ = true;
  }
  running_since_.store(kNever, std::memory_order_relaxed);
  core_wait_.restart();
  scheduler_.note_load(clock_now());
  // A crowd may be waiting to block as that run did, each at the cost of a thread's start. So
  // stand-ins take the lines from alternate ends, and later work does not wait for all of them.
  ready_.reverse();
  work();
}

void IoThread::work() {
  runner_ = Runner::current();
  system_id_ = ::gettid();
  pthread_setname_np(pthread_self(), "stile-io");
  if (!cores_.empty()) cores_.confine_this_thread();
  Figures own{.pinning{scheduler_.home_count_, *scheduler_.spare_cores_, core_wait_}};
  figures = &own;
  worked_at_ = clock_now();
  scheduler_.note_running();
  while (!scheduler_.is_stopping()) {
    take_mail();
    if (ready_.empty()) {
      wait_for_work();
      continue;
    }
    // Here, so that a steady supply of mail does not keep it from its sockets and timers.
    if (worked_at_ - polled_at_ >= kPollEvery) poll(false);
    if (worked_at_ - promoted_at_ >= kLongestInLine / 4) promote_those_kept_waiting();
    if (run(pop())) continue;
    scheduler_.watchdog_.note_surplus_gone();
    break;
  }
  figures = nullptr;
}

void IoThread::take_mail() {
  if (!has_mail()) return;
  Task* oldest = nullptr;
  for (Task* task = inbox_.exchange(nullptr); task != nullptr;) {
    Task* const older = std::exchange(task->next_in_inbox_, oldest);
    oldest = std::exchange(task, older);
  }
  while (oldest != nullptr) {
    Task& task = *std::exchange(oldest, oldest->next_in_inbox_);
    if (IoThread* owner = task.thread(); owner != this) {
      owner->deliver(task, nullptr);  // It has moved since it was posted.
    } else if (task.finished_) {
      scheduler_.forget(task);
    } else {
      const std::uint8_t mail = task.mail_.exchange(0);
      if ((mail & Task::kBack) != 0) task.away_ = false;
      if ((mail & Task::kLast) != 0) {
        finish(task);
        continue;
      }
      if ((mail & Task::kRun) != 0) make_ready(task);
      if (task.wanted_at_.load() != kNever) add_timer(task, task.wanted_at_.exchange(kNever));
    }
  }
}

void IoThread::make_ready(Task& task) {
  if (task.away_ || task.is_queued()) return;
  task.queued_at_ = Task::stamp(std::max(polled_at_, worked_at_));
  const Urgency urgency = task.urgency_.load(std::memory_order_relaxed);
  if (urgency.overdue) task.join(Line::overdue);
  task.set_follower(urgency.follower);
  const bool first = task.line_ == Line::overdue && task.in_handshake_ && task.events_ != 0;
  first ? ready_.push_first(task, task.line_) : ready_.push(task, task.line_);
  ready_with_lanes_ += task.has_lane() ? 1 : 0;
}

// Only its own run tells an endpoint that it is overdue. And the probes of those that know can
// leave the other lines so little time that they take seconds.
void IoThread::promote_those_kept_waiting() {
  promoted_at_ = worked_at_;
  const Instant now = std::max(polled_at_, worked_at_);
  const auto promote = [&](Line line, Duration longest) {
    ready_.promote(line, [&](Queued& item) {
      auto& task = static_cast<Task&>(item);
      const Urgency urgency = task.urgency_.load(std::memory_order_relaxed);
      const bool is_known_overdue = urgency.overdue && line != Line::bulk;
      if (!is_known_overdue && (!urgency.timed || task.waited(now) < longest)) return false;
      task.join(Line::overdue);
      task.set_follower(urgency.follower);
      return true;
    });
  };
  promote(Line::urgent, kLongestInLine);
  promote(Line::small, kLongestInLine);
  promote(Line::bulk, kLongestInBulkLine);
}

Task& IoThread::pop() {
  auto& task = static_cast<Task&>(ready_.pop());
  ready_with_lanes_ -= task.has_lane() ? 1 : 0;
  return task;
}

bool IoThread::run(Task& task) {
  const Instant began = clock_now();
  if (task.has_lane() && hand_over(task, roomier_place(task, began))) return true;

  load_.set(ready_with_lanes_ + (task.has_lane() ? 1 : 0), began);
  waiting_tasks_.store(ready_.size(), std::memory_order_relaxed);
  waiting_in_bulk_.store(ready_.bulk_size(), std::memory_order_relaxed);
  if (figures->work_log.wants_reading(began)) figures->work_log.note(began, thread_cpu_time());
  if (began - surveyed_at_ >= kSurveyEvery) {
    surveyed_at_ = began;
    const std::size_t crowd = scheduler_.is_quiet(began) ? kCrowd : kCrowd / 4;
    if (ready_with_lanes_ >= crowd) scheduler_.note_load(began);
    core_wait_.look(began, load_.at(began));
    figures->pinning.update(
        {in_bulk_, load_.at(began), scheduler_.wide_at_.load(), scheduler_.train_at_.load()},
        began);
    figures->survey = scheduler_.survey(began);
    figures->survey.own_load = load_.at(began);
  }
  figures->survey.own_lag = lag(began);
  lag_.store(figures->survey.own_lag, std::memory_order_relaxed);
  figures->survey.own_run_is_bulk = task.line_ == Line::bulk;
  const std::optional<Task::Next> next = call(task, began);
  if (next) requeue(task, *next, began);
  return next.has_value();
}

Duration IoThread::lag(Instant now) const {
  const auto* const first = static_cast<const Task*>(ready_.first_small());
  if (first == nullptr) return {};
  return std::min<Duration>(first->waited(now), kMostLagPerTask * ready_.size());
}

void IoThread::requeue(Task& task, const Task::Next& next, Instant began) {
  worked_at_ = clock_now();
  if (!scheduler_.has_had_bulk_ && figures->occupancy.note_run(began, worked_at_))
    scheduler_.note_load(worked_at_);

  // A large copy is bulk work, wherever it queued. But overdue tasks pay for all that they do, or
  // they could keep the thread.
  const bool overdue = task.line_ == Line::overdue;
  if (next.bulk_bytes > 0) {
    task.join(Line::bulk);
    scheduler_.note_bulk();
  }
  ready_.charge(overdue ? Line::overdue : task.line_, worked_at_ - began);
  if (--task.runs_in_line_ == 0) task.join(Line::small);
  if (next.line) task.join(*next.line);
  task.in_handshake_ = next.in_handshake;
  task.note_run(next.batch);
  if (task.has_lane()) in_bulk_ = task.line_ == Line::bulk;
  if (next.extra && next.bulk_bytes > 0 && worked_at_ - scheduler_.wide_at_.load() >= kSurveyEvery)
    scheduler_.wide_at_ = worked_at_;
  if (next.train && worked_at_ - scheduler_.train_at_.load() >= kSurveyEvery)
    scheduler_.train_at_ = worked_at_;
  if (next.fenced) scheduler_.spare_cores_->note_fence(worked_at_);
  figures->pinning.note_copy(next.bulk_bytes, worked_at_);
  if (next.finished) return finish(task);
  if (hand_over(task, wanted_place(task, next))) return;

  add_timer(task, next.at);
  if (next.again) {
    task.queued_at_ = Task::stamp(worked_at_);
    ready_.push_again(task, task.line_, next.bulk_bytes);
    ready_with_lanes_ += task.has_lane() ? 1 : 0;
  } else {
    task.spend(next.bulk_bytes);
  }
}

IoThread* IoThread::home_of(Task& task, Instant now) {
  task.lodges_ = task.may_lodge_ && scheduler_.is_quiet(now);
  return scheduler_.home(task.lane_, task.lodges_);
}

IoThread* IoThread::wanted_place(Task& task, const Task::Next& next) {
  if (next.move == Task::Move::home) return home_of(task, worked_at_);
  if (next.move == Task::Move::out)
    return scheduler_.find_room(task.lane_, Line::bulk, kAnyLoad, worked_at_);
  if (next.move == Task::Move::gather) return scheduler_.gathering_place(task.lane_, worked_at_);
  return next.join;
}

// A connection that has a thread to itself never moves, so a stream's bytes stay in one core's
// caches. Where several keep each other waiting, whichever is next goes.
IoThread* IoThread::roomier_place(Task& task, Instant now) {
  // Its home may not have been started when it was adopted.
  if (!task.has_run_ || (task.lodges_ && !scheduler_.is_quiet(now))) {
    task.has_run_ = true;
    return home_of(task, now);
  }
  Instant& crowded_out_at = crowded_out_at_[task.line_ == Line::bulk ? 1 : 0];
  if (task.lodges_ || ready_with_lanes_ == 0 || now - crowded_out_at < kSurveyEvery) return nullptr;
  const float load = load_.at(now);
  if (load <= 1) return nullptr;
  IoThread* const roomier = scheduler_.find_room(task.lane_, task.line_, load, now);
  if (roomier == nullptr) {
    crowded_out_at = now;
  } else {
    load_.shift(-1, now);
  }
  return roomier;
}

std::optional<Task::Next> IoThread::call(Task& task, Instant now) {
  const std::uint32_t events = std::exchange(task.events_, 0);
  if (events != 0) task.watched_ = 0;
  if (!std::exchange(is_watched_, true)) scheduler_.watchdog_.note_awake(now);
  running_ = &task;
  running_since_.store(now, std::memory_order_relaxed);
  std::uint64_t turn = ++turn_;

  Task::Next next;
  try {
    next = task.run(events);
  } catch (const std::bad_alloc&) {
    scheduler_.count_allocation_failure();
    next = task.handle_no_memory();
  } catch (const HeldUp&) {
    next = {.at = clock_now() + kRetryHeldUpAfter};
  }

  if (!turn_.compare_exchange_strong(turn, turn + 1)) {
    // Whatever else it has asked for, it will ask for again.
    task.post(Task::kBack | (next.finished ? Task::kLast : Task::kRun), nullptr);
    return std::nullopt;
  }
  running_since_.store(kNever, std::memory_order_relaxed);
  return next;
}

void IoThread::finish(Task& task) {
  STILE_CHECK(task.descriptor_ < 0);
  drop_timer(task);
  task.finished_ = true;
  // If it is on its way to the inbox, it is let go when it gets there.
  if ((task.mail_.fetch_or(Task::kPosted) & Task::kPosted) == 0) scheduler_.forget(task);
}

// It runs as soon as it is there, and so sets its watch and its timer again.
bool IoThread::hand_over(Task& task, IoThread* to) {
  if (to == nullptr || to == this) return false;
  task.unwatch();
  drop_timer(task);
  const std::shared_ptr<Task> kept = task.self_;  // From the next line on, it may finish there.
  task.thread_.store(to, std::memory_order_release);
  task.wake();
  return true;
}

// Where small work has been coming back sooner than a thread can sleep and wake, staying awake for
// it is no dearer, and quicker. Bulk work would only be read in smaller pieces.
// None of this if another thread could use the core.
Instant IoThread::stay_awake_until() const {
  const Instant polling = worked_at_ + scheduler_.busy_poll();
  if (survey().starved) return polling;
  const Duration expected = usual_wait_ < kSleepCost && !in_bulk_ ? 2 * kSleepCost : Duration();
  return std::max(polling, worked_at_ + expected);
}

void IoThread::wait_for_work() {
  load_.set(0, worked_at_);
  waiting_tasks_.store(0, std::memory_order_relaxed);
  waiting_in_bulk_.store(0, std::memory_order_relaxed);
  const Instant awake_until = stay_awake_until();
  Instant now = clock_now();
  for (; ready_.empty() && !has_mail() && !scheduler_.is_stopping(); now = clock_now()) {
    if (now >= awake_until) {
      sleep(now);
    } else if (now - polled_at_ >= kPollEvery || scheduler_.busy_poll() > Duration()) {
      poll(false);
    } else {
      os::spin_politely();
    }
  }
  if (now - worked_at_ >= kLongSleep) rested_at_ = now;
  usual_wait_ += (std::min(now - worked_at_, 4 * kSleepCost) - usual_wait_) / 8;
}

// Where work comes seldom, each piece would wake the thread once more by its timer. Where it comes
// often, that is cheaper than setting the clock twice for each.
void IoThread::sleep(Instant now) {
  const bool is_seldom = now - rested_at_ < 2 * kLongSleep;
  if (is_seldom) spare_wakeups(now);
  if (!ready_.empty()) return;
  set_clock(is_seldom);
  // If it is sure to be back so soon, the watchdog's alarm can be stopped then.
  const bool is_a_nap = clock_set_for_ <= now + kLongestNap;
  if (!is_a_nap && std::exchange(is_watched_, false)) scheduler_.watchdog_.note_asleep();
  asleep_.store(true);
  if (!has_mail()) poll(true);
  asleep_.store(false, std::memory_order_relaxed);
}

void IoThread::poll(bool block) {
  std::array<epoll_event, 64> events;
  // No timer runs ahead of bytes that came before it was due.
  Instant heard_until = std::max(polled_at_, worked_at_);
  const int sleep_ms = block ? longest_sleep_ms(heard_until) : 0;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), sleep_ms);
  if (block && count == 0) figures->pinning.note_pause();
  polled_at_ = clock_now();
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    if (event.data.ptr == &clock_) {
      clock_set_for_ = kNever;
      heard_until = polled_at_;
    } else if (event.data.ptr != &bell_) {
      Task& task = *static_cast<Task*>(event.data.ptr);
      task.events_ |= static_cast<std::uint16_t>(event.events);
      make_ready(task);
    }
  }
  if (std::cmp_less(count, events.size())) expire_timers(heard_until);
}

// A task never puts its timer off: it runs early, and asks again.
void IoThread::add_timer(Task& task, Instant at) {
  if (at == kNever) return;
  // Timers that fall together cost one wakeup.
  at += (kTimerGrain - at.time_since_epoch() % kTimerGrain) % kTimerGrain;
  if (at >= task.timer_) return;
  drop_timer(task);
  task.timer_ = at;
  // Most go at one end, and the way there leads through tasks that have long left the caches.
  const bool is_first = !timers_.empty() && at < timers_.begin()->timer_;
  timers_.insert(is_first ? timers_.begin() : timers_.end(), task);
}

void IoThread::drop_timer(Task& task) {
  if (task.timer_ != kNever) timers_.erase(timers_.iterator_to(task));
  task.timer_ = kNever;
}

// The first timers are put off if they have nothing to do, or brought forward if that may be done
// now.
void IoThread::spare_wakeups(Instant now) {
  while (!timers_.empty() && !timers_.begin()->away_) {
    Task& task = *timers_.begin();
    if (const Instant at = task.put_off_timer(task.timer_); at > task.timer_) {
      drop_timer(task);
      add_timer(task, at);
    } else if (may_trim(task, now)) {
      drop_timer(task);
      make_ready(task);
    } else {
      break;
    }
  }
}

bool IoThread::may_trim(Task& task, Instant now) {
  return !task.away_ && is_time_to_trim(task.timer_, now) && task.trims_at(task.timer_);
}

void IoThread::expire_timers(Instant now) {
  for (bool any = false; !timers_.empty(); any = true) {
    Task& task = *timers_.begin();
    if (task.timer_ > now && !(any && may_trim(task, now))) return;
    drop_timer(task);
    make_ready(task);
  }
}

void IoThread::set_clock(bool exactly) {
  const Instant first = timers_.empty() ? kNever : timers_.begin()->timer_;
  if (exactly ? first != clock_set_for_ : first < clock_set_for_)
    clock_.set(clock_set_for_ = first);
}

}  // namespace stile::node
