// Payload that stays where it is until its receiver reads it (docs/internals/movers.md).
#pragma once

#include <cstdint>

#include "stile/stride.hpp"
#include "values/place.hpp"

namespace stile {

/// Where bytes lie in the peer's memory. Its length is that of the operation that carries it.
struct Reference {
  std::uint64_t address = 0;
  std::uint64_t key = 0;  ///< Only the two movers know what it means.
  Stride stride{};

  /// For one that a peer has sent.
  [[nodiscard]] bool suits(std::uint64_t size_bytes) const {
    return size_bytes > 0 && (!stride || stride.suits(size_bytes)) &&
           stride.extent_of(size_bytes) <= UINT64_MAX - address;
  }
};
static_assert(sizeof(Reference) == 24, "it is laid out as it is sent");

/// Copies `to.size()` bytes. Neighbours are merged, so one may span many pages and operations.
struct Read {
  Reference from;
  Place to;
};

}  // namespace stile
