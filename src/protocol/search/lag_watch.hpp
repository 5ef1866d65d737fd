// Whether the endpoints of one peer are being kept waiting by our own threads, and if so, by which
// lanes the peer is answering them (journal/dialling-on-a-saturated-node.md).
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>

#include "protocol/dialer/saturation.hpp"
#include "protocol/ids.hpp"

namespace stile::protocol {

/// Lanes go by their place in the peer's address.
class LagWatch {
 public:
  /// An endpoint's timer was so late, behind the thread's other work.
  void note_lag(Duration late, Instant now);
  /// If not, there is no need to note answers.
  [[nodiscard]] bool lags(Instant now) const {
    return now < lags_until_.load(std::memory_order_relaxed);
  }
  /// More than a handshake has been read. It answers something that left at `asked_at` or later.
  void note_answer(unsigned lane, Incarnation process, Instant arrived_at, Instant asked_at);

  /// For an endpoint that wants that process, or any if it is unknown.
  [[nodiscard]] Saturation saturation(Incarnation wanted, Instant now);
  /// Where that has found no lane answering. False if another endpoint has just had a turn.
  [[nodiscard]] bool take_turn_to_ask(Instant now);

 private:
  struct Record {
    Duration lag{};  // The longest lately.
    Instant lag_at{};
    Instant asked_at{};
    Incarnation process{};
    std::array<Instant, kMaxLanes> answered_at{};
    Instant worked_at{};  // When a lane is last known to have worked both ways.
  };

  std::mutex mutex_;
  std::atomic<Instant> lags_until_{};
  std::unique_ptr<Record> record_;  // None on a node that has always kept up.
};

}  // namespace stile::protocol
