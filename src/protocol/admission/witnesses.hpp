// The last few peers whose answers have shown something. One peer's delay is that peer's own
// trouble, and says nothing of the node.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "protocol/ids.hpp"
#include "values/time.hpp"

namespace stile::protocol {

class Witnesses {
 public:
  /// Even the smallest window reaches several peers in this time.
  static constexpr Duration kBelievedFor = std::chrono::seconds(4);

  void note(PeerKey peer, Duration round_trip, Instant now) {
    auto* place = std::ranges::find(all_, peer, &Witness::peer);
    if (place == all_.end()) place = std::ranges::min_element(all_, {}, &Witness::at);
    *place = {peer, now, round_trip};
  }
  void shorten_to(Duration round_trip) {
    for (Witness& each : all_) each.round_trip = std::min(each.round_trip, round_trip);
  }
  /// They agree until then, unless more is heard. It has passed if there are too few.
  [[nodiscard]] Instant agree_until() const {
    const Instant oldest = std::ranges::min(all_, {}, &Witness::at).at;
    return oldest == Instant{} ? oldest : oldest + kBelievedFor;
  }
  [[nodiscard]] Duration median_round_trip() const {
    const auto [least, most] = std::minmax(all_[0].round_trip, all_[1].round_trip);
    return std::clamp(all_[2].round_trip, least, most);
  }

 private:
  struct Witness {
    PeerKey peer{};
    Instant at{};
    Duration round_trip{};
  };

  std::array<Witness, 3> all_{};
};

}  // namespace stile::protocol
