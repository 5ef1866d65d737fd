// With --holds, a node's admission holds each endpoint at any moment, and for any time. In a
// throng the held share their peer's deadline, as they do in the node.
#include "sim/origin_node.hpp"

namespace stile::sim {

class OriginNode::Holder final : public Task, public protocol::SharedDeadline::Member {
 public:
  explicit Holder(OriginNode& node)
      : Task(node.world_, node.process),
        Member(node.origin_, node.machine_.search.deadline),
        node_(node) {}
  Holder(const Holder&) = delete;
  Holder& operator=(const Holder&) = delete;
  ~Holder() override { leave({}); }

 private:
  static constexpr Duration kBetweenChecks = 200ms;

  Routine run() override {
    for (;;) {
      while (!world_.faults_allowed || !node_.origin_.has_work()) {
        co_await sleep();
        obey();
      }
      for (const Instant at = world_.now() + world_.random.spread(1us, 50ms); world_.now() < at;) {
        co_await sleep(at);
        obey();
      }
      const Instant until = hold();
      while (world_.now() < until && order() != Order::ask) {
        co_await sleep(node_.in_throng_ ? std::min(until, world_.now() + kBetweenChecks) : until);
        obey();
        if (node_.in_throng_) node_.deadline_checker_.still_held();
      }
      world_.trace("origin {}: is released", node_.index);
      if (node_.origin_.release()) node_.submit();
    }
  }

  Instant hold() {
    world_.trace("origin {}: is held", node_.index);
    const bool was_waiting = node_.origin_.is_waiting();
    node_.shortage_.forbid_allocation([&] { node_.origin_.hold(); });
    if (node_.in_throng_ && was_waiting && node_.origin_.is_set_aside()) {
      retract_question(node_.now());
      node_.deadline_checker_.stops_asking();
    }
    node_.follow_up();
    // Now and then its target has time to forget it.
    const Duration span = world_.random.one_in(node_.in_throng_ ? 2 : 8)
                              ? world_.random.spread(1s, 90s)
                              : world_.random.spread(10us, 100ms);
    world_.withheld_until = std::max(world_.withheld_until, world_.now() + span);
    return world_.now() + span;
  }

  void obey() {
    if (order() != Order::fail) return;
    world_.trace("origin {}: its peer's two seconds are over", node_.index);
    node_.shortage_.forbid_allocation([&] { node_.origin_.give_up(&has_unread_bytes); });
    if (!node_.origin_.failure()) leave(node_.now());
    node_.follow_up();
  }
  void handle_order() noexcept override { wake(); }

  OriginNode& node_;
};

void OriginNode::tempt_holder() {
  if (!world_.scenario.holds) return;
  if (!holder_) {
    auto holder = std::make_unique<Holder>(*this);
    if (in_throng_) share_ = holder.get();
    holder_ = std::move(holder);
  }
  holder_->wake();
}

void OriginNode::confer() {
  if (share_ == nullptr) return;
  share_->confer(now());
  if (origin_.is_waiting()) deadline_checker_.asks_for_siblings();
  if (!origin_.failure()) deadline_checker_.still_held();
}

void OriginNode::follow_hold() {
  if (share_ == nullptr) return;
  shortage_.forbid_allocation([&] {
    share_->leave_if_done(now());
    if (origin_.is_set_aside()) share_->begin_hold(now());
  });
  deadline_checker_.follow_hold(origin_.is_set_aside(), origin_.has_work(), raw(origin_.floor()));
}

}  // namespace stile::sim
