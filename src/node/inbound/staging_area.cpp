#include "node/inbound/staging_area.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

namespace stile::node {
namespace {

constexpr std::chrono::seconds kKeepFor{1};
/// More than a peer may, since honest peers share hosts too.
constexpr std::size_t kTakenByHostPerLeft = 3;

}  // namespace

StagingArea::Share::Share(StagingArea& area, const SocketAddress& peer, const Host& host)
    : area_(area) {
  const std::lock_guard lock(area_.mutex_);
  // If memory runs out in between, an empty account is left, which does no harm.
  of_peer_ = area_.accounts_.try_emplace(peer).first;
  of_host_ = area_.hosts_.try_emplace(host).first;
  ++of_peer_->second.shares;
  ++of_host_->second.shares;
}

StagingArea::Share::~Share() {
  const std::lock_guard lock(area_.mutex_);
  if (--of_peer_->second.shares == 0) area_.accounts_.erase(of_peer_);
  if (--of_host_->second.shares == 0) area_.hosts_.erase(of_host_);
}

bool StagingArea::Share::add(Sum sum, std::size_t bytes, std::size_t limit_bytes) {
  for (Account* account : {&of_peer_->second, &of_host_->second, &area_.of_all_})
    (account->*sum).fetch_add(bytes, std::memory_order_relaxed);
  if (claimed(sum) <= limit_bytes) return true;
  subtract(sum, bytes);
  return false;
}

void StagingArea::Share::subtract(Sum sum, std::size_t bytes) {
  for (Account* account : {&of_peer_->second, &of_host_->second, &area_.of_all_})
    (account->*sum).fetch_sub(bytes, std::memory_order_relaxed);
}

std::size_t StagingArea::Share::claimed(Sum sum) const {
  const auto by = [&](const Account& account) {
    return (account.*sum).load(std::memory_order_relaxed);
  };
  return by(area_.of_all_) +
         std::max(by(of_peer_->second), by(of_host_->second) / kTakenByHostPerLeft);
}

std::byte* StagingArea::take_slot() {
  const std::lock_guard lock(mutex_);
  if (!pages_) pages_.emplace(kBytes, true);
  while (first_free_ < kSlots && taken_[first_free_]) ++first_free_;
  if (first_free_ == kSlots || pages_->bytes().empty() || releasing_) return nullptr;

  if (resident_.none()) set_timer(clock_now() + kKeepFor);
  const std::size_t slot = first_free_++;
  taken_.set(slot);
  used_.set(slot);
  resident_.set(slot);
  return &pages_->bytes()[slot * kSlotBytes];
}

void StagingArea::return_slot(std::byte* slot) {
  const std::lock_guard lock(mutex_);
  const std::size_t index = (slot - pages_->bytes().data()) / kSlotBytes;
  taken_.reset(index);
  first_free_ = std::min(first_free_, index);
}

Task::Next StagingArea::run(std::uint32_t /*events*/) {
  std::unique_lock lock(mutex_);
  // The last huge page in use stays whole, or every change in the load would split one.
  Slots kept = used_;
  std::size_t end = kSlots;
  while (end > 0 && !used_[end - 1]) --end;
  for (; end % kSlotsPerPage != 0; ++end) kept.set(end);

  if (const Slots unused = resident_ & ~kept; unused.any()) {
    // It can take milliseconds. Whoever needs a slot meanwhile makes do with the heap.
    releasing_ = true;
    lock.unlock();
    release_all_but(kept);
    lock.lock();
    releasing_ = false;
    resident_ &= kept;
  }
  used_ = taken_;
  return {.at = resident_.any() ? clock_now() + kKeepFor : kNever};
}

void StagingArea::release_all_but(const Slots& kept) const {
  for (std::size_t begin = 0; begin < kSlots; ++begin) {
    std::size_t end = begin;
    while (end < kSlots && !kept[end]) ++end;
    if (end > begin) pages_->release(begin * kSlotBytes, (end - begin) * kSlotBytes);
    begin = end;
  }
}

}  // namespace stile::node
