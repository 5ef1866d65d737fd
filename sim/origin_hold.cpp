// With --holds, a node's admission holds each endpoint at any moment, and for any time. Its two
// seconds run on meanwhile.
#include "sim/origin_node.hpp"

namespace stile::sim {

class OriginNode::Holder final : public Task {
 public:
  explicit Holder(OriginNode& node) : Task(node.world_, node.process), node_(node) {}

 private:
  static constexpr Duration kBetweenChecks = 200ms;

  Routine run() override {
    for (;;) {
      while (!world_.faults_allowed || !node_.origin_.has_work()) {
        co_await sleep();
      }
      for (const Instant at = world_.now() + world_.random.spread(1us, 50ms); world_.now() < at;) {
        co_await sleep(at);
      }
      const Instant until = hold();
      while (world_.now() < until && !node_.origin_.must_dial()) {
        co_await sleep(std::min(until, world_.now() + kBetweenChecks));
        if (node_.origin_.is_set_aside()) node_.deadline_checker_.still_held();
      }
      world_.trace("origin {}: is released", node_.index);
      if (node_.origin_.release()) node_.submit();
    }
  }

  Instant hold() {
    world_.trace("origin {}: is held", node_.index);
    node_.shortage_.forbid_allocation([&] { node_.origin_.hold(); });
    node_.follow_up();
    // Now and then its target has time to forget it.
    const Duration span = world_.random.one_in(node_.in_throng_ ? 2 : 8)
                              ? world_.random.spread(1s, 90s)
                              : world_.random.spread(10us, 100ms);
    world_.withheld_until = std::max(world_.withheld_until, world_.now() + span);
    return world_.now() + span;
  }

  OriginNode& node_;
};

void OriginNode::tempt_holder() {
  if (!world_.scenario.holds) return;
  if (!holder_) holder_ = std::make_unique<Holder>(*this);
  holder_->wake();
}

}  // namespace stile::sim
