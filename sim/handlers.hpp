// The target's handlers. It serves no calls, and has no room for notifications.
#pragma once

#include "protocol/calls.hpp"

namespace stile::sim {

class Handlers final : public protocol::Calls {
 public:
  CallResult handle(Service /*service*/, Bytes /*request*/) noexcept override {
    return {.status = Errc::not_found};
  }
  [[nodiscard]] bool has_room_for_notifications() const noexcept override { return false; }
  void notify(Bytes /*data*/) override {}
};

}  // namespace stile::sim
