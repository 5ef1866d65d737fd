// What all the tasks of one node share. Handles keep it alive after the node has gone.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "lanes/fault_table.hpp"
#include "lanes/handshake.hpp"
#include "node/connection_cap.hpp"
#include "node/crowding.hpp"
#include "node/lane_news.hpp"
#include "node/redial_pace.hpp"
#include "node/region_table.hpp"
#include "node/roster.hpp"
#include "node/scheduler.hpp"
#include "protocol/held_operations.hpp"
#include "protocol/tuning.hpp"

namespace stile::node {

/// What the node will hold, over all its origins, for operations that came early.
class SharedBudget final : public protocol::StagingBudget {
 public:
  bool borrow(std::size_t bytes) override {
    if (used_bytes_.fetch_add(bytes, std::memory_order_relaxed) + bytes <= kBytes) return true;
    repay(bytes);
    return false;
  }
  void repay(std::size_t bytes) override {
    used_bytes_.fetch_sub(bytes, std::memory_order_relaxed);
  }

 private:
  static constexpr std::size_t kBytes = 256 << 20;
  std::atomic<std::size_t> used_bytes_{0};
};

struct Context {
  // Fixed once the node has started.
  Address address;
  std::vector<SocketAddress> listening;  ///< Where each lane is bound.
  lanes::Credentials credentials;
  protocol::Incarnation incarnation{};
  protocol::Tuning tuning;
  ZeroCopy zero_copy{};
  std::size_t queue_depth = 0;
  std::chrono::system_clock::time_point started_at = std::chrono::system_clock::now();

  std::shared_ptr<RegionTable> regions = std::make_shared<RegionTable>();
  SharedBudget budget;
  Crowding crowding;
  lanes::FaultTable faults;
  LaneNews news;
  RedialPace redials;
  Roster roster;
  Scheduler scheduler;
  std::shared_ptr<ConnectionCap> cap;
};

}  // namespace stile::node
