// The descriptors that the endpoints of a throng share, or that one endpoint has, kept much as the
// node's ConnectionCap keeps them: a line for dials that find none free, one lane each, and turns.
#pragma once

#include <deque>
#include <vector>

#include "sim/task.hpp"

namespace stile::sim {

class OriginNode;

class Descriptors final : public Actor {
 public:
  Descriptors(World& world, std::size_t count) : world_(world), count_(count), free_(count) {}

  void enrol(OriginNode& endpoint) { endpoints_.push_back(&endpoint); }
  /// False if it has to wait. It is woken in its turn, and asks again.
  [[nodiscard]] bool claim(Task& dial);
  /// It gives up its descriptor, or else its place in line.
  void release(Task& dial, bool has_one);
  [[nodiscard]] bool has_some_to_spare() const { return free_ > line_.size(); }
  [[nodiscard]] protocol::Pressure pressure() const;

 private:
  void act() override;
  void serve_line();

  World& world_;
  const std::size_t count_;
  std::size_t free_;
  std::deque<Task*> line_;
  std::vector<OriginNode*> endpoints_;
  Instant crowded_until_{};
};

}  // namespace stile::sim
