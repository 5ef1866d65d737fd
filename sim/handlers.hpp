// What the target's node does with one origin's calls and notifications: it shows them to the
// ledger, and now and then stops reading for a while.
#pragma once

#include <vector>

#include "protocol/calls.hpp"
#include "sim/ledger.hpp"

namespace stile::sim {

class Handlers final : public protocol::Calls {
 public:
  Handlers(World& world, Memory& memory, Ledger& ledger);

  CallResult handle(Service service, Bytes request,
                    protocol::LeaseEnd /*expiry*/) noexcept override;
  [[nodiscard]] bool has_room_for_notifications() const noexcept override {
    return world_.now() >= full_until_;
  }
  bool notify(Bytes data, protocol::LeaseEnd /*expiry*/) override;

 private:
  void perhaps_fill_up();

  World& world_;
  Memory& memory_;
  Ledger& ledger_;
  Instant full_until_{};
  std::size_t excess_bytes_ = 0;  // Taken since it filled up.
  std::vector<std::byte> last_;
};

}  // namespace stile::sim
