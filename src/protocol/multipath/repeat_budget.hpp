// What a node may send twice while its work crawls (journal/a-budget-for-repeats.md).
//
// On a full link TCP stalls every connection now and then, and a copy takes the link from work that
// is new, which makes more of them stall. So all work that a connection loses is paid for, whether
// to a hedge, to a replacement or with the connection itself. The node earns that with a share of
// the bytes that arrive. It is the node's, since the usual endpoint is new and has earned nothing.
//
// Repeats do no harm where work is quick, so the balance matters only while some is seen to crawl.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "values/time.hpp"

namespace stile::protocol {

/// Any thread may call it. A race lets one more repeat through, or one fewer.
class RepeatBudget {
 public:
  /// So much may be repeated before anything has been earned: a lane's part of a window.
  static constexpr std::size_t kFreeBytes = 1 << 20;

  void earn(std::size_t arrived_bytes);
  void spend(std::size_t repeated_bytes);
  /// A connection has delivered bytes `now`, and still owes work that it was given `since` then.
  void observe_delivery(Instant since, Instant now);
  /// Whether work may be taken from a connection that has been late `since` then.
  [[nodiscard]] bool allows_a_repeat(Instant since, Instant now) const;

 private:
  /// In bytes that have to arrive. While nothing is repeated, it is only read.
  std::atomic<std::int64_t> debt_{0};
  std::atomic<Instant> crawls_until_{};
};

}  // namespace stile::protocol
