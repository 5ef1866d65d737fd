// How a node rings a doorbell that a program has given it along with memory.
#pragma once

#include <span>
#include <tuple>

#include "os/page_faults.hpp"
#include "stile/doorbell.hpp"

namespace stile::node {

/// It may be in the same file as that memory, and have gone with it.
inline void ring_unless_missing(Doorbell& doorbell) noexcept {
  std::ignore = os::try_access(std::as_bytes(std::span(&doorbell, 1)), [&] { doorbell.ring(); });
}

}  // namespace stile::node
