// What an engine remembers of the processes that it has met. Any thread may use it.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "mooncake/table.hpp"
#include "stile/transfers.hpp"

namespace stile::mooncake {

class PeerRecord {
 public:
  explicit PeerRecord(std::uint64_t incarnation) { address_.incarnation = incarnation; }

  /// Where it was last found, with its incarnation.
  [[nodiscard]] Address address() const;
  void found_at(const Address& address);

  /// The newest of its table, or null.
  [[nodiscard]] std::shared_ptr<const TableCopy> copy();
  /// In place of any older one.
  void keep_copy(std::shared_ptr<const TableCopy> copy);
  void drop_copy_unless_used_after(Instant moment);

  void note_outcome(bool is_success);
  /// Whether more than so many questions and transfers have succeeded, one soon after another, and
  /// the last just now.
  [[nodiscard]] bool has_streak(unsigned length) const;

  /// It has been seen to fall silent or go, and has answered no question since.
  std::atomic<bool> is_lost{false};

 private:
  mutable std::mutex mutex_;
  Address address_;
  std::shared_ptr<const TableCopy> copy_;
  Instant copy_used_at_;
  std::uint64_t streak_ = 0;
  Instant noted_at_;
};

class PeerRecords {
 public:
  /// A copy of a table that has gone unused for `copy_life` is dropped when another is wanted.
  explicit PeerRecords(Duration copy_life) : copy_life_(copy_life) {}

  /// There is one for each process, by however many names it goes. Those that no name leads to any
  /// more are dropped, and `transfers` lets go of them.
  [[nodiscard]] std::shared_ptr<PeerRecord> of(std::uint64_t incarnation, Transfers& transfers);
  [[nodiscard]] std::shared_ptr<const TableCopy> kept_copy(PeerRecord& record);

 private:
  const Duration copy_life_;
  std::mutex mutex_;  // It comes before a record's.
  Instant swept_at_;
  std::map<std::uint64_t, std::shared_ptr<PeerRecord>> records_;
};

}  // namespace stile::mooncake
