// An endpoint's side of credits/scheduler.hpp: how far its count of payload may go.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "protocol/credits/scheduler.hpp"
#include "protocol/wire.hpp"

namespace stile::protocol {

/// For one direction. `sent` is always the payload that the endpoint has ever sent or asked for,
/// retransmissions apart.
class Meter {
 public:
  [[nodiscard]] bool is_on() const { return quantum_bytes_ > 0; }

  /// Credits may come late, twice or out of order. One that wrongly turns it on or off is put right
  /// by the answer to the next bundle.
  void handle_credit(const wire::BulkCredit& credit) {
    if (!is_on()) wanted_ = 0;
    if (credit.limit >= limit_) lanes_ = credit.lanes;
    limit_ = std::max(limit_, credit.limit);
    quantum_bytes_ = credit.quantum_bytes;
  }
  /// The start of a train goes unasked, so short work never waits for a round trip.
  void begin_train(std::uint64_t sent) {
    train_from_ = sent;
    lanes_ = 0;
    limit_ = std::max(limit_, sent + quantum_bytes_);
  }

  /// For the next bundle, whose last piece may go beyond it.
  [[nodiscard]] std::uint64_t room(std::uint64_t sent) const {
    if (!is_on()) return UINT64_MAX;
    return std::min<std::uint64_t>(std::max(limit_, sent) - sent, quantum_bytes_);
  }

  /// The target would have the credit spent on that lane.
  [[nodiscard]] bool prefers(LaneId lane) const { return (lanes_ >> raw(lane) & 1U) != 0; }

  [[nodiscard]] wire::Demand make_demand(std::uint64_t sent, std::uint64_t wanted) {
    wanted_ = wanted;
    return {.sent = sent, .wanted = wanted, .train_from = std::min(train_from_, sent)};
  }
  /// The scheduler has been told of bytes beyond these.
  [[nodiscard]] bool has_asked_beyond(std::uint64_t sent) const { return wanted_ > sent; }

 private:
  std::uint64_t limit_ = 0;
  std::uint64_t train_from_ = 0;
  std::uint64_t wanted_ = 0;
  std::uint32_t quantum_bytes_ = 0;
  CardLanes lanes_ = 0;
};

/// Apart, since most endpoints never meet a contested link.
struct Meters {
  Meter puts;  ///< By the target's scheduler.
  Meter gets;  ///< By our own node's, of which it is then a member.
  std::optional<CreditScheduler::Member> member;
  Waker waker;
  std::uint64_t replied_bytes = 0;  ///< Of the count, as the scheduler was last told.
  std::size_t last_place = 0;       ///< Of the path that took the last bundle.
  bool is_waiting = false;
};

/// Likewise at a target, which has one while the channel that it last heard by is in use.
struct MeteredOrigin {
  explicit MeteredOrigin(CreditScheduler& scheduler) : member(scheduler) {}

  CreditScheduler::Member member;
  const void* channel = nullptr;  ///< It carries the credits.
};

}  // namespace stile::protocol
