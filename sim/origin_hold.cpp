// With --holds, a node's admission holds each endpoint at any moment, and for any time.
#include "sim/origin_node.hpp"

namespace stile::sim {

class OriginNode::Holder final : public Task {
 public:
  explicit Holder(OriginNode& node) : Task(node.world_, node.process), node_(node) {}

 private:
  Routine run() override {
    for (;;) {
      while (!world_.faults_allowed || !node_.origin_.has_work()) co_await sleep();
      co_await delay(world_.random.spread(1us, 50ms));
      world_.trace("origin {}: is held", node_.index);
      node_.shortage_.forbid_allocation([&] { node_.origin_.hold(); });
      node_.follow_up();
      // Now and then its target has time to forget it.
      const Duration span = world_.random.one_in(8) ? world_.random.spread(1s, 90s)
                                                    : world_.random.spread(10us, 100ms);
      world_.withheld_until = std::max(world_.withheld_until, world_.now() + span);
      co_await delay(span);
      world_.trace("origin {}: is released", node_.index);
      if (node_.origin_.release()) node_.submit();
    }
  }

  OriginNode& node_;
};

void OriginNode::tempt_holder() {
  if (!world_.scenario.holds) return;
  if (!holder_) holder_ = std::make_unique<Holder>(*this);
  holder_->wake();
}

}  // namespace stile::sim
