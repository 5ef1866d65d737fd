#include "node/peers/queue_budget.hpp"

#include "os/heap.hpp"

namespace stile::node {
namespace {

/// Roughly what a share's operations take of the heap.
constexpr std::size_t kShareBytes = 120 * QueueBudget::kShare;
/// Some 30 MiB.
constexpr std::size_t kWorthTrimming = (std::size_t{1} << 18U) / QueueBudget::kShare;
/// By then most endpoints have freed their buffers.
constexpr Duration kTrimAfter = std::chrono::milliseconds(1500);
/// The rest have taken no longer than this, with a reset and a busy thread.
constexpr Duration kLongestRecovery = std::chrono::seconds(10);

}  // namespace

bool QueueBudget::borrow(std::size_t shares, Pace pace, bool regardless) {
  const bool is_bounded = pace != Pace::prompt && !regardless;
  std::atomic<std::size_t>& account = pace == Pace::behind ? lent_behind_ : lent_;
  std::size_t lent = account.load();
  do {
    if (is_bounded && lent + shares > most_) return false;
  } while (!account.compare_exchange_weak(lent, lent + shares));
  const std::size_t in_all = pace == Pace::behind ? lent_ += shares : lent + shares;
  if (in_all > peak_) peak_ = in_all;
  if (in_all > most_ever_) most_ever_ = in_all;
  return true;
}

void QueueBudget::change_pace(std::size_t shares, Pace from, Pace to) {
  if (from == Pace::behind) lent_behind_ -= shares;
  if (to == Pace::behind) lent_behind_ += shares;
}

// Once a trim is called for, it waits for the rest of the backlog to go, but not for new ones.
void QueueBudget::repay(std::size_t shares, Pace pace) {
  if (pace == Pace::behind) lent_behind_ -= shares;
  const std::size_t lent = lent_ -= shares;
  const bool is_due = trim_at_.load() != kNever;
  if (is_due ? lent >= least_ : lent + kWorthTrimming > peak_) return;
  peak_ = least_ = lent;
  recovering_until_ = clock_now() + kLongestRecovery;
  call_for_trim();
}

void QueueBudget::handle_freed() {
  if (clock_now() < recovering_until_.load()) call_for_trim();
}

void QueueBudget::call_for_trim() {
  const Instant at = clock_now() + kTrimAfter;
  if (trim_at_.exchange(at) == kNever) set_timer(at);
}

Task::Next QueueBudget::run(std::uint32_t /*events*/) {
  Instant at = trim_at_;
  if (clock_now() < at || !trim_at_.compare_exchange_strong(at, kNever)) return {.at = at};
  os::trim_heap(most_ever_ * kShareBytes);
  return {};
}

}  // namespace stile::node
