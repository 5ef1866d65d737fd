// What the provider offers, and whether that is what an application asks for.
#pragma once

#include <rdma/fabric.h>
#include <rdma/fi_eq.h>

#include <cstddef>
#include <cstdint>

namespace stile::fabric {

/// Outstanding for each peer, so that a stuck one leaves the others their room.
inline constexpr std::size_t kMaxOperations = 1U << 14U;
inline constexpr std::size_t kMaxMessageBytes = std::size_t{1} << 40U;
inline constexpr std::size_t kMaxInjectBytes = 4096;
inline constexpr std::size_t kMaxSegments = 32;
inline constexpr std::size_t kMaxAtomicWords = 64;
inline constexpr std::size_t kMaxErrorBytes = 4096;

/// FI_MR_BASIC, which the headers of libfabric 2 warn of.
inline constexpr int kBasicRegions = 1;

/// Every completion is FI_DELIVERY_COMPLETE, which includes the two weaker levels.
inline constexpr std::uint64_t kOperationFlags = FI_COMPLETION | FI_INJECT | FI_INJECT_COMPLETE |
                                                 FI_TRANSMIT_COMPLETE | FI_DELIVERY_COMPLETE |
                                                 FI_FENCE | FI_MORE;

[[nodiscard]] constexpr bool within(std::uint64_t bits, std::uint64_t allowed) {
  return (bits & ~allowed) == 0;
}

/// A queue or a counter can be slept on, but has nothing to give to a poll() or a wait set.
[[nodiscard]] constexpr bool is_private(fi_wait_obj wait) {
  return wait == FI_WAIT_NONE || wait == FI_WAIT_UNSPEC || wait == FI_WAIT_YIELD;
}

/// fi_getinfo().
int get_info(std::uint32_t version, const char* node, const char* service, std::uint64_t flags,
             const fi_info* hints, fi_info** out);

}  // namespace stile::fabric
