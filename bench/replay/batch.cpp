#include "bench/replay/batch.hpp"

#include <algorithm>

#include "bench/replay/mirrors.hpp"

namespace stile::bench::replay {
namespace {

// Enough work to be worth waking a thread for, and no more.
constexpr std::size_t kBatchBytes = 256 << 10;
constexpr std::size_t kPartBytes = 2 << 20;

}  // namespace

Batch::Batch(const Pair& pair, std::uint64_t first, std::uint64_t end, Check check,
             std::uint64_t sender_seed)
    : row_(&pair.row_of(first)),
      first_(first),
      pattern_{check, row_->train.piece_bytes},
      // Stamps lie at the edges of pieces, which parts would not respect.
      part_bytes_(check == Check::full ? kPartBytes : block_bytes()),
      seed_(derive_seed(sender_seed, pair.dst)) {
  // A small share of the ring, so that filling, sending and checking overlap.
  const std::uint64_t blocks = std::clamp<std::uint64_t>(
      std::min(kBatchBytes / block_bytes(), pair.slots / 4), 1, kMaxBlocks);
  end_ = std::min({first + blocks, end, row_->end_block()});
}

std::size_t Batch::parts() const {
  return (block_bytes() + part_bytes_ - 1) / part_bytes_;
}

void Batch::fill(std::uint64_t block, std::size_t part, std::byte* memory) const {
  const std::span bytes(memory + part * part_bytes_, bytes_of(part));
  pattern_.fill(bytes, seed_of(block, part));
  if (const DeviceMirror* const mirror = mirror_of(memory)) {
    mirror->upload(bytes);
    mirror->finish();
  }
}

bool Batch::matches(std::uint64_t block, std::size_t part, const std::byte* memory) const {
  const std::span bytes(memory + part * part_bytes_, bytes_of(part));
  if (const DeviceMirror* const mirror = mirror_of(memory)) {
    mirror->download({const_cast<std::byte*>(bytes.data()), bytes.size()});
    mirror->finish();
  }
  return pattern_.matches(bytes, seed_of(block, part));
}

std::size_t Batch::bytes_of(std::size_t part) const {
  return std::min(part_bytes_, block_bytes() - part * part_bytes_);
}

std::uint64_t Batch::seed_of(std::uint64_t block, std::size_t part) const {
  return derive_seed(derive_seed(seed_, block), part);
}

}  // namespace stile::bench::replay
