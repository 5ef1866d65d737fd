#include "movers/cuda/puller.hpp"

#include <pthread.h>
#include <sys/prctl.h>

#include <new>
#include <system_error>
#include <utility>

#include "os/thread.hpp"

namespace stile::movers::cuda {

void Puller::attach(os::File socket) {
  const std::lock_guard lock(mutex_);
  if (!is_closed_ && !has_thread_) socket_ = std::move(socket);
}

void Puller::close() noexcept {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_closed_, true)) return;
  if (socket_) {
    std::ignore = send(socket_, &kClosing, sizeof kClosing);
    ::shutdown(socket_.get(), has_thread_ ? SHUT_RD : SHUT_RDWR);
  }
  changed_.notify_all();
}

void Puller::begin() {
  const std::lock_guard lock(mutex_);
  outcome_ = Outcome::failed;
  if (is_closed_) return;
  try {
    if (!has_thread_)
      os::start_thread([self = shared_from_this(), &work = loan_.work()] {
        self->serve(work);
      }).detach();
  } catch (const std::system_error&) {
    return;
  }
  has_thread_ = true;
  outcome_ = Outcome::under_way;
  changed_.notify_all();
}

Puller::Outcome Puller::take_outcome() {
  const std::lock_guard lock(mutex_);
  return outcome_ == Outcome::under_way ? outcome_ : std::exchange(outcome_, Outcome::landed);
}

void Puller::serve(DeviceWork& work) {
  ::pthread_setname_np(::pthread_self(), "stile-puller");
  ::prctl(PR_SET_TIMERSLACK, 1000UL);
  {
    std::unique_lock lock(mutex_);
    for (;;) {
      changed_.wait(lock, [&] { return is_closed_ || outcome_ == Outcome::under_way; });
      if (is_closed_) break;
      lock.unlock();
      const Outcome outcome = carry_out(work);
      if (work.has_failed()) break;  // The step may yet write, so it never ends.
      lock.lock();
      outcome_ = outcome;
      gate_->wake();
    }
  }
  work.close_imports();
  if (socket_) ::shutdown(socket_.get(), SHUT_RDWR);
}

Puller::Outcome Puller::carry_out(DeviceWork& work) try {
  const Read& first = step_.reads.front();
  const bool is_for_a_device = first.to.device != 0;
  if (is_for_a_device && !work.use(first.to.device - 1)) return Outcome::failed;
  if (!step_.is_from_a_device()) return land(work, work.host_buffer());

  Answer answer = ask(is_for_a_device && can_import_);
  if (answer.where == Answer::Where::device && is_for_a_device) {
    if (const DeviceWork::Address buffer = work.import(answer.handle)) return land(work, buffer);
    can_import_ = false;  // The two devices have no path, or one process cannot see the other's.
    answer = ask(false);
  }
  if (answer.where != Answer::Where::host) return Outcome::failed;
  for (Read& read : step_.reads) {
    read.from = {.address = answer.host_address};
    answer.host_address += read.to.size();
  }
  return Outcome::on_peers_host;
} catch (const std::bad_alloc&) {
  return Outcome::failed;
}

Answer Puller::ask(bool can_import) {
  request_.device = static_cast<std::uint32_t>(step_.reads.front().from.key);
  request_.can_import = can_import ? 1 : 0;
  std::size_t count = 0;
  for (const auto& [from, to] : step_.reads)
    request_.sources.at(count++) = {from.address, to.size(), from.stride};
  Answer answer;
  const bool is_answered =
      socket_ && send(socket_, &request_, offsetof(Request, sources) + count * sizeof(Source)) &&
      receive(socket_, answer) == sizeof answer;
  return is_answered ? answer : Answer();
}

Puller::Outcome Puller::land(DeviceWork& work, DeviceWork::Address buffer) {
  places_.clear();
  for (const Read& read : step_.reads) places_.push_back(read.to);
  return work.copy(*gate_, places_, buffer, memory::Direction::to_device, step_.expires)
             ? Outcome::landed
             : Outcome::failed;
}

}  // namespace stile::movers::cuda
