#include "sim/descriptors.hpp"

#include <algorithm>

#include "protocol/search/unheard.hpp"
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

void Descriptors::act() {
  const std::size_t all = world_.scenario.descriptors;
  protocol::Unheard unheard;
  std::size_t taken = 0;
  for (OriginNode* endpoint : endpoints_) {
    const protocol::Usage usage = endpoint->usage();
    const Instant now = endpoint->now();
    if (usage.unheard_from <= now) {
      unheard.add(usage);
      continue;
    }
    taken += usage.connections;
    const bool has_had_its_turn = usage.used_at <= now || usage.served_since <= now - kTurn;
    if (!line_.empty() && usage.connections > 0 && has_had_its_turn) endpoint->yield();
  }
  if (!line_.empty()) crowded_at_ = world_.now();
  ration_ = unheard.ration(std::max(all - std::min(all, taken), all / 4));
  ration_.one_lane = world_.now() < crowded_at_ + protocol::kStableAfter;
  if (ration_ != protocol::Ration{}) world_.clock.schedule(*this, world_.now() + kBetweenSweeps);
}

}  // namespace stile::sim
