// The times and sizes by which a fleet arranges itself. None bears on which bytes land.
#pragma once

#include <algorithm>
#include <cstdint>

#include "values/time.hpp"

namespace stile::weights {

using namespace std::chrono_literals;

/// A follower asks so often, and a search tries another member.
inline constexpr Duration kHeartbeat = 100ms;
/// An heir that has been silent for so long loses its place to any asker. It is less than
/// kSourceSilence, so the place of a dead relay is free when that one's own heir asks for it.
inline constexpr Duration kHeirSilence = 250ms;
inline constexpr Duration kSourceSilence = 400ms;
inline constexpr Duration kFollowerForgotten = 2s;
/// A source that has more, and answers, has so long to give some.
inline constexpr Duration kReadStall = 1500ms;
/// A break starves the whole line behind it, and only the member at the break should act. The
/// others look around after so long, in case a ring is too large to show by its depth.
inline constexpr Duration kStarvation = 5s;
/// If a referral has brought nothing for so long, its sender is asked to serve a guest.
inline constexpr Duration kReferralWait = 1s;
inline constexpr Duration kGuestStay = 2s;
/// With no progress for so long, a fetch begins again if a seed has another offer of its version.
inline constexpr Duration kOfferLost = 3s;
/// A fetch that has every byte gives its heir so long to finish too, since its process may exit.
inline constexpr Duration kHandover = 200ms;
/// An endpoint for messages or questions is closed once it has not been used for so long.
inline constexpr Duration kIdleRoute = 3s;

/// Prefixes that differ by less count as equal.
inline constexpr std::uint64_t kSlackBytes = 256 << 10;

/// Time for which this process did not run is nobody's silence. Whoever waits runs at least once a
/// heartbeat, so a longer `gap` since it last ran moves the start of its wait on.
[[nodiscard]] inline Instant excused(Instant since, Duration gap, Instant now) {
  return gap > 2 * kHeartbeat ? std::min(since + gap - kHeartbeat, now) : since;
}

}  // namespace stile::weights
