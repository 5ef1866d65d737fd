#include "node/peers/herald.hpp"

#include "node/outbound/outbound.hpp"

namespace stile::node {
namespace {

using protocol::Liveness;

/// A round looks at every endpoint.
constexpr Duration kBetweenRounds = std::chrono::milliseconds(25);
/// Longer than others' turns, since what they would do for these endpoints is in vain.
constexpr Duration kTurn = std::chrono::milliseconds(10);

}  // namespace

void Herald::handle_failure(Instant now) {
  wanted_until_ = now + Liveness::kSpread + Liveness::kGrace + 2 * kBetweenRounds;
  set_timer(now + kBetweenRounds);
}

Task::Next Herald::run(std::uint32_t /*events*/) {
  const Instant now = clock_now();
  if (untold_.empty()) {
    if (now >= wanted_until_.load()) return {};
    if (now < next_round_) return {.at = next_round_};
    const auto all = roster_.endpoints();
    untold_.assign(all.begin(), all.end());
  }
  while (!untold_.empty()) {
    if (clock_now() >= now + kTurn) return {.again = true, .line = Line::overdue};
    if (const auto endpoint = untold_.back().lock()) endpoint->heed_verdict();
    untold_.pop_back();
  }
  untold_.shrink_to_fit();
  next_round_ = clock_now() + kBetweenRounds;
  return {.at = next_round_};
}

}  // namespace stile::node
