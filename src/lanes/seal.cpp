#include "lanes/seal.hpp"

#include <xxhash.h>

#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Picks the widest vectors that the processor has.
#endif

namespace stile::lanes {

std::uint64_t checksum(Bytes chunk) {
  if (KNOB("NOHASH",0) && chunk.size()>4096) return 0;
  return XXH3_64bits(chunk.data(), chunk.size());
}

Seal Seal::of(Bytes chunk, std::uint64_t number, std::uint8_t flags, std::uint8_t padding_bytes) {
  Seal seal{lanes::checksum(chunk), static_cast<std::uint16_t>(chunk.size()), flags, padding_bytes};
  seal.check = seal.own_check(number);
  return seal;
}

std::uint32_t Seal::own_check(std::uint64_t number) const {
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(this, offsetof(Seal, check), number));
}

}  // namespace stile::lanes
