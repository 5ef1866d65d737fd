// One kind of work that an origin does on a target's window.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <vector>

#include "client.hpp"
#include "stream.hpp"
#include "window.hpp"

namespace history {

/// How many more times a step of a wide train may move its bytes, to keep up the backlog.
inline constexpr std::uint64_t kMostRepeats = 7;

class Workload {
 public:
  virtual ~Workload() = default;

  /// Picks up from what is in the window. Nothing of this stream's can land any more.
  virtual void resume(const Window& /*window*/) {}

  /// Issues a burst of steps, leaves it outstanding, and says how long to pause.
  virtual std::chrono::microseconds burst(const Window& window) = 0;

  /// Sums up the memory that only this stream changes.
  [[nodiscard]] virtual std::uint64_t footprint(const Window& window) const {
    return window.counter();
  }
};

/// Blocks in pieces, each with a signal behind it.
std::unique_ptr<Workload> make_handoffs(Stream& stream, Dice& dice, Kind kind,
                                        const Options& options);
/// Puts and gets of the same bytes, with only fences between them; singly or in batches.
std::unique_ptr<Workload> make_layers(Stream& stream, Dice& dice, Kind kind,
                                      const Options& options);
/// Floods of adds to one word.
std::unique_ptr<Workload> make_tally(Stream& stream, Dice& dice, const Options& options);
/// Lone operations on an idle endpoint, some of them poisoned.
std::unique_ptr<Workload> make_probes(Stream& stream, Dice& dice);
/// Every atomic, on words that all nodes use at once.
std::unique_ptr<Workload> make_contention(Stream& stream, Dice& dice, Client& client);
/// Puts that overlap and gets of changing memory, with no fence between them.
std::unique_ptr<Workload> make_churn(Stream& stream, Dice& dice, Client& client);

}  // namespace history
