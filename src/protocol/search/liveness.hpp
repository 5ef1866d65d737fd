// What the endpoints of one peer tell each other, so that a saturated node keeps the two seconds.
//
// An endpoint does not hold its own waits for the thread against its peer, and there each is as
// long as a round of all the others. But one of them at a time, the *speaker*, goes ahead of the
// rest. And when one has found the peer failed, and none has heard from it meanwhile, that holds
// for all whose work has waited as long.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <optional>

#include "protocol/tuning.hpp"

namespace stile::protocol {

class Liveness {
 public:
  /// The others may have heard the peer so much later than the one that found it failed.
  static constexpr Duration kSpread = kLapse;
  /// They wait so much beyond the two seconds, in case a handshake is under way.
  static constexpr Duration kGrace = kLapse / 2;

  /// More than a handshake has been read. `age()` says how long ago it came, and is seldom asked.
  template <typename Age>
  void heard(Instant now, const Age& age) {
    if (!answers_.is_fresh(now)) note_answer(now - age(), now);
  }
  /// The same for a step of a handshake.
  template <typename Age>
  void greeted(Instant now, const Age& age) {
    if (!handshakes_.is_fresh(now)) note_handshake(now - age(), now);
  }

  /// When either last came, at the latest.
  [[nodiscard]] Instant heard_at() const {
    return std::max(answers_.arrived_at.load(), handshakes_.arrived_at.load()) + kGrain;
  }

  /// An endpoint has had no answer for two seconds from `since`, by its own clock. The node was
  /// `stopped` for so long besides.
  void found_failed(Instant since, Duration stopped = {});
  /// Work that has waited since this time, or longer, has failed.
  [[nodiscard]] std::optional<Instant> verdict(Instant now);

  /// Asked by an endpoint that is overdue, at each tick. False if another has the part.
  [[nodiscard]] bool take_speakers_part(const void* endpoint, Instant now);

 private:
  /// Under heavy traffic, reads then leave the cache line alone.
  static constexpr Duration kGrain = std::chrono::milliseconds(5);

  /// The latest bytes of one kind.
  struct Latest {
    std::atomic<Instant> arrived_at{};
    Instant read_at{};

    [[nodiscard]] bool is_fresh(Instant now) const {
      return now - arrived_at.load(std::memory_order_relaxed) < kGrain;
    }
    void note(Instant arrival, Instant now) {
      read_at = std::max(read_at, now);
      arrived_at.store(std::max(arrived_at.load(), arrival), std::memory_order_relaxed);
    }
    /// While old ones are still being read, newer ones may be behind them.
    [[nodiscard]] bool may_have_come(Instant since, Instant now) const {
      return arrived_at.load() > since || now - read_at < kLapse;
    }
  };

  void note_answer(Instant arrived_at, Instant now);
  void note_handshake(Instant arrived_at, Instant now);

  std::mutex mutex_;
  Latest answers_;
  Latest handshakes_;
  Instant handshakes_since_{};  // With no long gap.
  Instant failed_since_{};
  Duration stopped_{};
  const void* speaker_ = nullptr;
  Instant speaks_until_{};
};

}  // namespace stile::protocol
