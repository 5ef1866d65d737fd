// A key to some pages of a region, for as long as one request lasts.
#pragma once

#include <chrono>
#include <memory>

#include "stile/process_local.hpp"
#include "stile/region.hpp"

namespace stile {

namespace node {
class GrantedRanges;
}

/// From Region::grant(). Destroying it revokes it, and so does revoking its region, which it may
/// outlive. Any number of threads may use it at once.
class Grant {
 public:
  explicit Grant(std::shared_ptr<node::GrantedRanges> ranges, const RegionHandle& handle);
  Grant(Grant&&) noexcept = default;
  Grant& operator=(Grant&& other) noexcept;
  ~Grant();

  /// Its offsets and its size are the region's. An operation with a byte outside the grant gets
  /// `out_of_bounds`, and any after a revocation `bad_key`.
  [[nodiscard]] RegionHandle handle() const { return handle_; }

  /// Once this returns, no byte is written or read under this key. It waits for this grant's own
  /// copies that are under way, never for the network. The region and other grants go on.
  /// It fails only as Region::revoke() does.
  Status revoke();

  /// A revoke() that never sleeps: no new copy begins. It gives true if none is under way either,
  /// and only then may the pages be reused. Otherwise call it again later.
  [[nodiscard]] bool try_revoke();

  /// When a peer last wrote or read further on under this key than any had before, or else the
  /// clock's epoch. It tells a peer that is slow from one that has gone, or only repeats itself.
  [[nodiscard]] std::chrono::steady_clock::time_point advanced_at() const;

 private:
  detail::ProcessLocal<node::GrantedRanges> ranges_;
  RegionHandle handle_;
};

}  // namespace stile
