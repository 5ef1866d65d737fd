// What a node says of the weights that it holds under a name.
//
// It is the result of the call that asks, and so reaches even a node that the seed cannot dial.
#pragma once

#include <array>
#include <cstdint>

#include "weights/messages.hpp"

namespace stile::weights {

/// A question is this byte, and then the name. No message begins with it.
inline constexpr std::byte kQuestion{0x80};

struct Report {
  std::uint8_t format = kFormat;
  std::uint8_t has_name = 0;
  std::uint8_t is_whole = 0;
  std::uint8_t is_growing = 0;  ///< It has a part, and has lately come nearer to the whole.
  std::array<std::uint8_t, 4> reserved{};
  std::uint64_t version = 0;
  Digest layout = 0;
  OfferId offer{};  ///< All zero while a fetch has none.
  RegionKey manifest{};
  std::uint64_t manifest_bytes = 0;
};
static_assert(sizeof(Report) == kMaxResultBytes);

/// A process, and the offer that it has reported.
struct Holder {
  Address address;
  Report report;
};

}  // namespace stile::weights
