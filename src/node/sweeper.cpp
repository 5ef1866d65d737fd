#include "node/sweeper.hpp"

#include <malloc.h>

#include "node/session.hpp"

namespace stile::node {
namespace {

/// An origin that we hang up on has not left: it may be stopped, and would find itself a
/// stranger. It gets a little longer than TCP's keep-alive gives one that has vanished.
constexpr std::chrono::minutes kBenefitOfDoubt{10};

/// It is the application's heap too, and trimming it takes milliseconds, so it is done only for
/// much.
constexpr std::size_t kWorthTrimmingBytes = 16 << 20;

/// glibc gives the system back only what is free at the very top of a heap, unless it is asked.
void trim_heap() {
#ifdef __GLIBC__
  ::malloc_trim(0);
#endif
}

}  // namespace

Task::Next Sweeper::run(std::uint32_t /*events*/) {
  const Instant now = clock_now();
  // Two sweeps close together would take any origin that waits at a fence for stuck.
  if (now < next_sweep_) return {.at = next_sweep_};
  if (unswept_.empty()) unswept_ = roster_.origins();

  while (!unswept_.empty()) {
    if (const auto session = roster_.forget_if_gone(unswept_.back(), now - linger_)) {
      const Session::Access target(*session);
      if (target->evict_if_stuck()) target.note_hangup(now + kBenefitOfDoubt);
      if (session.use_count() == 1) freed_bytes_ += target->most_heap_bytes();
    }
    if (freed_bytes_ >= kWorthTrimmingBytes) {
      freed_bytes_ = 0;
      trim_heap();
    }
    unswept_.pop_back();
    if (!unswept_.empty() && clock_now() >= now + kLongTurn) return {.again = true};
  }
  unswept_.shrink_to_fit();
  next_sweep_ = clock_now() + linger_ / 4;
  return {.at = next_sweep_};
}

}  // namespace stile::node
