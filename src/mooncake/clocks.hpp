// What a peer's clock showed at a moment of ours, as nearly as round trips can tell.
//
// The peer reads its clock after we have asked and before we have the answer. So each round trip
// bounds that clock from both sides, however long it is held up, and the best bounds are kept.
#pragma once

#include "mooncake/tuning.hpp"

namespace stile::mooncake {

/// By the clock that nodes tell, which goes on while the machine is suspended.
[[nodiscard]] Duration boot_time(const Tuning& tuning);

/// The raw clock, which no daemon slews, plus the time for which the machine was suspended. A
/// peer's raw clock lacks that time, which only makes its registrations look later.
[[nodiscard]] Duration unslewed_time(const Tuning& tuning);

/// Our moments are by unslewed_time().
class PeerClock {
 public:
  PeerClock(Duration asked_at, Duration reading, Duration answered_by)
      : least_{answered_by, reading}, most_{asked_at, reading} {}

  [[nodiscard]] Duration least_at(Duration moment) const;
  [[nodiscard]] Duration most_at(Duration moment) const;

  /// Keeps the better bounds, or the newer alone if they cannot both be right, as when one
  /// machine's clock has stood still.
  void improve(const PeerClock& newer);

 private:
  struct Bound {
    Duration ours;
    Duration theirs;
  };

  Bound least_;
  Bound most_;
};

}  // namespace stile::mooncake
