#include "protocol/credits/link_budget.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace stile::protocol {
namespace {

/// A queue of this length gains little over TCP's own.
constexpr Duration kLongestSlack = 32ms;
/// Nor is the queue ours if more slack than budget is needed for so many samples.
constexpr unsigned kMostSamplesWithSlack = 3;
/// For so long, a rate that the link has shown proves that it is not full at a lower one.
constexpr Duration kRateRemembered = 4s;
constexpr Duration kLongestSample = 4s;
constexpr unsigned kSamplesInMean = 8;
/// Each attempt that fails leaves the link partly idle for a moment.
constexpr Duration kShortestCreditBackoff = 1s;
constexpr Duration kLongestCreditBackoff = 8s;
constexpr Duration kSuccessAfter = 2s;

}  // namespace

std::uint64_t LinkBudget::base_bytes() const {
  return std::max<std::uint64_t>(rate_.bytes_in(kQueueTime), 2 * cards_ * tuning_.piece_bytes);
}

std::uint64_t LinkBudget::quantum_bytes() const {
  const std::uint64_t pieces = base_bytes() / 4 / cards_ / tuning_.piece_bytes;
  return std::clamp<std::uint64_t>(pieces, 1, 64) * tuning_.piece_bytes;
}

void LinkBudget::advance(std::uint64_t arrived_bytes, std::size_t contenders, bool is_short,
                         Instant now) {
  // One thread's `now` may be a little behind another's.
  const Duration elapsed = std::max(now, advanced_at_) - advanced_at_;
  advanced_at_ += elapsed;
  const std::uint64_t delivered_bytes =
      arrived_bytes - std::exchange(arrived_bytes_, arrived_bytes);
  if (elapsed >= kMemory) state_ = State::asleep;
  if (!is_awake()) return;

  if (is_metering()) {
    follow_slack(delivered_bytes, elapsed, is_short);
    if (slack_bytes() > std::max(rate_.bytes_in(kLongestSlack), 4 * base_bytes()))
      return give_up(now);
  }
  sample_.most_contenders = std::max(sample_.most_contenders, contenders);
  const Duration length = now - sample_.began;
  const bool has_enough =
      arrived_bytes - sample_.bytes_before >= tuning_.sample_pieces * tuning_.piece_bytes;
  if (length >= (has_enough ? tuning_.sample_time : kLongestSample)) end_sample(now);
}

// It aims a little under the link's rate, so that a full link works its slack off.
void LinkBudget::follow_slack(std::uint64_t delivered_bytes, Duration elapsed, bool is_short) {
  const Rate aim = rate_ / 32 * 31;
  // A long gap is more likely a pause of ours. If not, there will be more of them.
  const auto due = static_cast<std::int64_t>(aim.bytes_in(std::min(elapsed, 2 * time())));
  const std::int64_t missed =
      is_short ? due - static_cast<std::int64_t>(delivered_bytes) : -due / 4;
  // Bytes come in lumps, which a little room below zero evens out.
  slack_bytes_ = std::max(slack_bytes_ + missed / 2, -static_cast<std::int64_t>(base_bytes() / 2));
}

// If this node sends to many, its senders most likely do too. A metered train would then lose to
// their others in their own queues, so only a difference of priority is worth credits.
void LinkBudget::handle_trickle(std::size_t priority_index, bool sends_to_many, Instant now) {
  if (!is_awake()) {
    if (now < backs_off_until_) return;
    state_ = State::watching;
    is_first_sample_ = true;
    mean_samples_ = 0;
    begin_sample(now);
  }
  if (!sends_to_many) ++sample_.trickling;
  sample_.priorities |= 1U << priority_index;
}

void LinkBudget::begin_sample(Instant now) {
  sample_ = {.number = sample_.number + 1, .began = now, .bytes_before = arrived_bytes_};
}

void LinkBudget::end_sample(Instant now) {
  const std::uint64_t bytes = arrived_bytes_ - sample_.bytes_before;
  const Rate rate = Rate::of(bytes, now - sample_.began);
  // What has waited in the sockets, for us or for a lost packet, swells a few samples. It was
  // missing from earlier ones, and so does not swell their mean.
  mean_samples_ = std::min(mean_samples_ + 1, kSamplesInMean);
  mean_rate_ = mean_rate_ / mean_samples_ * (mean_samples_ - 1) + rate / mean_samples_;
  const Rate sure_rate = std::min({rate, last_rates_[0], last_rates_[is_metering() ? 1 : 0]});
  last_rates_ = {rate, last_rates_[0]};
  const bool is_contested = is_metering() ? std::max(sample_.most_contenders, sample_.trickling) >=
                                                std::min<std::size_t>(2, tuning_.least_contenders)
                                          : sample_.trickling >= tuning_.least_contenders ||
                                                std::popcount(sample_.priorities) > 1;
  if (!is_contested) {
    state_ = State::asleep;
  } else if (is_metering()) {
    follow_rate(rate, std::min(sure_rate, mean_rate_));
    if (sure_rate >= rate_ / 16 * 15) rate_shown_at_ = now;
    if (samples_with_slack_ >= kMostSamplesWithSlack) give_up(now);
  } else if (!std::exchange(is_first_sample_, false) && is_full(sure_rate, now)) {
    state_ = State::metering;
    rate_ = sure_rate;
    slack_bytes_ = samples_with_slack_ = 0;
    steady_rate_ = Rate(0);
    metering_since_ = rate_shown_at_ = now;
  }
  begin_sample(now);
}

bool LinkBudget::is_full(Rate rate, Instant now) const {
  return rate >= rate_ / 16 * 15 || now - rate_shown_at_ >= kRateRemembered;
}

// If half as much budget again brings no more, the link is full, whatever it once seemed to carry.
void LinkBudget::follow_rate(Rate rate, Rate sure_rate) {
  rate_ = std::max(rate_, sure_rate);
  const auto slack = static_cast<std::int64_t>(slack_bytes());
  const auto base = static_cast<std::int64_t>(base_bytes());
  const bool is_steady = std::min(rate, steady_rate_) >= std::max(rate, steady_rate_) / 32 * 31;
  if (!is_steady || slack <= steady_slack_bytes_) {
    steady_rate_ = rate;
    steady_slack_bytes_ = slack;
  } else if (2 * (base + slack) >= 3 * (base + steady_slack_bytes_)) {
    rate_ = std::max(rate, steady_rate_);
    // The slack so far has chased a rate that does not exist, and so is no reason to give up.
    slack_bytes_ = steady_slack_bytes_ = std::min(steady_slack_bytes_, base);
  }
  samples_with_slack_ = slack_bytes_ > base ? samples_with_slack_ + 1 : 0;
}

void LinkBudget::give_up(Instant now) {
  state_ = State::asleep;
  backoff_ = now - metering_since_ >= kSuccessAfter
                 ? 0ns
                 : std::clamp(4 * backoff_, kShortestCreditBackoff, kLongestCreditBackoff);
  backs_off_until_ = now + backoff_;
}

}  // namespace stile::protocol
