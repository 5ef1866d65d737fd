// The descriptors that the endpoints of a throng share, kept much as the node's ConnectionCap keeps
// them: a ration, a line for those that find none free, and turns.
#pragma once

#include <deque>
#include <vector>

#include "sim/task.hpp"

namespace stile::sim {

class OriginNode;

class Descriptors final : public Actor {
 public:
  explicit Descriptors(World& world) : world_(world), free_(world.scenario.descriptors) {}

  void enrol(OriginNode& endpoint) { endpoints_.push_back(&endpoint); }
  /// False if it has to wait. It is woken in its turn, and asks again.
  [[nodiscard]] bool claim(Task& dial);
  /// It gives up its descriptor, or else its place in line.
  void release(Task& dial, bool has_one);
  [[nodiscard]] protocol::Ration ration() const { return ration_; }

 private:
  void act() override;
  void serve_line();

  World& world_;
  std::size_t free_;
  std::deque<Task*> line_;
  std::vector<OriginNode*> endpoints_;
  protocol::Ration ration_;
  Instant crowded_at_{};
};

}  // namespace stile::sim
