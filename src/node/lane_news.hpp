// Where a node's connections tell of changes in their lanes. It counts each, and
// copies it to whoever is watching, without ever waiting for them.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <string_view>
#include <utility>
#include <vector>

#include "stile/lane_watch.hpp"
#include "stile/snapshot.hpp"

namespace stile::node {

/// Idle lanes are not probed, so after this long without work a lane's trouble is no longer shown.
/// It is less than the five minutes for which the alerts wait, so that they pass over a flap.
inline constexpr std::chrono::minutes kTroubleRemembered{3};

/// A reason that is short enough to be copied when there is no memory.
inline constexpr std::string_view kOutOfMemory = "out of memory";

class LaneSubscription {
 public:
  LaneSubscription(bool routine, std::shared_ptr<std::mutex> mutex);

  /// With the mutex held.
  void offer(const LaneChange& change, std::string_view reason) noexcept;
  [[nodiscard]] LaneWatch::Batch take(std::chrono::nanoseconds timeout);
  void close();

 private:
  const bool routine_;
  const std::shared_ptr<std::mutex> mutex_;  // The reader holds it only to swap the batch out.
  std::condition_variable arrived_;
  LaneWatch::Batch batch_;
  bool closed_ = false;
};

class LaneNews {
 public:
  [[nodiscard]] std::shared_ptr<LaneSubscription> subscribe(bool routine);

  // These two may be called with an endpoint's or a session's lock held. A change that
  // there is no memory to queue is still counted, and its watchers hear that they missed one.
  void tell(LaneChange change, std::string_view reason) noexcept;
  void count_endpoint_error(Errc code);

  /// Payload of replies to peers' gets, whether it is sent or lent.
  void count_served(unsigned lane, std::size_t bytes) {
    served_bytes_[lane].fetch_add(bytes, std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint64_t served_bytes(std::size_t lane) const { return served_bytes_[lane]; }

  /// `troubles` is all that is wrong with the ports now, which whoever subscribes later is told.
  void tell_of_ports(std::vector<LaneChange> changes, std::vector<LaneChange> troubles);

  void describe(Snapshot& snapshot) const;

 private:
  void spread(const LaneChange& change, std::string_view reason) noexcept;

  std::array<std::atomic<std::uint64_t>, kErrorCodes> endpoint_errors_{};
  std::array<std::atomic<std::uint64_t>, kMaxLanes + 1> served_bytes_{};
  /// For the rest, and for the subscriptions, which may outlive us. So a change that shows in the
  /// counts or in one watch has reached them all.
  const std::shared_ptr<std::mutex> mutex_ = std::make_shared<std::mutex>();
  /// One more than there can be lanes: see LaneSnapshot::own_lane.
  std::array<std::array<std::uint64_t, kLaneEvents>, kMaxLanes + 1> changes_{};
  std::vector<LaneChange> port_troubles_;
  std::vector<std::weak_ptr<LaneSubscription>> subscriptions_;
};

}  // namespace stile::node
