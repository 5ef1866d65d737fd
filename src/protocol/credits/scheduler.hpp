// Who may send bulk bytes to a node whose link is contested (docs/internals/credits.md).
//
// Its members are the endpoints that put to the node, and the node's own that get. Each counts the
// payload that it has ever sent or asked for, and is named a limit for that count. The scheduler
// raises limits, a quantum at a time, so that what is yet to come stays within the link's budget.
//
// It decides only when bytes first leave. It has no sockets or clock, and takes no memory.
#pragma once

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <mutex>

#include "protocol/credits/cards.hpp"
#include "protocol/credits/credit_link.hpp"
#include "protocol/credits/link_budget.hpp"
#include "protocol/wire.hpp"
#include "values/priority.hpp"

namespace stile::protocol {

/// One for a node. Any thread may call it, but the calls for one member must not overlap.
class CreditScheduler {
 public:
  class Member : public boost::intrusive::list_base_hook<> {
   public:
    explicit Member(CreditScheduler& scheduler) : scheduler_(scheduler) {}
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member() { scheduler_.leave(*this); }

    [[nodiscard]] CreditScheduler& scheduler() const { return scheduler_; }
    /// Whether its credit has changed since this was last asked.
    [[nodiscard]] bool take_news() { return has_news_.load() && has_news_.exchange(false); }

   private:
    friend CreditScheduler;

    [[nodiscard]] std::uint64_t unused_bytes() const;

    CreditScheduler& scheduler_;
    std::atomic<bool> has_news_{false};
    // Under the scheduler's lock.
    Waker waker_;
    wire::Demand demand_;
    Priority priority_ = Priority::normal;
    CardLanes card_ = 0;  // For its unused credit. Zero: it spreads that over its lanes.
    std::uint64_t limit_ = 0;
    std::uint64_t began_in_ = 0;   // The turn in which its train began,
    std::uint64_t served_in_ = 0;  // and the last that it had.
    Instant heard_at_{};
    Instant moved_at_{};  // When it last used credit, or got some after having none.
    std::uint32_t trickled_in_ = 0;
  };

  explicit CreditScheduler(const CreditTuning& tuning = {}) : tuning_(tuning), budget_(tuning) {}

  // These four take no lock, so a link that is not contested costs a read only a few loads.
  [[nodiscard]] bool is_metering(Instant now) const { return now < metering_until_.load(); }
  /// So many have arrived, by any connection.
  void observe_bytes(std::size_t count, Instant now, CardLanes card = 1);
  /// A bundle, or the replies to one, that the network has taken so long to bring in part.
  [[nodiscard]] bool is_trickle(Duration time, Duration round_trip) const {
    return time >= tuning_.trickle_time + 2 * round_trip;
  }
  [[nodiscard]] std::size_t piece_bytes() const { return tuning_.piece_bytes; }

  /// `sends_to_many` is as in CreditLink.
  void handle_trickle(Member& member, Priority priority, Instant now, bool sends_to_many = false);
  /// `demand.sent` have arrived, or begun to. Until its next call, or its end, the member's
  /// `waker` is called whenever it has news.
  void handle_demand(Member& member, const wire::Demand& demand, Priority priority, Waker waker,
                     Instant now);
  /// What to tell a member, or with null, a sender that has made no demand.
  [[nodiscard]] wire::BulkCredit credit_of(const Member* member, Instant now);

 private:
  /// Of those that could use credit now.
  struct Census {
    std::uint64_t unused_bytes = 0;
    std::array<std::uint64_t, kMaxLanes> due_bytes{};  ///< By each card's first lane.
    Member* first = nullptr;
    std::array<Member*, kPriorities> oldest{};      ///< Of each class,
    std::array<std::size_t, kPriorities> counts{};  ///< which has so many.
    bool is_short = false;
  };

  void leave(Member& member);
  void advance(Instant now);
  void share_out(Instant now);
  [[nodiscard]] Census take_census(Instant now);
  [[nodiscard]] Member& choose(const Census& census);
  [[nodiscard]] CardLanes emptiest(const BusyCards::List& cards, const Census& census) const;
  [[nodiscard]] bool goes_before(const Member& one, const Member& other) const;
  static void tell(Member& member);

  const CreditTuning tuning_;
  std::atomic<Instant> awake_until_{};
  std::atomic<Instant> metering_until_{};
  alignas(64) std::atomic<std::uint64_t> bytes_{0};
  BusyCards cards_;

  std::mutex mutex_;
  LinkBudget budget_;
  boost::intrusive::list<Member> members_;  // Those that have bytes to come.
  std::uint64_t turn_ = 0;
  std::uint64_t credits_given_ = 0;
  bool is_short_ = false;
  Instant census_due_{};
};

}  // namespace stile::protocol
