#include "protocol/multipath/repeat_budget.hpp"

#include <algorithm>

#include "protocol/tuning.hpp"

namespace stile::protocol {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

/// So many bytes have to arrive for each that is repeated.
constexpr std::int64_t kEarnedPerRepeated = 16;
constexpr auto kAllowance = kEarnedPerRepeated * std::int64_t{RepeatBudget::kFreeBytes};
/// A port that fails takes many endpoints' work at once. No more than so many allowances of that
/// are held against the node.
constexpr std::int64_t kMostAllowancesOwed = 4;
/// Work crawls if it takes so long on a connection that delivers. Up to there, hedges shorten the
/// waits for TCP by more than their copies add.
constexpr Duration kCrawlingAfter = 2 * kTcpRecovery;
/// In a crawl, reports can be seconds apart.
constexpr Duration kCrawlRemembered = 2 * kPeerDeadline;
/// The connection may be dead.
constexpr Duration kLongestRefusal = kLongestPacingDelay;

}  // namespace

void RepeatBudget::earn(std::size_t arrived_bytes) {
  const std::int64_t repaid =
      std::min(static_cast<std::int64_t>(arrived_bytes), debt_.load(kRelaxed));
  if (repaid > 0) debt_.fetch_sub(repaid, kRelaxed);
}

void RepeatBudget::spend(std::size_t repeated_bytes) {
  const std::int64_t cost = kEarnedPerRepeated * static_cast<std::int64_t>(repeated_bytes);
  const std::int64_t room = kMostAllowancesOwed * kAllowance - debt_.load(kRelaxed);
  if (room > 0) debt_.fetch_add(std::min(cost, room), kRelaxed);
}

void RepeatBudget::observe_delivery(Instant since, Instant now) {
  if (since <= now - kCrawlingAfter && now + kCrawlRemembered > crawls_until_.load(kRelaxed))
    crawls_until_.store(now + kCrawlRemembered, kRelaxed);
}

bool RepeatBudget::allows_a_repeat(Instant since, Instant now) const {
  return now >= crawls_until_.load(kRelaxed) || debt_.load(kRelaxed) < kAllowance ||
         since <= now - kLongestRefusal;
}

}  // namespace stile::protocol
