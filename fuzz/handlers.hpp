// A node's handlers, for a target under attack.
#pragma once

#include <vector>

#include "protocol/calls.hpp"
#include "protocol/credit.hpp"
#include "protocol/ids.hpp"
#include "values/check.hpp"

namespace stile::fuzz {

class Handlers final : public protocol::Calls {
 public:
  explicit Handlers(std::size_t credit_bytes) : credit_bytes_(credit_bytes) {}

  void set_room(bool has_room) {
    has_room_ = has_room;
    if (has_room) excess_bytes_ = 0;
  }

  CallResult handle(Service service, Bytes request,
                    protocol::LeaseEnd /*expiry*/) noexcept override {
    read(request);
    return {.size = static_cast<std::uint8_t>(protocol::raw(service) * 13 % (kMaxResultBytes + 1))};
  }
  [[nodiscard]] bool has_room_for_notifications() const noexcept override { return has_room_; }
  /// Once there is no room, only the credit that was given before can still be spent.
  bool notify(Bytes data, protocol::LeaseEnd /*expiry*/) override {
    read(data);
    if (!has_room_) excess_bytes_ += protocol::notification_cost(data.size());
    STILE_CHECK(excess_bytes_ <= credit_bytes_);
    return true;
  }

 private:
  void read(Bytes request) {
    STILE_CHECK(request.size() <= kMaxCallBytes);
    last_.assign(request.begin(), request.end());
  }

  const std::size_t credit_bytes_;
  std::size_t excess_bytes_ = 0;
  bool has_room_ = true;
  std::vector<std::byte> last_;
};

}  // namespace stile::fuzz
