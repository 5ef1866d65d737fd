#include "protocol/admission/window.hpp"

#include <algorithm>
#include <cmath>

namespace stile::protocol {
namespace {

constexpr double kLeastSize = 1;
/// The size at which the delay of the onset is just on target.
constexpr double kSizeAtOnset = 4;
/// For each answer. A window that is in use halves in a round trip, or grows by a quarter.
constexpr double kShrink = 0.5;
constexpr double kGrowth = 0.25;
/// While the delay is far below its target.
constexpr double kFastGrowth = 1;
/// For each timeout, once no queue explains it. Work for dead peers fails only after its turn.
constexpr double kGrowthInSilence = 3;
constexpr int kScoreForOnset = 3;
constexpr int kHighestScore = 16;
/// A queue that has grown beyond the two seconds is as silent as an outage. So the later the last
/// answer was, the longer a silence is put down to that.
constexpr int kRoundTripsToDrain = 8;
constexpr Duration kLongestDrain = kPeerDeadline;

}  // namespace

Duration Window::target() const {
  if (!is_limited()) return onset_;
  return std::chrono::duration_cast<Duration>(onset_ * std::sqrt(kSizeAtOnset / size_));
}

Duration Window::timeout() const {
  return std::clamp(kRoundTripsPerTimeout * round_trip_, kHeartbeat, kPeerDeadline / 2);
}

bool Window::note_late(const Answer& answer, Instant now) {
  late_.note(answer.peer, answer.round_trip, now);
  return now < late_.agree_until();
}

void Window::observe(const Answer& answer, bool is_full, Instant now) {
  if (answer.delay < kNoQueue) drained_at_ = std::min(drained_at_, late_at_ + kStableAfter);
  if (!is_limited()) return weigh_onset(answer, now);
  round_trip_ += (answer.round_trip - round_trip_) / 4;
  // In a jam, answers may be too few to make witnesses.
  const bool counts = is_late(answer.delay) && (note_late(answer, now) || last_counted_) &&
                      (answer.is_busy || answer.is_lossy);
  last_counted_ = counts;
  if (counts) {
    size_ = std::max(kLeastSize, size_ - kShrink);
    confirm(answer, now);
  } else if (is_full) {
    size_ += answer.delay < target() / 4 ? kFastGrowth : kGrowth;
  }
}

void Window::confirm(const Answer& late, Instant now) {
  late_at_ = now;
  const Duration time =
      std::clamp(kRoundTripsToDrain * late.round_trip, kStableAfter, kLongestDrain);
  drained_at_ = std::max(drained_at_, now + time);
}

void Window::weigh_onset(const Answer& answer, Instant now) {
  // A pause or an outage makes late only what had been asked before its end.
  const auto persists = [&](Instant since) {
    return answer.is_kernels || now - answer.round_trip >= since;
  };
  if (answer.delay >= harmful_) {
    harmful_since_ = std::min(harmful_since_, now);
  } else if (now - answer.round_trip >= harmful_since_) {
    harmful_since_ = kNever;
  }
  if (!is_late(answer.delay)) {
    score_ = std::max(score_ - 1, 0);
    return;
  }
  if (now - late_at_ > kPeerDeadline) score_ = 0;
  if (score_ == 0) late_since_ = now;
  score_ = std::min(score_ + 1, kHighestScore);
  late_at_ = now;
  if (!note_late(answer, now) || !persists(late_since_) || score_ < kScoreForOnset) return;
  const bool is_harmful =
      harmful_ == onset_ || (answer.delay >= harmful_ && persists(harmful_since_));
  if (!answer.is_lossy && (!answer.is_busy || !is_harmful)) return;
  harmful_since_ = kNever;
  limited_since_ = now;
  score_ = 0;
  size_ = kLeastSize;
  last_counted_ = true;
  confirm(answer, now);
  round_trip_ = answer.round_trip;
}

// Silence says nothing of a queue. If no answer does either, the window quadruples in each timeout,
// so that any number of dead peers are soon out of the way.
void Window::handle_timeout(bool is_full, Instant now) {
  if (!is_limited() || !is_full || now < drained_at_) return;
  size_ += kGrowthInSilence;
  round_trip_ -= std::chrono::duration_cast<Duration>(round_trip_ * (kGrowthInSilence / size_));
}

void Window::relax(Instant now) {
  if (now >= drained_at_) size_ = 0;
}

}  // namespace stile::protocol
