#include "mooncake/deferred.hpp"

#include <fmt/core.h>

#include "os/thread.hpp"

namespace stile::mooncake {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestPause = 2ms;
constexpr Duration kLongestPause = 1s;
/// However many there are, the thread sleeps this much longer than it works.
constexpr int kPauseForWork = 4;

}  // namespace

bool Deferred::is_ready() {
  const std::lock_guard lock(mutex_);
  if (is_closed_ || thread_.joinable()) return !is_closed_;
  try {
    thread_ = os::start_thread([this] { tend(); });
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

void Deferred::add(std::shared_ptr<Call> call) {
  const std::lock_guard lock(mutex_);
  if (is_closed_) return;
  added_.push_back(std::move(call));
  if (std::exchange(is_idle_, false)) changed_.notify_one();
}

void Deferred::close() {
  std::unique_lock lock(mutex_);
  is_closed_ = true;
  added_.clear();
  changed_.notify_one();
  std::thread last = std::move(thread_);
  lock.unlock();
  if (last.joinable()) last.join();
}

void Deferred::tend() {
  Calls calls;
  std::unique_lock lock(mutex_);
  while (true) {
    is_idle_ = calls.empty() && added_.empty();
    changed_.wait(lock, [&] { return is_closed_ || !is_idle_; });
    if (is_closed_) return;
    calls.splice(calls.end(), added_);
    lock.unlock();
    const Instant began_at = steady_now();
    calls.remove_if([](const std::shared_ptr<Call>& call) {
      if (!advance(*call)) return false;
      call->take_commitment();
      return true;
    });
    const Duration pause = kPauseForWork * (steady_now() - began_at);
    lock.lock();
    changed_.wait_for(lock, std::clamp(pause, kShortestPause, kLongestPause),
                      [&] { return is_closed_; });
  }
}

bool Deferred::advance(Call& call) {
  try {
    if (!call.request_->wait_for_guess({})) return false;
    if (!call.request_->is_pending()) return true;
    if (!call.bind_for({})) return false;
    if (*call.binding_) {
      call.start(call.local_);  // A copy, in case it has to be tried again.
    } else {
      const Error& why = call.binding_->error();
      call.request_->give_up(
          why.with_message(fmt::format("it could not begin: {}", why.message())));
    }
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }
}

}  // namespace stile::mooncake
