// Since when etcd has had the same data, as the age of a lease that nobody renews tells.
//
// A new leader counts that age from zero or, with lease checkpoints, from the last checkpoint. So
// the lease is granted for the purpose, and has none for its first minutes. After that, a backup's
// lease does not age on the shelf, so after a restore it has fallen behind our clock.
#pragma once

#include <algorithm>
#include <chrono>

#include "os/boot_time.hpp"
#include "registry/etcd.hpp"

namespace stile::registry {

/// One answer about that lease. Its times are by os::boot_time().
struct Uptime {
  std::chrono::nanoseconds asked_at{};
  std::chrono::nanoseconds answered_at{};
  std::chrono::seconds age{};  ///< At least.
  LeaseId lease{};
  std::chrono::seconds length{};

  /// The lease is left to expire.
  [[nodiscard]] static Result<Uptime> begin(Etcd& etcd, std::chrono::seconds length,
                                            const Deadline& deadline) {
    const auto asked_at = os::boot_time();
    return etcd.grant(length, deadline).map([&](LeaseId granted) {
      return Uptime{asked_at, os::boot_time(), {}, granted, length};
    });
  }

  [[nodiscard]] Result<Uptime> read_again(Etcd& etcd, const Deadline& deadline) const {
    const auto now = os::boot_time();
    return etcd.age(lease, deadline).and_then([&](const LeaseAge& told) -> Result<Uptime> {
      if (told.left.count() < 0) return begin(etcd, length, deadline);
      const auto at_least = std::max(length - told.left - kRounding, std::chrono::seconds(0));
      return Uptime{now, os::boot_time(), at_least, lease, length};
    });
  }

  /// The latest that etcd may have been restored, if that is after the earlier answer.
  [[nodiscard]] std::chrono::nanoseconds restored_by(const Uptime& earlier) const {
    constexpr int kPartsPerDrift = 1000;
    const auto counted_from = answered_at - age;
    if (age < kBeforeAnyCheckpoint) return counted_from;
    const auto between = asked_at - earlier.answered_at;
    const bool has_kept_up = age - earlier.age + kRounding >= between - between / kPartsPerDrift;
    // A checkpoint does not tell when it was taken up.
    return has_kept_up ? counted_from : answered_at;
  }

  static constexpr std::chrono::seconds kRounding{1};
  /// Etcd takes the first after five minutes, and a new leader adds up to 50 s to what is left.
  static constexpr std::chrono::minutes kBeforeAnyCheckpoint{4};
};

}  // namespace stile::registry
