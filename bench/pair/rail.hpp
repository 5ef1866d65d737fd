// One of several connections that carry a train side by side, and never wait for each other.
#pragma once

#include "bench/pair/workload.hpp"

namespace stile::bench::pair {

/// It carries *parts*, numbered from 0: a stripe of every block, or else whole blocks in its turn.
struct Rail {
  /// With a block for each, whole ones cost fewer calls.
  [[nodiscard]] static Rail of(const Workload& workload, unsigned index, unsigned count) {
    return {index, count, workload.depth >= count && workload.threads >= count};
  }

  /// Once it has finished `part` parts, it has also done its bit of so many blocks.
  [[nodiscard]] std::uint64_t block_of(std::uint64_t part) const {
    return takes_turns ? part * count + index : part;
  }
  /// In the ring.
  [[nodiscard]] std::size_t offset_of(const Ring& ring, std::uint64_t part) const {
    return ring.offset_of(block_of(part)) + (takes_turns ? 0 : bound(index));
  }
  [[nodiscard]] std::span<std::byte> bytes_of(const Ring& ring, std::uint64_t part) const {
    const std::span<std::byte> block = ring.slot_of(block_of(part));
    if (takes_turns || count == 1) return block;
    return block.subspan(bound(index), bound(index + 1) - bound(index));
  }

  unsigned index = 0;
  unsigned count = 1;
  bool takes_turns = false;

 private:
  [[nodiscard]] std::size_t bound(unsigned at) const {
    return kBlockBytes * at / count / 4096 * 4096;
  }
};

}  // namespace stile::bench::pair
