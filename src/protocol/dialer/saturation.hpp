// What a node whose thread is far behind tells an endpoint, so that it does not blame its peer.
#pragma once

#include <bitset>

#include "stile/address.hpp"
#include "values/time.hpp"

namespace stile::protocol {

struct Saturation {
  Duration lag{};  ///< How long the tasks of this peer have lately waited. Zero if they keep up.
  /// When any endpoint last had an answer from the process that this one wants, or zero.
  Instant answered_at{};
  std::bitset<kMaxLanes> answering{};  ///< By LaneId, those that are bringing such answers.
  bool others_are_asking = false;      ///< None is, and enough endpoints are dialling them.
};

}  // namespace stile::protocol
