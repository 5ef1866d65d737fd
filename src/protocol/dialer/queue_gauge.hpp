// Whether a node's dials meet a queue, on which lanes, and how long it is
// (journal/one-dial-schedule.md, journal/delay-for-each-lane.md).
//
// Only TCP's round trips on connections that were made show one, as the kernel measured them, so a
// silence or a slow thread shows none. The least of late is taken, and any answer can lower it. A
// delay on the way to one machine says nothing of the way to another, until several in a row have
// shown it. And each lane has to show its own, so a slow one never holds the others back.
#pragma once

#include <algorithm>
#include <array>

#include "protocol/tuning.hpp"
#include "stile/address.hpp"

namespace stile::protocol {

class QueueGauge {
 public:
  enum class Machine : std::uint64_t {};
  struct Port {
    Machine machine{};
    unsigned lane = 0;  ///< That machine's number for it.
  };
  struct Reading {
    Duration delay{};       ///< The round trip by way of the queue, or zero if there is none.
    bool is_fresh = false;  ///< A dial to that very machine has met it in the last two seconds.
  };

  /// If the lane `may_only_be_longer` than its peer's others, the queue does not count as met.
  void observe(Port to, Duration round_trip, Instant now, bool may_only_be_longer = false) {
    least_ever_ = std::min(least_ever_, round_trip);
    Lane& lane = lanes_.at(to.lane);
    if (round_trip <= lane.least || now - lane.observed_at >= kLongestDoubt) {
      set_least(lane, round_trip);
      lane.observed_at = now;
    }
    if (!is_queued(lane, now)) return;
    auto* place = std::ranges::find(witnesses_, to.machine, &Witness::machine);
    if (place == witnesses_.end()) place = std::ranges::min_element(witnesses_, {}, &Witness::at);
    if (place->machine != to.machine) *place = {to.machine};
    place->at = std::max(place->at, may_only_be_longer ? now - kPeerDeadline : now);
  }
  /// An answer took no longer. The connect may have had a wait for ARP in it. This says nothing of
  /// a queue that is only on the way to other machines.
  void observe_at_most(Port from, Duration round_trip, Instant now) {
    Lane& lane = lanes_.at(from.lane);
    if (round_trip < lane.least && read(from, now).delay > 0ns) set_least(lane, round_trip);
  }

  /// On the way to anywhere.
  [[nodiscard]] bool is_queued(Instant now) const {
    return std::ranges::any_of(lanes_, [&](const Lane& lane) { return is_queued(lane, now); });
  }
  [[nodiscard]] Reading read(Port to, Instant now) const {
    const Lane& lane = lanes_.at(to.lane);
    if (!is_queued(lane, now)) return {};
    // A queue that lanes share may have grown or shrunk since this one was last dialled.
    Lane latest = lane;
    for (const Lane& other : lanes_) {
      if (is_queued(other, now) && other.observed_at > latest.observed_at) latest = other;
    }
    const Duration delay = std::min(latest.least, kMostGrowth * lane.least);
    const auto is_remembered = [&](const Witness& each) { return now - each.at < kRemembered; };
    const auto* const own = std::ranges::find(witnesses_, to.machine, &Witness::machine);
    if (own != witnesses_.end() && is_remembered(*own))
      return {.delay = delay, .is_fresh = now - own->at < kPeerDeadline};
    return {.delay = std::ranges::all_of(witnesses_, is_remembered) ? delay : 0ns};
  }

 private:
  /// It outlasts a few searches in which every dial was lost.
  static constexpr Duration kRemembered = 4 * kPeerDeadline;
  /// Beyond this, another lane's queue is taken for a different one.
  static constexpr int kMostGrowth = 8;

  struct Lane {
    Duration least{};  // Of late.
    Instant observed_at{};
  };
  struct Witness {
    Machine machine{};
    Instant at = Instant{} - kRemembered;
  };

  /// A path that has always been long has no queue.
  [[nodiscard]] bool is_long(Duration trip) const {
    return trip >= kFabricGrace && trip / 2 >= least_ever_;
  }
  [[nodiscard]] bool is_queued(const Lane& lane, Instant now) const {
    return is_long(lane.least) && now - lane.observed_at < kRemembered;
  }
  // Lanes that were late together may have shared their queue, and some are seldom dialled.
  void set_least(Lane& lane, Duration trip) {
    if (is_long(lane.least) && !is_long(trip)) {
      lanes_ = {};
      witnesses_ = {};
    }
    lane.least = trip;
  }

  Duration least_ever_ = kLongestTimeout / 2;  // A node may have begun behind a long queue.
  std::array<Lane, kMaxLanes> lanes_{};
  std::array<Witness, 3> witnesses_{};  // The latest machines that were reached late.
};

}  // namespace stile::protocol
