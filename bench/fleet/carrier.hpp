// What moves a rank's trains: Stile, or bare TCP as the limit to hold it against. All else that a
// rank does is the same for both.
#pragma once

#include <memory>
#include <span>

#include "bench/fleet/rank.hpp"
#include "stile/completion.hpp"

namespace stile::bench::fleet {

/// It lands what peers send in the rank's region, and adds to a train's counter after each block.
/// Trains go by their index among the rank's departures. Only the rank's thread may call it.
class Carrier {
 public:
  virtual ~Carrier() = default;

  /// With a key that no other process has had.
  [[nodiscard]] virtual RegionHandle handle() const = 0;
  /// Before the clock starts, but with the directory filled in.
  virtual void warm_up() {}

  /// Each block gets one completion, with the train as its tag and the counter's value before its
  /// add. `blocks` must last until then.
  virtual void issue(std::size_t train, const RegionHandle& region,
                     std::span<const std::byte> blocks) = 0;
  [[nodiscard]] virtual std::size_t poll(std::span<Completion> completions) = 0;
  /// At a train's first failure: when the oldest train that failed with it was issued.
  [[nodiscard]] virtual Time note_failure(std::size_t train) = 0;
  /// After its last completion.
  virtual void note_end(std::size_t /*train*/) {}

  /// Sleeps until `alarm` at the latest, and not if a counter has moved or a completion has come
  /// since the rank's doorbell showed `rings`.
  virtual void wait(std::uint32_t rings, Time alarm) = 0;

  virtual void inject(const replay::ScheduledFault& fault) = 0;
  [[nodiscard]] virtual Counters counters() const = 0;
};

[[nodiscard]] std::unique_ptr<Carrier> via_stile(const Rank& rank, std::span<std::byte> region);
[[nodiscard]] std::unique_ptr<Carrier> via_sockets(const Rank& rank, std::span<std::byte> region);

}  // namespace stile::bench::fleet
