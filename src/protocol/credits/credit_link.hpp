// What a driver tells the protocol of the link that a connection comes in by.
#pragma once

#include <cstdint>

#include "protocol/waker.hpp"

namespace stile::protocol {

class CreditScheduler;

/// A bit for each of a node's fabric lanes that share one card.
using CardLanes = std::uint16_t;

struct CreditLink {
  CreditScheduler* scheduler = nullptr;  ///< Null within one machine, where there is no link.
  Waker waker{};
  bool sends_to_many = false;  ///< This node has trains of its own, as in an all-to-all.
  CardLanes card = 1;  ///< Zero if it has only a fallback, which adds nothing to the link's rate.
};

}  // namespace stile::protocol
