#include "mooncake/clocks.hpp"

#include <algorithm>

namespace stile::mooncake {
namespace {

using namespace std::chrono_literals;

/// How far the rates of two oscillators may differ.
constexpr double kDrift = 0.001;
constexpr auto kLongestReading = 20us;
constexpr int kMostReadings = 4;
/// A peer can send any number, and sums must not overflow. No clock has run for 73 years.
constexpr Duration kFarthest = Duration::max() / 4;

Duration read(const Tuning& tuning, clockid_t clock) {
  if (tuning.read_clock) return tuning.read_clock(clock);
  timespec now{};
  ::clock_gettime(clock, &now);
  return std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec);
}

Duration share_of(double share, Duration time) {
  return std::chrono::ceil<Duration>(share * std::chrono::abs(time));
}

Duration advanced(Duration theirs, Duration since) {
  return std::clamp(theirs, -kFarthest, kFarthest) + since;
}

}  // namespace

Duration boot_time(const Tuning& tuning) {
  return read(tuning, CLOCK_BOOTTIME);
}

Duration unslewed_time(const Tuning& tuning) {
  for (int readings = 1;; ++readings) {  // The thread may be interrupted between the clocks.
    const Duration steady = read(tuning, CLOCK_MONOTONIC);
    const Duration suspended = read(tuning, CLOCK_BOOTTIME) - steady;
    const Duration moment = suspended + read(tuning, CLOCK_MONOTONIC_RAW);
    if (readings == kMostReadings || read(tuning, CLOCK_MONOTONIC) - steady < kLongestReading)
      return moment;
  }
}

Duration PeerClock::least_at(Duration moment) const {
  return advanced(least_.theirs, moment - least_.ours) - share_of(kDrift, moment - least_.ours);
}

Duration PeerClock::most_at(Duration moment) const {
  return advanced(most_.theirs, moment - most_.ours) + share_of(kDrift, moment - most_.ours);
}

void PeerClock::improve(const PeerClock& newer) {
  const Duration moment = newer.least_.ours;
  if (newer.least_at(moment) > least_at(moment)) least_ = newer.least_;
  if (newer.most_at(moment) < most_at(moment)) most_ = newer.most_;
  if (least_at(moment) > most_at(moment)) *this = newer;
}

}  // namespace stile::mooncake
