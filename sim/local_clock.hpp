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
    const std::array rates{kSlowestTicks, kFastestTicks, ticks_, ticks_};
    boot_ticks_ = rates[static_cast<std::size_t>(drift) % rates.size()];
  }

  [[nodiscard]] Instant now() const { return at(clock_.now()); }
  /// What it shows at that time of the world's.
  [[nodiscard]] Instant at(Instant time) const { return start_ + measure(time - Clock::kStart); }
  /// The clock of leases. Only its rate against the origin's matters, so it has both ends' slew.
  [[nodiscard]] Duration boot_time() const {
    return start_.time_since_epoch() + (clock_.now() - Clock::kStart) * boot_ticks_ / kTicks;
  }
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
  // Two clocks that are slewed by 10.05% in opposite ways, less the origin's own 1% here.
  static constexpr std::int64_t kSlowestTicks = 82'552;
  static constexpr std::int64_t kFastestTicks = 121'123;

  const Clock& clock_;
  Instant start_ = Clock::kStart;
  std::int64_t ticks_ = kTicks;  // In kTicks of the world's.
  std::int64_t boot_ticks_ = kTicks;
};

}  // namespace stile::sim
