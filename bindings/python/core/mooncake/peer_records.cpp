#include "peer_records.hpp"

namespace stile::python {

std::shared_ptr<PeerRecord> PeerRecords::of(std::uint64_t incarnation, Transfers& transfers) {
  if (const auto known = records_.find(incarnation); known != records_.end()) return known->second;
  std::erase_if(records_, [&](const auto& entry) {
    const bool unused = entry.second.use_count() == 1;
    if (unused) transfers.let_go(entry.first);
    return unused;
  });
  auto record = std::make_shared<PeerRecord>();
  record->address.incarnation = incarnation;
  return records_[incarnation] = record;
}

std::shared_ptr<TableCopy> PeerRecords::kept_copy(PeerRecord& record) {
  const auto now = std::chrono::steady_clock::now();
  if (now - swept_at_ >= copy_life_) {
    swept_at_ = now;
    for (const auto& [incarnation, each] : records_) {
      if (now - each->copy_used_at >= copy_life_) each->copy.reset();
    }
  }
  record.copy_used_at = now;
  return record.copy;
}

void PeerRecords::keep_copy(PeerRecord& record, std::shared_ptr<TableCopy> copy) {
  if (!record.copy || record.copy->read_at <= copy->read_at) record.copy.swap(copy);
  record.copy_used_at = std::chrono::steady_clock::now();
}

}  // namespace stile::python
