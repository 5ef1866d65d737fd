// For how long work has been kept from a GPU, at either end.
#pragma once

#include <algorithm>

#include "stile/transfers.hpp"
#include "values/time.hpp"

namespace stile::handoff {

/// An endpoint gives a copy two seconds, and a sound driver can pause for longer. So work that
/// has got device_failed is tried again until its own deadline. The device refuses it at once until
/// it has caught up (journal/a-slow-driver.md).
class DeviceOutage {
 public:
  static constexpr Duration kRetryEvery = std::chrono::milliseconds(50);

  /// False if the deadline has passed.
  [[nodiscard]] bool handle_failure(Duration deadline, Instant now) {
    since_ = std::min(since_, now);
    return now - since_ < deadline - TransferOptions::kLeastDeadline;
  }
  void end() { since_ = kNever; }
  [[nodiscard]] bool is_on() const { return since_ != kNever; }

 private:
  Instant since_ = kNever;
};

}  // namespace stile::handoff
