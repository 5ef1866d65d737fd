// What an endpoint of a throng shares with the others: the watch on their peer, and descriptors.
#include "sim/origin_node.hpp"

namespace stile::sim {

void OriginNode::turn_to_watch() {
  const auto wake = [](void* self) {
    Shortage::exempt([&] { static_cast<OriginNode*>(self)->wake_timer(); });
  };
  const auto first = static_cast<unsigned>(network_lane(0));
  origin_.turn_to(lookout_.watch, first, {wake, this}, now());
  lookout_.witnesses.emplace_back([this](const protocol::Watch::Answer& answer) {
    const protocol::Incarnation wanted = origin_.wanted();
    if (wanted == protocol::Incarnation::unknown || wanted == answer.process) {
      deadline_checker_.answered(answer.lane, answer.asked_at, wanted == answer.process);
    } else {
      strangers_answers_[answer.process] = answer;
    }
  });
}

// A first contact takes whichever process it meets for its peer, and that may have answered before.
void OriginNode::heed_earlier_answer() {
  if (const auto answer = strangers_answers_.extract(origin_.wanted()))
    deadline_checker_.answered(answer.mapped().lane, answer.mapped().asked_at, /*is_wanted=*/false);
}

Descriptors* OriginNode::descriptors() {
  if (in_throng_) return &machine_.descriptors;
  return world_.scenario.own_descriptors != 0 ? &own_descriptors_ : nullptr;
}

void OriginNode::heed_cache() {
  if (descriptors() != nullptr) origin_.set_pressure(descriptors()->pressure());
}

void OriginNode::yield() {
  if (origin_.idle()) deadline_checker_.starts_afresh();
  origin_.yield(now());
  follow_up();
}

}  // namespace stile::sim
