#include "node/threads/task.hpp"

#include <sys/epoll.h>

#include <utility>

#include "node/threads/io_thread.hpp"

namespace stile::node {
namespace {

/// The short runs between a task's long ones, for acknowledgements and timers, are
/// part of the same work.
constexpr std::uint8_t kRunsCountedAsBulk = 64;

}  // namespace

void Task::post(std::uint8_t mail, Signals* signals) {
  if ((mail_.fetch_or(mail | kPosted) & kPosted) == 0) thread()->deliver(*this, signals);
}

void Task::set_timer(Instant at, Signals* signals) {
  Instant wanted = wanted_at_.load();
  while (at < wanted && !wanted_at_.compare_exchange_weak(wanted, at)) continue;
  post(0, signals);
}

void Task::join(Line line, std::uint8_t runs) {
  line_ = line;
  runs_in_line_ = line == Line::bulk ? kRunsCountedAsBulk : runs;
}

bool Task::watch(int fd, std::uint32_t events) {
  // One-shot, so that bytes for a task that is queued or parked wake nobody. A watch
  // that is no longer wanted costs one needless run at most.
  if ((events & ~watched_) == 0) return true;
  if (thread() == nullptr) return false;
  epoll_event event{.events = events | EPOLLONESHOT, .data = {.ptr = this}};
  const int change = descriptor_ < 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (epoll_ctl(thread()->epoll(), change, fd, &event) != 0) return false;
  descriptor_ = fd;
  watched_ = static_cast<std::uint16_t>(events);
  return true;
}

void Task::unwatch() {
  if (descriptor_ < 0) return;
  epoll_ctl(thread()->epoll(), EPOLL_CTL_DEL, std::exchange(descriptor_, -1), nullptr);
  watched_ = 0;
}

}  // namespace stile::node
