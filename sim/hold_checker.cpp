#include "sim/hold_checker.hpp"

#include "sim/markers.hpp"

namespace stile::sim {
namespace {

/// The figures are not the protocol's, so that a change there shows here.
constexpr Duration kLapse = 100ms;
constexpr std::size_t kFewestTrains = 4;
/// For a "go" to reach its origin, and the first bytes to come back through a full queue.
constexpr Duration kTimeToStart = 150ms;

// Each of the others may have a turn, and a block more that it had in flight when the turn ended.
// A few go at once and a short train may overtake, so it is allowed two such rounds.
Duration longest_wait(const Scenario& scenario) {
  const Links& links = *scenario.links;
  const protocol::Rate slowest(
      std::min(links.target_bytes_per_second, links.origin_bytes_per_second));
  return 1s + slowest.time_for(2 * scenario.origins * (scenario.tuning.turn_bytes + kBlockBytes));
}

}  // namespace

void HoldChecker::decided(Side side, Hold hold) {
  const std::size_t at = protocol::raw(side);
  if (hold == holds_.at(at)) return;
  world_.trace("origin {} is {} by {}", origin_,
               std::array{"let go", "held", "held at random"}.at(protocol::raw(hold)),
               side == Side::origin ? "its own node" : "the target");
  STILE_RARE_IF(is_held() && world_.now() - since_.at(at) >= 60s && !ledger_.stuck(),
                "hold: it lasts for a minute, and nothing fails");
  excused_at_ = excused_at();
  since_.at(at) = world_.now();
  const Hold was = std::exchange(holds_.at(at), hold);
  STILE_RARE_IF(holds_[0] != Hold::none && holds_[1] != Hold::none, "hold: by both ends at once");
  if (side == Side::target && was == Hold::by_turns && let_go) let_go();
}

Instant HoldChecker::excused_at() {
  return is_held() && ledger_.awaits_only_unsent_bulk() ? world_.now() : excused_at_;
}

void HoldChecker::standing_still(Instant moved_at) {
  const Scenario& scenario = world_.scenario;
  if (!scenario.links || scenario.is_stormy()) return;
  world_.require(world_.now() - moved_at < longest_wait(scenario), Checker::starvation,
                 "origin {} has waited {} ms for a turn", origin_, (world_.now() - moved_at) / 1ms);
  // Every sender ahead of this one may have stalled, and each few that go together cost a lapse.
  const Duration longest_idle =
      kTimeToStart + kLapse * static_cast<int>(1 + scenario.origins / kFewestTrains);
  for (std::size_t at = 0; at < holds_.size(); ++at) {
    const Duration idle = world_.now() - std::max({since_.at(at), moved_at, world_.progress_at});
    world_.require(holds_.at(at) != Hold::by_turns || idle < longest_idle, Checker::starvation,
                   "origin {} is held, though nobody has moved for {} ms", origin_, idle / 1ms);
  }
}

}  // namespace stile::sim
