#include "weights/pace.hpp"

#include <algorithm>

namespace stile::weights {
namespace {

constexpr Duration kPeriod = 500ms;
constexpr Duration kTrial = 150ms;
constexpr Duration kLongestTrial = 500ms;
constexpr double kMuchFaster = 1.3;

double rate_of(std::uint64_t bytes, Duration time) {
  return static_cast<double>(bytes) / std::chrono::duration<double>(time).count();
}

}  // namespace

void Pace::measure(const Stock& stock, std::uint64_t sources_bytes, Instant now) {
  if (period_) {
    const Duration time = now - period_->at;
    if (time < kPeriod) return;
    const std::uint64_t gained = stock.have_bytes - period_->have_bytes;
    bytes_per_second_ = rate_of(gained, time);
    // A backlog that a stall has left does not grow, and is no sign of a slow link.
    const bool falls_behind =
        sources_bytes == stock.total_bytes ||
        rate_of(sources_bytes - period_->sources_bytes, time) > kMuchFaster * bytes_per_second_;
    is_lagging_ = falls_behind && sources_bytes > stock.have_bytes + gained;
  }
  period_ = {now, stock.have_bytes, sources_bytes};
}

// A trial takes from the line, and the seed's own link is always a bottleneck. So the wait grows
// fourfold with each trial that is lost, and with each member that is nearer and tries first.
bool Pace::wants_trial(const Bottleneck& bottleneck, Instant now) {
  if (bottleneck.source != suspect_) {
    suspect_ = bottleneck.source;
    suspected_at_ = now;
    lost_trials_ = 0;
    acquitted_at_rate_.reset();
  }
  if (is_acquitted()) suspected_at_ = now;
  constexpr std::uint64_t kNeverMind = 8;
  const std::uint64_t nearer = std::clamp<std::uint64_t>(bottleneck.distance, 1, kNeverMind) - 1;
  const std::uint64_t steps = nearer + std::min<std::uint64_t>(lost_trials_, 3);
  return suspect_ != 0 && nearer + 1 < kNeverMind &&
         now - suspected_at_ >= kPeriod * (std::int64_t{1} << (2 * steps));
}

bool Pace::is_acquitted() const {
  return acquitted_at_rate_ && kMuchFaster * bytes_per_second_ > *acquitted_at_rate_;
}

void Pace::begin_trial(Instant now) {
  trial_began_at_ = now;
  suspected_at_ = now;
  ++lost_trials_;
  bytes_before_trial_.reset();
  first_landing_.reset();
}

bool Pace::has_trial_lapsed(Instant now) const {
  return now - trial_began_at_ >= kLongestTrial;
}

// The time to connect does not count.
std::optional<bool> Pace::judge_trial(std::uint64_t have_bytes, Instant now) {
  if (!bytes_before_trial_) bytes_before_trial_ = have_bytes;
  if (!first_landing_ && have_bytes > *bytes_before_trial_) first_landing_ = {now, have_bytes};
  if (!first_landing_) return has_trial_lapsed(now) ? std::optional(false) : std::nullopt;
  const Duration time = now - first_landing_->at;
  if (time < kTrial) return std::nullopt;
  const double rate = rate_of(have_bytes - first_landing_->have_bytes, time);
  // This member's own link has carried more, so it is the source's that is full.
  if (kMuchFaster * rate < bytes_per_second_) acquitted_at_rate_ = bytes_per_second_;
  const bool won = rate > kMuchFaster * bytes_per_second_;
  if (won) is_lagging_ = false;
  return won;
}

}  // namespace stile::weights
