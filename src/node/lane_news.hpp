// Where a node's connections tell of changes in their lanes. It counts each, and
// copies it to whoever is watching, without ever waiting for them.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <vector>

#include "stile/lane_watch.hpp"
#include "stile/snapshot.hpp"

namespace stile::node {

class LaneSubscription {
 public:
  explicit LaneSubscription(bool routine) : routine_(routine) {}

  void offer(const LaneChange& change);
  [[nodiscard]] LaneWatch::Batch take(std::chrono::nanoseconds timeout);
  void close();

 private:
  const bool routine_;
  std::mutex mutex_;  // The reader holds it only to swap the batch out.
  std::condition_variable arrived_;
  LaneWatch::Batch batch_;
  bool closed_ = false;
};

class LaneNews {
 public:
  [[nodiscard]] std::shared_ptr<LaneSubscription> subscribe(bool routine);

  // These two may be called with an endpoint's or a session's lock held.
  void tell(LaneChange change);
  void count_endpoint_error(Errc code);

  void describe(Snapshot& snapshot) const;

 private:
  std::array<std::atomic<std::uint64_t>, kErrorCodes> endpoint_errors_{};
  mutable std::mutex mutex_;  // For the rest, so that what is counted has reached every watch.
  std::array<std::array<std::uint64_t, kLaneEvents>, kMaxLanes> changes_{};
  std::vector<std::weak_ptr<LaneSubscription>> subscriptions_;
};

}  // namespace stile::node
