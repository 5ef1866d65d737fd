// What an engine remembers of the processes that it has met.
#pragma once

#include <chrono>
#include <map>
#include <memory>

#include "stile/transfers.hpp"
#include "table.hpp"

namespace stile::python {

/// The interpreter's lock guards all of this.
struct PeerRecord {
  Address address;  ///< Where it was last found, with its incarnation.
  /// It has been seen to fall silent or go, and has answered no question since.
  bool is_lost = false;
  std::shared_ptr<TableCopy> copy;  ///< The newest of its table.
  std::chrono::steady_clock::time_point copy_used_at;
};

class PeerRecords {
 public:
  /// A copy of a table that has gone unused for `copy_life` is dropped when another is wanted.
  explicit PeerRecords(std::chrono::nanoseconds copy_life) : copy_life_(copy_life) {}

  /// There is one for each process, by however many names it goes. Those that no name leads to any
  /// more are dropped, and `transfers` lets go of them.
  [[nodiscard]] std::shared_ptr<PeerRecord> of(std::uint64_t incarnation, Transfers& transfers);
  [[nodiscard]] std::shared_ptr<TableCopy> kept_copy(PeerRecord& record);
  /// In place of any older one.
  static void keep_copy(PeerRecord& record, std::shared_ptr<TableCopy> copy);

 private:
  std::chrono::nanoseconds copy_life_;
  std::chrono::steady_clock::time_point swept_at_;
  std::map<std::uint64_t, std::shared_ptr<PeerRecord>> records_;
};

}  // namespace stile::python
