// The protocol's name for some of a device's bytes, as the copier's.
#pragma once

#include <bit>

#include "memory/copy.hpp"
#include "values/place.hpp"

namespace stile::node {

[[nodiscard]] inline memory::DevicePages device_pages(const Place& place) {
  const auto address = std::bit_cast<memory::cuda::Address>(place.start);
  const auto [slice_bytes, step_bytes] = place.stride;
  if (slice_bytes == 0) return {address, place.size()};
  return {address, slice_bytes, place.size() / slice_bytes, step_bytes};
}

}  // namespace stile::node
