#include "control/inbox/release_queue.hpp"

#include <poll.h>
#include <sys/socket.h>

#include "os/thread.hpp"
#include "os/uncancellable.hpp"

namespace stile::control {
namespace {

constexpr int kBetweenLooksMs = 20;

/// A Unix socket says so only while three quarters of it are free. That is left for other requests.
bool has_room(const os::File& socket, int timeout_ms) {
  pollfd room{socket.get(), POLLOUT, 0};
  return ::poll(&room, 1, timeout_ms) > 0;
}

}  // namespace

void ReleaseQueue::add(const LoanRequest& request) noexcept try {
  const os::Uncancellable uncancellable;
  const std::lock_guard lock(mutex_);
  requests_.push_back(request);
  if (has_thread_ || send_some()) return;
  thread_ =
      os::start_thread<std::jthread>([this](const std::stop_token& stop) { send_the_rest(stop); });
  has_thread_ = true;
} catch (const std::exception&) {
  return;  // The next release tries again, and the file has them all for the connection's end.
}

bool ReleaseQueue::send_some() {
  for (; !requests_.empty() && has_room(socket_, 0); requests_.pop_back())
    ::send(socket_.get(), &requests_.back(), sizeof(LoanRequest), MSG_NOSIGNAL);
  return requests_.empty();
}

void ReleaseQueue::send_the_rest(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    if (!has_room(socket_, kBetweenLooksMs)) continue;
    const std::lock_guard lock(mutex_);
    if (!send_some()) continue;
    has_thread_ = false;
    return;
  }
}

}  // namespace stile::control
