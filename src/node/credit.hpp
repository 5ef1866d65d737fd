// What a node lets each origin have in flight toward it.
//
// Bytes that it is too busy to read wait in the kernel, a whole window for every
// sender, until TCP runs short of memory and starts to drop. So the connections
// that are waiting for a turn share a budget.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace stile::node {

/// Zero for no limit, which is all that a node that keeps up ever says.
inline std::uint32_t credit_bytes(std::size_t waiting_connections) {
  constexpr std::size_t kBudgetBytes = 256 << 20;
  constexpr std::size_t kUsualLanes = 3;
  constexpr std::size_t kCrowd = 24;
  constexpr std::size_t kLeastBytes = 256 << 10;
  if (waiting_connections < kCrowd) return 0;
  const std::size_t share = kBudgetBytes * kUsualLanes / waiting_connections;
  return static_cast<std::uint32_t>(std::max(kLeastBytes, share));
}

}  // namespace stile::node
