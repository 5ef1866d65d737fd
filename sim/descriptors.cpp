#include "sim/descriptors.hpp"

#include <algorithm>

#include "sim/origin_node.hpp"

namespace stile::sim {
namespace {

constexpr Duration kBetweenSweeps = 10ms;
constexpr Duration kTurn = 250ms;

}  // namespace

bool Descriptors::claim(Task& dial) {
  if (std::ranges::find(line_, &dial) == line_.end()) line_.push_back(&dial);
  if (free_ == 0 || line_.front() != &dial) {
    if (due() == kNever) world_.clock.schedule(*this, world_.now());
    return false;
  }
  line_.pop_front();
  --free_;
  serve_line();
  return true;
}

void Descriptors::release(Task& dial, bool has_one) {
  std::erase(line_, &dial);
  free_ += has_one ? 1 : 0;
  serve_line();
}

void Descriptors::serve_line() {
  if (free_ > 0 && !line_.empty()) line_.front()->wake();
}

protocol::Pressure Descriptors::pressure() const {
  const bool is_full = line_.size() > free_;
  return {.one_lane = world_.scenario.one_lane || world_.now() < crowded_until_,
          .dials_wait = is_full,
          .is_full = is_full};
}

void Descriptors::act() {
  if (line_.size() <= free_) return;
  crowded_until_ = world_.now() + protocol::kStableAfter;
  for (OriginNode* endpoint : endpoints_) {
    const protocol::Usage usage = endpoint->usage();
    const Instant now = endpoint->now();
    const bool has_had_its_turn = usage.used_at <= now || usage.served_since <= now - kTurn;
    if (usage.unheard_from > now && usage.connections > 0 && has_had_its_turn) endpoint->yield();
  }
  world_.clock.schedule(*this, world_.now() + kBetweenSweeps);
}

}  // namespace stile::sim
