// The cards by which bulk bytes reach a node. Each has a queue of its own, so a budget that senders
// spread by chance leaves some of them idle. A credit therefore names the card to spend it on.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <boost/container/static_vector.hpp>

#include "protocol/credits/credit_link.hpp"
#include "protocol/credits/link_budget.hpp"
#include "stile/address.hpp"

namespace stile::protocol {

/// Any thread may call it.
class BusyCards {
 public:
  using List = boost::container::static_vector<CardLanes, kMaxLanes>;

  /// `card` has at least one lane.
  void observe(CardLanes card, Instant now) {
    Card& known = cards_[std::countr_zero(card)];
    known.lanes.store(card, std::memory_order_relaxed);
    known.busy_until.store(now + LinkBudget::kMemory, std::memory_order_release);
  }

  /// Those that have brought bytes lately, which a dead one has not.
  [[nodiscard]] List list(Instant now) const {
    List busy;
    for (const Card& each : cards_) {
      if (now < each.busy_until.load(std::memory_order_acquire))
        busy.push_back(each.lanes.load(std::memory_order_relaxed));
    }
    return busy;
  }

 private:
  struct Card {
    std::atomic<CardLanes> lanes{0};
    std::atomic<Instant> busy_until{};
  };

  static_assert(kMaxLanes <= 8 * sizeof(CardLanes));
  std::array<Card, kMaxLanes> cards_;  // By first lane.
};

}  // namespace stile::protocol
