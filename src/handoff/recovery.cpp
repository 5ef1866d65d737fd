#include "handoff/recovery.hpp"

#include <algorithm>
#include <utility>

#include "protocol/tuning.hpp"

namespace stile::handoff {
namespace {

/// A batch or a block that is cut short is sent again from its start. So a path that always breaks
/// within the first would move payload for ever.
constexpr unsigned kMostAttempts = 16;
/// Deadlines that are closer together share a last call, which dials every lane.
constexpr Duration kBetweenLastCalls = std::chrono::milliseconds(400);

}  // namespace

Recovery::Failure Recovery::assess(Errc code, const node::FailureReport& report) noexcept {
  Failure failure{.code = code};
  owed_ += std::exchange(excused_, {});
  silent_ = least_patience_ = {};
  patience_ = Duration::max();
  if (std::exchange(advances_, report.advances) != report.advances && attempts_ < kMostAttempts) {
    ++attempts_;
    failure.has_moved = true;
  }
  // Only a handle would end that presumption, and the sender's user cannot give it one.
  if (report.presumed != 0)
    failure.starts_afresh = std::exchange(started_afresh_for_, report.presumed) != report.presumed;
  if (report.is_forgotten || failure.starts_afresh) {
    failure.code = Errc::peer_failed;
    failure.detail = report.is_forgotten ? ": it had forgotten this sender"
                                         : ": another process has taken over its address";
    failure.silence = kLongestTick;  // That is no silence, but it must not be tried for ever.
  } else if (report.is_outdated) {
    failure.code = Errc::invalid_argument;  // No deadline is long enough for that.
  } else if (code == Errc::peer_failed) {
    failure.has_stalled = report.has_stalled;
    failure.silence = report.has_stalled ? protocol::kProgressDeadline : protocol::kPeerDeadline;
  }
  return failure;
}

void Recovery::begin_outage(Instant now) noexcept {
  counted_to_ = now;
  counted_ = silent_ = excused_ = owed_ = least_patience_ = {};
  patience_ = Duration::max();
}

Duration Recovery::tick(Instant now) const {
  return std::clamp<Duration>(now - counted_to_.value_or(now), {}, kLongestTick);
}

Duration Recovery::uncounted(Instant now) const {
  return excused_ + owed_ + tick(now);
}

Duration Recovery::count(Instant now, const node::FailureReport& report) noexcept {
  // Until the peer is asked again, the last verdict stands. A living one's short silences do not
  // add up: only the longest counts.
  const Duration silent =
      report.silence ? std::clamp<Duration>(*report.silence - silent_, {}, tick(now)) : tick(now);
  if (report.silence) silent_ += silent;
  excused_ += tick(now) - silent;
  const Duration more = silent + std::exchange(owed_, {});
  counted_to_ = now;
  counted_ += more;
  return more;
}

Duration Recovery::patience(Duration left, const node::FailureReport& report) noexcept {
  const Duration silence = std::max(silent_, report.silence.value_or(Duration()));
  if (silence >= patience_) least_patience_ = patience_ + kBetweenLastCalls;
  // Any more has no effect, and a deadline may be as long as there is.
  const Duration ahead = std::min<Duration>(left, 2 * protocol::kPeerDeadline);
  return patience_ = std::max(silence + ahead, least_patience_);
}

}  // namespace stile::handoff
