// The start of a shared region's file.
#pragma once

#include <array>
#include <cstdint>

namespace stile::os {

struct RegionLabel {
  static constexpr std::array<char, 8> kPlain = {'S', 'T', 'I', 'L', 'E', 'S', 'R', '1'};
  /// Its contents outlive their creator. A release that would only replace it refuses this.
  static constexpr std::array<char, 8> kLasting = {'S', 'T', 'I', 'L', 'E', 'S', 'R', '2'};
  /// Where the region begins.
  static constexpr std::uint64_t kHeaderBytes = 4096;

  std::array<char, 8> magic = kPlain;
  std::uint64_t size_bytes = 0;
};
static_assert(sizeof(RegionLabel) == 16);

}  // namespace stile::os
