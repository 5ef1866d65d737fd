#include "node/threads/spare_cores.hpp"

#include <new>

#include "values/knob.hpp"

namespace stile::node {
namespace {

/// One of the ticks in which Linux counts. A look takes some 50 us on 32 cores.
constexpr std::chrono::milliseconds kLookEvery{10};
/// An average over longer is mostly of the pause before a burst.
constexpr std::chrono::milliseconds kStaleAfter{100};

}  // namespace

void SpareCores::look(Instant now) noexcept try {
  if (now < looked_at_.load() + kLookEvery) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || now < looked_at_.load() + kLookEvery) return;
  const bool stale = now >= looked_at_.load() + kStaleAfter;
  const std::optional<float> idle = idle_.since_last_look(now);
  count_ = stale ? (KNOB("X_IDLE", 0) == 2 ? kAny : 0) : idle ? static_cast<unsigned>(*idle / KNOB("X_DIV", 2)) : kAny;
  looked_at_ = now;
} catch (const std::bad_alloc&) {
  count_ = 0;
}

unsigned SpareCores::count(Instant now) const {
  return now < looked_at_.load() + kStaleAfter ? count_.load() : 0;
}

}  // namespace stile::node
