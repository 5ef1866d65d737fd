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

[[nodiscard]] inline Place place_of(const memory::DevicePages& pages, std::uint8_t device) {
  const Stride stride{static_cast<std::uint32_t>(pages.page_bytes),
                      static_cast<std::uint32_t>(pages.stride_bytes)};
  return {std::bit_cast<std::byte*>(pages.address), pages.count * pages.page_bytes,
          pages.stride_bytes != 0 ? stride : Stride(), device};
}

}  // namespace stile::node
