// A grant as the target sees it: a second key to a region, which opens only some of its bytes.
#pragma once

#include <atomic>
#include <memory>

#include "node/grants/range_set.hpp"
#include "node/regions/pins.hpp"
#include "node/regions/region_table.hpp"
#include "values/time.hpp"

namespace stile::node {

class GrantedRanges final : public GatedView {
 public:
  /// The ranges lie inside the region, in any order, and may touch or overlap.
  [[nodiscard]] static std::shared_ptr<GrantedRanges> open(std::shared_ptr<Registration> region,
                                                           std::span<const ByteRange> ranges,
                                                           Rights rights);
  GrantedRanges(std::shared_ptr<Registration> region, std::span<const ByteRange> ranges);

  /// Pins the region too. False if either has been revoked.
  [[nodiscard]] bool pin();
  void leave() override { pins_.unpin(); }
  [[nodiscard]] Errc admit(ByteRange request, ByteRange piece) override;
  [[nodiscard]] bool admits_all(ByteRange extent) override {
    return admit(extent, extent) == Errc::ok;
  }
  [[nodiscard]] Instant advanced_at() const { return advanced_at_.load(std::memory_order_relaxed); }

  /// Refuses new pins. True if no old one is left.
  [[nodiscard]] bool try_revoke();
  void revoke();

 private:
  void free_ranges();

  RangeSet ranges_;  // Read only under a pin.
  IssuedKeys::Entry among_issued_;
  Pins pins_;
  std::atomic<bool> drained_{false};
  std::atomic<std::uint64_t> reached_{0};
  std::atomic<Instant> advanced_at_{Instant()};
};

}  // namespace stile::node
