#include "lanes/seal.hpp"

#include <xxhash.h>

#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Picks the widest vectors that the processor has.
#endif

namespace stile::lanes {

std::uint64_t checksum(Bytes chunk) {
  return XXH3_64bits(chunk.data(), chunk.size());
}

}  // namespace stile::lanes
