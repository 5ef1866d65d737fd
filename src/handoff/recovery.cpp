#include "handoff/recovery.hpp"

#include <algorithm>
#include <utility>

#include "protocol/tuning.hpp"

namespace stile::handoff {
namespace {

/// A batch or a block that is cut short is sent again from its start. So a path that always breaks
/// within the first would move payload for ever.
constexpr unsigned kMostAttempts = 16;

}  // namespace

Recovery::Setback Recovery::assess(Errc code, const node::Aftermath& aftermath) noexcept {
  Setback setback{.code = code};
  if (std::exchange(advances_, aftermath.advances) != aftermath.advances &&
      attempts_ < kMostAttempts) {
    ++attempts_;
    setback.has_moved = true;
  }
  // Only a handle would end that presumption, and the sender's user cannot give it one.
  if (aftermath.presumed != 0)
    setback.starts_afresh =
        std::exchange(started_afresh_for_, aftermath.presumed) != aftermath.presumed;
  if (aftermath.is_forgotten || setback.starts_afresh) {
    setback.code = Errc::peer_failed;
    setback.detail = aftermath.is_forgotten ? ": it had forgotten this sender"
                                            : ": another process has taken over its address";
    setback.silence = kLongestTick;  // That is no silence, but it must not be tried for ever.
  } else if (code == Errc::peer_failed) {
    setback.has_stalled = aftermath.has_stalled;
    setback.silence = aftermath.has_stalled ? protocol::kProgressDeadline : protocol::kPeerDeadline;
  }
  return setback;
}

void Recovery::begin_outage(Instant now) noexcept {
  counted_to_ = now;
  counted_ = {};
}

Duration Recovery::uncounted(Instant now) const {
  return std::clamp<Duration>(now - counted_to_.value_or(now), {}, kLongestTick);
}

Duration Recovery::count(Instant now) noexcept {
  const Duration more = uncounted(now);
  counted_to_ = now;
  counted_ += more;
  return more;
}

}  // namespace stile::handoff
