#include "bench/pair/workload.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <random>

namespace stile::bench::pair {
namespace {

// Without blocks the slots take no memory, and only pace the receiver's reports.
std::uint64_t slots_for(const Workload& workload) {
  const std::size_t fitting =
      (workload.ring_mib << 20) / std::max(workload.block_bytes(), kWordBytes);
  return std::bit_ceil(std::max(fitting, 2 * workload.depth));
}

}  // namespace

PageTable::PageTable(const Workload& workload, End end)
    : slots_(slots_for(workload)), pages_(workload.pages), offsets_(slots_ * pages_) {
  for (std::size_t at = 0; at < offsets_.size(); ++at) offsets_[at] = at * workload.page_bytes;
  std::ranges::shuffle(offsets_,
                       std::mt19937_64(derive_seed(workload.seed, static_cast<unsigned>(end))));
}

Ring::Ring(const Workload& workload, End end)
    : pattern_{workload.check, kPieceBytes},
      seed_(workload.seed),
      block_bytes_(workload.block_bytes()),
      slots_(slots_for(workload)),
      page_bytes_(workload.page_bytes),
      pages_(workload, end),
      buffer_(counter_offset(kMostRails) + kWordBytes) {
  if (workload.on_device) mirror_.emplace(blocks());
}

void Ring::upload(std::span<std::byte> part) const {
  if (!mirror_) return;
  mirror_->upload(part);
  mirror_->finish();
}

void Ring::download(std::span<std::byte> part) const {
  if (!mirror_) return;
  mirror_->download(part);
  mirror_->finish();
}

template <typename Copy>
void Ring::mirror(std::uint64_t block, Copy copy) const {
  if (!mirror_) return;
  const DeviceMirror& mirror = *mirror_;
  if (page_bytes_ == 0) (mirror.*copy)(slot_of(block));
  for (const std::size_t offset : pages_[block])
    (mirror.*copy)(memory().subspan(offset, page_bytes_));
  mirror.finish();
}

void Ring::fill(std::uint64_t first, std::uint64_t end) const {
  if (block_bytes_ == 0) return;
  for (std::uint64_t block = first; block < end; ++block) {
    if (is_skipped(block)) continue;
    const std::uint64_t word = word_of(block);
    if (page_bytes_ > 0) {
      fill_pages(block);
    } else if (block_bytes_ == kWordBytes) {
      std::memcpy(slot_of(block).data(), &word, kWordBytes);
    } else {
      pattern_.fill(slot_of(block), word);
    }
    mirror(block, &DeviceMirror::upload);
  }
}

// Newest first, since that is the one whose pieces may still be landing.
std::uint64_t Ring::count_wrong(std::uint64_t first, std::uint64_t end) const {
  if (block_bytes_ == 0) return 0;
  std::uint64_t wrong = 0;
  for (std::uint64_t block = end; block-- > first;) {
    if (is_skipped(block)) continue;
    mirror(block, &DeviceMirror::download);
    const std::uint64_t word = word_of(block);
    if (page_bytes_ > 0) {
      wrong += !pages_match(block);
    } else if (block_bytes_ == kWordBytes) {
      wrong += std::memcmp(slot_of(block).data(), &word, kWordBytes) != 0;
    } else {
      wrong += !pattern_.matches(slot_of(block), word);
    }
  }
  return wrong;
}

// Each page has a seed of its own, so one that lands in another's place shows.
void Ring::fill_pages(std::uint64_t block) const {
  std::uint64_t seed = word_of(block);
  for (const std::size_t offset : pages_[block]) {
    pattern_.fill(memory().subspan(offset, page_bytes_), seed++);
  }
}

bool Ring::pages_match(std::uint64_t block) const {
  std::uint64_t seed = word_of(block);
  bool same = true;
  for (const std::size_t offset : pages_[block]) {
    same &= pattern_.matches(memory().subspan(offset, page_bytes_), seed++);
  }
  return same;
}

}  // namespace stile::bench::pair
