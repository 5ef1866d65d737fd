#include "progress.hpp"

#include <pthread.h>

#include <array>
#include <csignal>
#include <memory>

namespace stile::fabric {
namespace {

/// Stile refuses work while a million completions lie unread. It must never get to, or it could
/// refuse the second half of one libfabric operation.
constexpr std::size_t kMostParts = 1'000'000;
/// The rest is kept for peers that have few, so that a stuck one cannot shut them out.
constexpr std::size_t kSharedParts = 1U << 19U;
constexpr std::size_t kFewParts = 256;

}  // namespace

Progress::~Progress() {
  if (!thread_.joinable()) return;
  {
    const auto held = lock();
    stopping_ = true;
  }
  needed_.notify_one();
  wake();
  thread_.join();
}

void Progress::collect() noexcept {
  while (expected_ > 0) {
    std::array<Completion, 32> batch;
    const std::size_t count = completions_.poll(batch);
    expected_ -= count;
    for (const Completion& completion : std::span(batch).first(count)) {
      std::bit_cast<Recipient*>(completion.tag)->complete(completion);
    }
    if (count < batch.size()) return;
  }
}

bool Progress::has_room(std::size_t own_parts) const {
  return parts_ < (own_parts < kFewParts ? kMostParts : kSharedParts);
}

void Progress::start_thread() {
  if (thread_.joinable()) return;
  // It inherits the mask. Signals are for the application's threads, but for its own faults.
  sigset_t blocked;
  sigset_t before;
  sigfillset(&blocked);
  for (const int own : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGPROF}) sigdelset(&blocked, own);
  pthread_sigmask(SIG_SETMASK, &blocked, &before);
  const auto restore = [](const sigset_t* mask) { pthread_sigmask(SIG_SETMASK, mask, nullptr); };
  const std::unique_ptr<sigset_t, decltype(restore)> restorer(&before, restore);
  thread_ = std::thread([this] { run(); });
}

void Progress::hold() {
  if (held_++ == 0) needed_.notify_one();
}

void Progress::run() {
  auto locked = lock();
  for (;;) {
    needed_.wait(locked, [this] { return stopping_ || held_ > 0; });
    if (stopping_) return;
    const std::uint32_t seen = doorbell_.rings();
    collect();
    if (held_ == 0) continue;
    locked.unlock();
    doorbell_.wait(seen, std::chrono::hours(1));
    locked.lock();
  }
}

}  // namespace stile::fabric
