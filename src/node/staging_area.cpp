#include "node/staging_area.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

namespace stile::node {
namespace {

constexpr std::chrono::seconds kKeepFor{1};

}  // namespace

StagingArea::Share::Share(StagingArea& area, const SocketAddress& peer) : area_(area), peer_(peer) {
  const std::lock_guard lock(area_.mutex_);
  account_ = &area_.accounts_[peer_];
  ++account_->shares;
}

StagingArea::Share::~Share() {
  const std::lock_guard lock(area_.mutex_);
  if (--account_->shares == 0) area_.accounts_.erase(peer_);
}

bool StagingArea::Share::borrow(std::size_t bytes) {
  const std::size_t by_peer =
      account_->borrowed_bytes.fetch_add(bytes, std::memory_order_relaxed) + bytes;
  const std::size_t by_all =
      area_.borrowed_bytes_.fetch_add(bytes, std::memory_order_relaxed) + bytes;
  if (by_all + by_peer <= kBytes) return true;
  repay(bytes);
  return false;
}

void StagingArea::Share::repay(std::size_t bytes) {
  account_->borrowed_bytes.fetch_sub(bytes, std::memory_order_relaxed);
  area_.borrowed_bytes_.fetch_sub(bytes, std::memory_order_relaxed);
}

std::byte* StagingArea::take_slot() {
  const std::lock_guard lock(mutex_);
  if (!pages_) pages_.emplace(kBytes, true);
  while (first_free_ < kSlots && taken_[first_free_]) ++first_free_;
  if (first_free_ == kSlots || pages_->bytes().empty() || releasing_) return nullptr;

  if (resident_slots_ == 0) set_timer(clock_now() + kKeepFor);
  const std::size_t slot = first_free_++;
  taken_.set(slot);
  used_slots_ = std::max(used_slots_, slot + 1);
  resident_slots_ = std::max(resident_slots_, used_slots_);
  return &pages_->bytes()[slot * kSlotBytes];
}

void StagingArea::return_slot(std::byte* slot) {
  const std::lock_guard lock(mutex_);
  const std::size_t index = (slot - pages_->bytes().data()) / kSlotBytes;
  taken_.reset(index);
  first_free_ = std::min(first_free_, index);
}

Task::Next StagingArea::run(std::uint32_t /*events*/) {
  constexpr std::size_t kSlotsPerPage = kHugePageBytes / kSlotBytes;
  std::unique_lock lock(mutex_);
  const std::size_t kept_pages = (used_slots_ + kSlotsPerPage - 1) / kSlotsPerPage;
  if (resident_slots_ > kept_pages * kSlotsPerPage) {
    // It can take milliseconds. Whoever needs a slot meanwhile makes do with the heap.
    releasing_ = true;
    lock.unlock();
    pages_->release_from(kept_pages * kHugePageBytes);
    lock.lock();
    releasing_ = false;
  }
  resident_slots_ = used_slots_;
  while (used_slots_ > 0 && !taken_[used_slots_ - 1]) --used_slots_;
  return {.at = resident_slots_ > 0 ? clock_now() + kKeepFor : kNever};
}

}  // namespace stile::node
