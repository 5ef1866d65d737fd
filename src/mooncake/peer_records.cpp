#include "mooncake/peer_records.hpp"

#include <utility>

namespace stile::mooncake {
namespace {

/// A write to a peer that has gone takes two seconds longer to fail than a question does. So only
/// one that has only just answered, and is in steady use, is spared the question.
constexpr std::chrono::milliseconds kLongestGapInStreak{100};

}  // namespace

Address PeerRecord::address() const {
  const std::lock_guard lock(mutex_);
  return address_;
}

void PeerRecord::found_at(const Address& address) {
  const std::lock_guard lock(mutex_);
  address_.lanes = address.lanes;
}

std::shared_ptr<const TableCopy> PeerRecord::copy() {
  const std::lock_guard lock(mutex_);
  copy_used_at_ = Instant::clock::now();
  return copy_;
}

void PeerRecord::keep_copy(std::shared_ptr<const TableCopy> copy) {
  const std::lock_guard lock(mutex_);
  if (!copy_ || copy_->read_at <= copy->read_at) copy_.swap(copy);
  copy_used_at_ = Instant::clock::now();
}

void PeerRecord::drop_copy_unless_used_after(Instant moment) {
  const std::lock_guard lock(mutex_);
  if (copy_used_at_ <= moment) copy_.reset();
}

void PeerRecord::note_outcome(bool is_success) {
  const std::lock_guard lock(mutex_);
  const Instant now = Instant::clock::now();
  if (now - std::exchange(noted_at_, now) > kLongestGapInStreak) streak_ = 0;
  streak_ = is_success ? streak_ + 1 : 0;
}

bool PeerRecord::has_streak(unsigned length) const {
  const std::lock_guard lock(mutex_);
  return !is_lost && streak_ > length && Instant::clock::now() - noted_at_ <= kLongestGapInStreak;
}

std::shared_ptr<PeerRecord> PeerRecords::of(std::uint64_t incarnation, Transfers& transfers) {
  const std::lock_guard lock(mutex_);
  if (const auto known = records_.find(incarnation); known != records_.end()) return known->second;
  std::erase_if(records_, [&](const auto& entry) {
    const bool unused = entry.second.use_count() == 1;
    if (unused) transfers.let_go(entry.first);
    return unused;
  });
  return records_.emplace(incarnation, std::make_shared<PeerRecord>(incarnation)).first->second;
}

std::shared_ptr<const TableCopy> PeerRecords::kept_copy(PeerRecord& record) {
  const std::lock_guard lock(mutex_);
  if (const Instant now = Instant::clock::now(); now - swept_at_ >= copy_life_) {
    swept_at_ = now;
    for (const auto& [incarnation, each] : records_) {
      each->drop_copy_unless_used_after(now - copy_life_);
    }
  }
  return record.copy();
}

}  // namespace stile::mooncake
