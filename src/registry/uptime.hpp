// Since when etcd has had the same data, as the age of a lease that nobody renews tells.
//
// A new leader counts that age from zero or, with lease checkpoints, from the last checkpoint. A
// backup's lease does not age on the shelf, so after a restore it has fallen behind our clock.
#pragma once

#include <chrono>

#include "os/boot_time.hpp"
#include "registry/etcd.hpp"

namespace stile::registry {

/// One answer of Etcd::uptime(). Its times are by os::boot_time().
struct Uptime {
  std::chrono::nanoseconds asked_at{};
  std::chrono::nanoseconds answered_at{};
  std::chrono::seconds age{};

  [[nodiscard]] static Result<Uptime> read(Etcd& etcd, const Deadline& deadline) {
    const auto asked_at = os::boot_time();
    return etcd.uptime(deadline).map([&](std::chrono::seconds told) {
      return Uptime{asked_at, os::boot_time(), told};
    });
  }

  /// The latest that etcd may have been restored, if that is after the earlier answer.
  [[nodiscard]] std::chrono::nanoseconds restored_by(const Uptime& earlier) const {
    constexpr std::chrono::seconds kRounding{1};
    constexpr int kPartsPerDrift = 1000;
    const auto counted_from = answered_at - age;
    if (counted_from > earlier.asked_at) return counted_from;
    const auto between = asked_at - earlier.answered_at;
    const bool has_kept_up = age - earlier.age + kRounding >= between - between / kPartsPerDrift;
    // A checkpoint does not tell when it was taken up.
    return has_kept_up ? counted_from : answered_at;
  }
};

}  // namespace stile::registry
