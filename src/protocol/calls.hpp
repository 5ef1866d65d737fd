// What a target asks of its node for the operations that name no memory.
#pragma once

#include "protocol/lease.hpp"
#include "stile/calls.hpp"
#include "values/bytes.hpp"

namespace stile::protocol {

/// The end of a lease. The thread may have been stopped since the target last read the clock.
struct LeaseEnd {
  [[nodiscard]] bool has_passed() const { return clock.boot_time() >= deadline; }

  BootClock& clock;
  Duration deadline;
};

/// One origin's way to the node's handlers. No member may wait.
class Calls {
 public:
  /// Once for each call. A service that the node does not have gets not_found.
  [[nodiscard]] virtual CallResult handle(Service service, Bytes request,
                                          LeaseEnd expiry) noexcept = 0;

  /// Once this is false, it stays so, and notifications are refused whatever their credit.
  [[nodiscard]] virtual bool takes_notifications() const noexcept { return true; }
  /// Whether this origin may be given more credit.
  [[nodiscard]] virtual bool has_room_for_notifications() const noexcept = 0;
  /// Takes one that had credit, whatever room is left. If it throws, it has taken nothing.
  /// Nor has it if it gives false, since it has expired.
  [[nodiscard]] virtual bool notify(Bytes data, LeaseEnd expiry) = 0;

 protected:
  ~Calls() = default;
};

}  // namespace stile::protocol
