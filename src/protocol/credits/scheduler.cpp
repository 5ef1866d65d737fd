#include "protocol/credits/scheduler.hpp"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

namespace stile::protocol {
namespace {

/// One credit in so many goes to whoever has waited longest, whatever its class and size.
constexpr std::uint64_t kCreditsPerOldest = 8;
/// Within the class that is being served, nobody waits for more. With two, a block would be cut
/// off.
constexpr std::uint64_t kMostRounds = 3;
/// An origin takes what we write for proof that we hear it, and starts its two seconds again. So
/// only those get credit that we have heard so lately. One that waits asks after each kLapse.
constexpr Duration kHeardLately = kLapse + kHeartbeat;
/// Credit that has lain unused for so long, and for a few budgets' time, no longer counts.
constexpr Duration kShortestLapse = kSlowestTick;

}  // namespace

std::uint64_t CreditScheduler::Member::unused_bytes() const {
  return std::clamp(limit_, demand_.sent, demand_.wanted) - demand_.sent;
}

void CreditScheduler::observe_bytes(std::size_t count, Instant now, CardLanes card) {
  if (now >= awake_until_.load(std::memory_order_relaxed)) return;
  bytes_.fetch_add(count, std::memory_order_relaxed);
  cards_.observe(card, now);
}

void CreditScheduler::handle_trickle(Member& member, Priority priority, Instant now,
                                     bool sends_to_many) {
  const std::lock_guard lock(mutex_);
  advance(now);
  if (budget_.is_awake() && member.trickled_in_ == budget_.sample()) return;
  budget_.handle_trickle(index_of(priority), sends_to_many, now);
  member.trickled_in_ = budget_.sample();
  if (budget_.is_awake()) awake_until_ = now + LinkBudget::kMemory;
}

void CreditScheduler::handle_demand(Member& member, const wire::Demand& demand, Priority priority,
                                    Waker waker, Instant now) {
  const std::lock_guard lock(mutex_);
  advance(now);
  member.waker_ = waker;
  member.heard_at_ = now;
  if (!budget_.is_metering()) {
    member.has_news_ = true;
    return;
  }
  const bool has_moved = demand.sent > member.demand_.sent;
  const bool wants_more = demand.wanted > member.demand_.wanted;
  // Lanes overtake each other.
  if (demand.sent >= member.demand_.sent) {
    if (!member.is_linked()) member.served_in_ = ++turn_;
    if (!member.is_linked() || demand.train_from != member.demand_.train_from)
      member.began_in_ = ++turn_;
    member.demand_ = demand;
    member.priority_ = priority;
  }
  if (has_moved) member.moved_at_ = now;
  if (!member.is_linked()) members_.push_back(member);
  // A census is dear if there are thousands, all of whom keep asking.
  if (has_moved || wants_more || !is_short_ || now >= census_due_) share_out(now);
}

wire::BulkCredit CreditScheduler::credit_of(const Member* member, Instant now) {
  if (!is_metering(now)) return {};
  const std::lock_guard lock(mutex_);
  return {.limit = member != nullptr ? member->limit_ : 0,
          .quantum_bytes = static_cast<std::uint32_t>(budget_.quantum_bytes()),
          .lanes = member != nullptr ? member->card_ : CardLanes{}};
}

// Whoever is next has the credit with the next demand of anybody's.
void CreditScheduler::leave(Member& member) {
  const std::lock_guard lock(mutex_);
  if (member.is_linked()) members_.erase(members_.iterator_to(member));
  census_due_ = {};
}

void CreditScheduler::advance(Instant now) {
  const bool was_metering = budget_.is_metering();
  budget_.advance(bytes_.load(), members_.size(), is_short_, now);
  const Instant until = now + LinkBudget::kMemory;
  awake_until_ = budget_.is_awake() ? until : Instant();
  metering_until_ = budget_.is_metering() ? until : Instant();
  if (!was_metering || budget_.is_metering()) return;
  is_short_ = false;
  members_.clear_and_dispose([&](Member* member) {
    if (now - member->heard_at_ < kHeardLately) tell(*member);
  });
}

void CreditScheduler::share_out(Instant now) {
  census_due_ = now + LinkBudget::kQueueTime;
  const BusyCards::List cards = cards_.list(now);
  budget_.set_cards(cards.size());
  const std::uint64_t quantum_bytes = budget_.quantum_bytes();
  for (;;) {
    const Census census = take_census(now);
    is_short_ = census.is_short;
    if (census.first == nullptr || census.unused_bytes >= budget_.bytes()) return;
    Member& member = choose(census);
    const bool had_none = member.unused_bytes() == 0;
    if (had_none) member.moved_at_ = now;
    member.card_ = had_none ? emptiest(cards, census) : CardLanes{};
    member.limit_ = std::max(member.limit_, member.demand_.sent) + quantum_bytes;
    member.served_in_ = ++turn_;
    tell(member);
  }
}

CreditScheduler::Census CreditScheduler::take_census(Instant now) {
  members_.remove_if([&](const Member& each) {
    return each.demand_.sent == each.demand_.wanted || now - each.heard_at_ >= LinkBudget::kMemory;
  });
  const Duration slow_after = 2 * budget_.time();
  const Duration lapses_after = std::max(2 * slow_after, kShortestLapse);
  const std::uint64_t most_bytes = budget_.most_for_one();
  Census census;
  for (Member& each : members_) {
    const std::uint64_t unused_bytes = each.unused_bytes();
    const Duration still_for = now - each.moved_at_;
    if (still_for < lapses_after) {
      census.unused_bytes += unused_bytes;
      if (each.card_ != 0) census.due_bytes[std::countr_zero(each.card_)] += unused_bytes;
    }
    if (each.limit_ >= each.demand_.wanted || now - each.heard_at_ >= kHeardLately) continue;
    census.is_short = true;
    if (unused_bytes >= most_bytes || (unused_bytes > 0 && still_for >= slow_after)) continue;
    if (census.first == nullptr || goes_before(each, *census.first)) census.first = &each;
    Member*& oldest = census.oldest[index_of(each.priority_)];
    if (oldest == nullptr || each.served_in_ < oldest->served_in_) oldest = &each;
    ++census.counts[index_of(each.priority_)];
  }
  return census;
}

// Short trains may never cease to come. So within a class, each still has a part of an even share.
CreditScheduler::Member& CreditScheduler::choose(const Census& census) {
  const std::size_t its_class = index_of(census.first->priority_);
  Member* oldest = census.oldest[its_class];
  if (++credits_given_ % kCreditsPerOldest != 0)
    return turn_ - oldest->served_in_ >= kMostRounds * census.counts[its_class] ? *oldest
                                                                                : *census.first;
  for (Member* const each : census.oldest) {
    if (each != nullptr && each->served_in_ < oldest->served_in_) oldest = each;
  }
  return *oldest;
}

// Equals take turns.
CardLanes CreditScheduler::emptiest(const BusyCards::List& cards, const Census& census) const {
  if (cards.size() < 2) return 0;
  const auto due_bytes = [&](CardLanes card) { return census.due_bytes[std::countr_zero(card)]; };
  CardLanes best = cards[credits_given_ % cards.size()];
  for (const CardLanes each : cards) {
    if (due_bytes(each) < due_bytes(best)) best = each;
  }
  return best;
}

// A train's size includes what it has sent. By what is left, a sender that shows only a window of
// an endless train would always be first.
bool CreditScheduler::goes_before(const Member& one, const Member& other) const {
  const auto rank = [&](const Member& each) {
    const std::uint64_t bytes =
        std::min(each.demand_.wanted - each.demand_.train_from, tuning_.long_train_bytes);
    const bool is_long = bytes == tuning_.long_train_bytes;
    return std::tuple(-static_cast<int>(each.priority_), bytes / tuning_.piece_bytes,
                      is_long ? each.served_in_ : each.began_in_);
  };
  return rank(one) < rank(other);
}

void CreditScheduler::tell(Member& member) {
  member.has_news_ = true;
  member.waker_.call(member.waker_.driver);
}

}  // namespace stile::protocol
