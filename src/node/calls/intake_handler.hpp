// Answers Service::intake.
#pragma once

#include "node/calls/notification_queue.hpp"
#include "node/tally.hpp"
#include "stile/calls.hpp"

namespace stile::node {

class IntakeHandler final : public CallHandler {
 public:
  IntakeHandler(const NotificationQueue& notifications, Tally& tally)
      : notifications_(notifications), tally_(tally) {}

  CallResult handle(const Caller& /*caller*/, Bytes /*request*/) noexcept override {
    const InboxStatus inbox = tally_.inbox();
    const std::uint64_t taken_blocks = inbox.arrived_blocks - inbox.ready;
    return CallResult::of(Intake{.notifications = notifications_.taken(),
                                 .blocks = inbox.arrived_blocks + taken_blocks});
  }

 private:
  const NotificationQueue& notifications_;
  Tally& tally_;
};

}  // namespace stile::node
