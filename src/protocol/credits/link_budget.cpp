#include "protocol/credits/link_budget.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace stile::protocol {
namespace {

/// A queue of this length gains little over TCP's own.
constexpr Duration kLongestSlack = 32ms;
/// Senders that need slack may have become faster, so more is asked of them this often.
constexpr unsigned kSamplesPerProbe = 8;
constexpr Duration kLongestSample = 4s;
/// Each attempt that fails leaves the link partly idle for a moment.
constexpr Duration kShortestCreditBackoff = 250ms;
constexpr Duration kLongestCreditBackoff = 16s;
constexpr Duration kSuccessAfter = 2s;

}  // namespace

std::uint64_t LinkBudget::base_bytes() const {
  return std::max<std::uint64_t>(rate_.bytes_in(kQueueTime), 2 * tuning_.piece_bytes);
}

std::uint64_t LinkBudget::quantum_bytes() const {
  const std::uint64_t pieces = base_bytes() / 4 / tuning_.piece_bytes;
  return std::clamp<std::uint64_t>(pieces, 1, 64) * tuning_.piece_bytes;
}

void LinkBudget::advance(Arrived arrived, std::size_t contenders, bool is_short, Instant now) {
  // One thread's `now` may be a little behind another's.
  const Duration elapsed = std::max(now, advanced_at_) - advanced_at_;
  advanced_at_ += elapsed;
  const std::uint64_t delivered_bytes = arrived.bytes - std::exchange(arrived_, arrived).bytes;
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
      arrived.bytes - sample_.before.bytes >= tuning_.sample_pieces * tuning_.piece_bytes;
  if (length >= (has_enough ? tuning_.sample_time : kLongestSample)) end_sample(now);
}

// It aims a little under the link's rate, so that a full link works its slack off.
void LinkBudget::follow_slack(std::uint64_t delivered_bytes, Duration elapsed, bool is_short) {
  const bool probes = samples_with_slack_ % kSamplesPerProbe == kSamplesPerProbe - 1;
  const Rate aim = probes ? rate_ / 8 * 9 : rate_ / 16 * 15;
  // A long gap is more likely a pause of ours. If not, there will be more of them.
  const auto due = static_cast<std::int64_t>(aim.bytes_in(std::min(elapsed, 2 * time())));
  const std::int64_t missed =
      is_short ? due - static_cast<std::int64_t>(delivered_bytes) : -due / 4;
  // Bytes come in lumps, which a little room below zero evens out.
  slack_bytes_ = std::max(slack_bytes_ + missed / 2, -static_cast<std::int64_t>(base_bytes() / 2));
  sample_.had_no_slack |= slack_bytes_ <= 0;
}

void LinkBudget::handle_trickle(unsigned priority_index, Instant now) {
  if (!is_awake()) {
    if (now < backs_off_until_) return;
    state_ = State::watching;
    is_first_sample_ = true;
    begin_sample(now);
  }
  ++sample_.trickling;
  sample_.priorities |= 1U << priority_index;
}

void LinkBudget::begin_sample(Instant now) {
  sample_ = {.number = sample_.number + 1, .began = now, .before = arrived_};
}

void LinkBudget::end_sample(Instant now) {
  const std::uint64_t bytes = arrived_.bytes - sample_.before.bytes;
  const Rate rate = Rate::of(bytes, now - sample_.began);
  // What has waited in the sockets through a pause of ours swells one sample, but not two.
  const Rate sure_rate = std::min(rate, std::exchange(last_rate_, rate));
  // Beside those that send unasked, the others would starve.
  const bool is_orderly = arrived_.unmetered_bytes - sample_.before.unmetered_bytes <= bytes / 8;
  const bool is_contested =
      is_metering()
          ? sample_.most_contenders >= std::min<std::size_t>(2, tuning_.least_contenders)
          : sample_.trickling >= tuning_.least_contenders || std::popcount(sample_.priorities) > 1;
  if (!is_contested || !is_orderly) {
    state_ = State::asleep;
  } else if (is_metering()) {
    rate_ = std::max(rate_, sure_rate);
    samples_with_slack_ = sample_.had_no_slack ? 0 : samples_with_slack_ + 1;
  } else if (!std::exchange(is_first_sample_, false)) {
    state_ = State::metering;
    rate_ = sure_rate;
    slack_bytes_ = samples_with_slack_ = 0;
    metering_since_ = now;
  }
  begin_sample(now);
}

// The link may also just have become slower. So after a long success it is measured anew at once.
void LinkBudget::give_up(Instant now) {
  state_ = State::asleep;
  backoff_ = now - metering_since_ >= kSuccessAfter
                 ? 0ns
                 : std::clamp(2 * backoff_, kShortestCreditBackoff, kLongestCreditBackoff);
  backs_off_until_ = now + backoff_;
}

}  // namespace stile::protocol
