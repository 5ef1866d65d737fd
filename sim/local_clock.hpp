// A machine's own clock, which is all that its protocol sees. No two agree on the time, or
// quite on how fast it passes.
#pragma once

#include "sim/world.hpp"

namespace stile::sim {

class LocalClock {
 public:
  explicit LocalClock(World& world) : clock_(world.clock) {
    if (world.random.one_in(4)) return;
    start_ = Instant(world.random.spread(Duration(1min), Duration(10'000h)));
    const auto drift = static_cast<std::int64_t>(world.random.spread(1, kTicks / 100));
    ticks_ += world.random.pick({-drift, drift});
  }

  [[nodiscard]] Instant now() const { return at(clock_.now()); }
  /// What it shows at that time of the world's.
  [[nodiscard]] Instant at(Instant time) const { return start_ + measure(time - Clock::kStart); }
  /// How long this clock takes a span to be.
  [[nodiscard]] Duration measure(Duration span) const { return span * ticks_ / kTicks; }
  /// The world's time at which it first shows `local`, or later.
  [[nodiscard]] Instant when(Instant local) const {
    if (local == kNever) return kNever;
    const Duration span = std::max(local - start_, Duration::zero());
    return Clock::kStart + (span * kTicks + Duration(ticks_ - 1)) / ticks_;
  }

 private:
  static constexpr std::int64_t kTicks = 100'000;

  const Clock& clock_;
  Instant start_ = Clock::kStart;
  std::int64_t ticks_ = kTicks;  // In kTicks of the world's.
};

}  // namespace stile::sim
