// What all of a node's endpoints have found out about its ports
// (journal/sharing-a-ports-failure.md).
//
// A port fails toward every peer at once, and most endpoints are idle when it does. But a finding
// does not say which end of the lane is at fault. So it goes on the record of that *far port*, and
// ours is put on probation only by strikes from several. A silence is passed on to all at once,
// since it costs the others no more than a probe, and the first answer ends it.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "protocol/multipath/lane_record.hpp"
#include "stile/address.hpp"

namespace stile::protocol {

/// Any thread may call it. It takes no memory.
class PortRecords {
 public:
  struct Route {
    unsigned own_port = 0;  ///< Up to kMaxLanes.
    std::uint64_t far_port = 0;
  };

  void note(Route route, const LaneFinding& finding, Instant now);
  /// Nothing is held against any lane. It takes no lock.
  [[nodiscard]] bool is_clean(Instant now) const {
    return now >= clean_at_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] LaneRecord read(Route route, Instant now) const;

 private:
  struct FarPort {
    std::uint64_t name = 0;
    LaneRecord record;
  };
  struct OwnPort {
    LaneRecord record;
    std::uint64_t last_witness = 0;       // The far port of its last strike.
    std::array<FarPort, 16> far_ports{};  // Those that were blamed last.
  };

  mutable std::mutex mutex_;
  std::array<OwnPort, kMaxLanes + 1> ports_{};
  std::atomic<Instant> clean_at_{};
};

}  // namespace stile::protocol
