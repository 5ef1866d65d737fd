// A node's handlers, for a rig: one service that echoes, and notifications that nobody reads.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "frames.hpp"
#include "protocol/calls.hpp"

namespace stile::protocol {

inline constexpr Service kEcho = Service::first_free;

struct RecordedCalls final : Calls {
  CallResult handle(Service service, Bytes request, LeaseEnd /*expiry*/) noexcept override {
    if (service != kEcho) return {.status = Errc::not_found};
    if (on_call) on_call();
    handled.emplace_back(request.begin(), request.end());
    CallResult result{.size = static_cast<std::uint8_t>(std::min(request.size(), kMaxResultBytes))};
    std::copy_n(request.begin(), result.size, result.data.begin());
    return result;
  }
  [[nodiscard]] bool has_room_for_notifications() const noexcept override { return has_room; }
  bool notify(Bytes data, LeaseEnd expiry) override {
    if (on_notify) on_notify();
    if (expiry.has_passed()) return false;
    notifications.emplace_back(data.begin(), data.end());
    return true;
  }

  std::function<void()> on_call;
  std::function<void()> on_notify;
  bool has_room = true;
  std::vector<Buffer> handled;
  std::vector<Buffer> notifications;
};

}  // namespace stile::protocol
