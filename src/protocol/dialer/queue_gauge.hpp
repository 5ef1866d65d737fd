// Whether a node's dials meet a queue, and how long it is (journal/one-dial-schedule.md).
//
// Only TCP's round trips on connections that were made count, as the kernel measured them, so a
// silence or a slow thread shows none. The least of late is taken. A delay on the way to one
// machine says nothing of the way to another, until several in a row have shown it.
#pragma once

#include <algorithm>
#include <array>

#include "protocol/tuning.hpp"

namespace stile::protocol {

class QueueGauge {
 public:
  enum class Machine : std::uint64_t {};
  struct Reading {
    Duration delay{};       ///< The round trip by way of the queue, or zero if there is none.
    bool is_fresh = false;  ///< A dial to that very machine has met it in the last two seconds.
  };

  /// If the lane `may_only_be_longer` than its peer's others, the queue does not count as met.
  void observe(Machine to, Duration round_trip, Instant now, bool may_only_be_longer = false) {
    if (round_trip <= least_ || now - observed_at_ >= kLongestDoubt) {
      least_ = round_trip;
      observed_at_ = now;
    }
    least_ever_ = std::min(least_ever_, round_trip);
    observe_at_most(round_trip);
    if (!is_queued(now)) return;
    auto* place = std::ranges::find(witnesses_, to, &Witness::machine);
    if (place == witnesses_.end()) place = std::ranges::min_element(witnesses_, {}, &Witness::at);
    if (place->machine != to) *place = {to};
    place->at = std::max(place->at, may_only_be_longer ? now - kPeerDeadline : now);
  }
  /// A later round trip took no longer. The first may have had a wait for ARP in it.
  void observe_at_most(Duration round_trip) {
    least_ = std::min(least_, round_trip);
    if (!is_long()) witnesses_ = {};
  }

  /// On the way to anywhere.
  [[nodiscard]] bool is_queued(Instant now) const {
    return is_long() && now - observed_at_ < kRemembered;
  }
  [[nodiscard]] Reading read(Machine to, Instant now) const {
    if (!is_queued(now)) return {};
    const auto is_remembered = [&](const Witness& each) { return now - each.at < kRemembered; };
    const auto* const own = std::ranges::find(witnesses_, to, &Witness::machine);
    if (own != witnesses_.end() && is_remembered(*own))
      return {.delay = least_, .is_fresh = now - own->at < kPeerDeadline};
    return {.delay = std::ranges::all_of(witnesses_, is_remembered) ? least_ : 0ns};
  }

 private:
  /// It outlasts a few searches in which every dial was lost.
  static constexpr Duration kRemembered = 4 * kPeerDeadline;

  struct Witness {
    Machine machine{};
    Instant at = Instant{} - kRemembered;
  };

  /// A path that has always been long has no queue.
  [[nodiscard]] bool is_long() const { return least_ >= kFabricGrace && least_ / 2 >= least_ever_; }

  Duration least_ever_ = kLongestTimeout / 2;  // A node may have begun behind a long queue.
  Duration least_{};                           // Of late.
  Instant observed_at_{};
  std::array<Witness, 3> witnesses_{};  // The latest machines that were reached late.
};

}  // namespace stile::protocol
