#include "chaos/inbox.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace stile::test {
namespace {

/// Whether each byte is either the right one or still zero.
bool is_part_of(ConstBytes landed, ConstBytes block) {
  if (same(landed, block) || untouched(landed)) return true;
  const std::size_t half = landed.size() / 2;
  return half > 0 && is_part_of(landed.first(half), block.first(half)) &&
         is_part_of(landed.subspan(half), block.subspan(half));
}

}  // namespace

bool Inbox::open(Host& target, std::function<void(std::uint64_t)> announced) {
  if (!target.with_node([&](Node& node) { region_ = must(node.register_region(memory_)); })) {
    return false;
  }
  handle_ = region_->handle();
  watcher_ = std::jthread([this, announced = std::move(announced)](const std::stop_token& stop) {
    watch(stop, announced);
  });
  return true;
}

std::uint64_t Inbox::word(std::size_t offset) const {
  return read_counter(*reinterpret_cast<const std::uint64_t*>(&memory_[offset]));
}

Bytes Inbox::slot(const Handoff& handoff) {
  return Bytes(memory_).subspan(handoff.offset, handoff.size_bytes);
}

// It sleeps in the region, so that revoke() and the node's end have a sleeper to deal with.
void Inbox::watch(const std::stop_token& stop,
                  const std::function<void(std::uint64_t)>& announced) {
  while (consumed_ < handoffs_.size() && !stop.stop_requested()) {
    const Result<bool> reached = region_->wait_until(Train::kCounterOffset, consumed_ + 1, 2ms);
    if (!reached) return;
    if (!*reached) continue;
    consume(handoffs_[consumed_++]);
    announced(consumed_);
  }
}

// A block is wiped as a receiver would reuse it, unless a get may yet read it.
void Inbox::consume(const Handoff& handoff) {
  EXPECT_TRUE(same(slot(handoff), pattern(handoff.size_bytes, handoff.seed)))
      << "the counter announced a block that was not whole";
  if (!handoff.read_back) std::ranges::fill(slot(handoff), std::byte{0});
}

std::uint64_t Inbox::settle() {
  watcher_ = {};
  const std::uint64_t count = word(Train::kCounterOffset);
  while (consumed_ < std::min(count, handoffs_.size())) consume(handoffs_[consumed_++]);

  bool barred = false;
  for (std::size_t at = 0; at < handoffs_.size(); ++at) {
    const Handoff& handoff = handoffs_[at];
    if (barred) {
      EXPECT_TRUE(untouched(slot(handoff))) << "a block passed a fence whose add never landed";
    } else if (at < count && !handoff.read_back) {
      EXPECT_TRUE(untouched(slot(handoff))) << "a block was written again after it was announced";
    } else {
      EXPECT_TRUE(is_part_of(slot(handoff), pattern(handoff.size_bytes, handoff.seed)))
          << "bytes landed that were not the block's, as when a buffer is read too late";
    }
    barred |= at >= count && handoff.fence_after;
  }
  std::ranges::fill(memory_, std::byte{0});
  return count;
}

void Inbox::expect_no_late_write() {
  revoke();
  EXPECT_TRUE(untouched(memory_)) << "something landed after a reset or a revoke had said the end";
}

}  // namespace stile::test
