#include "bench/pair/workload.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

namespace stile::bench::pair {
namespace {

// Without blocks the slots take no memory, and only pace the receiver's reports.
std::uint64_t slots_for(const Workload& workload) {
  const std::size_t fitting =
      (workload.ring_mib << 20) / std::max(workload.block_bytes(), kWordBytes);
  return std::bit_ceil(std::max(fitting, 2 * workload.depth));
}

}  // namespace

Ring::Ring(const Workload& workload)
    : pattern_{workload.check, kPieceBytes},
      seed_(workload.seed),
      block_bytes_(workload.block_bytes()),
      slots_(slots_for(workload)),
      buffer_(counter_offset() + kWordBytes) {}

void Ring::fill(std::uint64_t first, std::uint64_t end) const {
  if (block_bytes_ == 0) return;
  for (std::uint64_t block = first; block < end; ++block) {
    const std::uint64_t word = word_of(block);
    if (block_bytes_ == kWordBytes) {
      std::memcpy(slot_of(block).data(), &word, kWordBytes);
    } else {
      pattern_.fill(slot_of(block), word);
    }
  }
}

// Newest first, since that is the one whose pieces may still be landing.
std::uint64_t Ring::count_wrong(std::uint64_t first, std::uint64_t end) const {
  if (block_bytes_ == 0) return 0;
  std::uint64_t wrong = 0;
  for (std::uint64_t block = end; block-- > first;) {
    const std::uint64_t word = word_of(block);
    if (block_bytes_ == kWordBytes) {
      wrong += std::memcmp(slot_of(block).data(), &word, kWordBytes) != 0;
    } else {
      wrong += !pattern_.matches(slot_of(block), word);
    }
  }
  return wrong;
}

}  // namespace stile::bench::pair
