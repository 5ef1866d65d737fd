// What a hold may do to one endpoint: keep back bulk puts that have never left, and what was
// issued after them. It excuses no other wait, so a fence or a reissue that a hold deadlocks is
// work that stands still, like any other. And nobody waits for ever, or for an idle link.
#pragma once

#include <array>
#include <functional>

#include "sim/ledger.hpp"

namespace stile::sim {

enum class Hold : std::uint8_t { none, by_turns, imposed };

class HoldChecker {
 public:
  HoldChecker(World& world, Ledger& ledger, std::size_t origin)
      : world_(world), ledger_(ledger), origin_(origin) {}

  /// What the node at that end has just told its protocol.
  void decided(Side side, Hold hold);
  [[nodiscard]] bool is_held() const { return holds_[0] != Hold::none || holds_[1] != Hold::none; }
  /// The last time at which a hold was all that kept the endpoint waiting.
  [[nodiscard]] Instant excused_at();

  /// Work waits, and none of it has moved since `moved_at`.
  void standing_still(Instant moved_at);

  /// Is called when the target's Turns let the train go.
  std::function<void()> let_go;

 private:
  World& world_;
  Ledger& ledger_;
  const std::size_t origin_;
  std::array<Hold, 2> holds_{};
  std::array<Instant, 2> since_{};
  Instant excused_at_{};
};

}  // namespace stile::sim
