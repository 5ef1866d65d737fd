// What all the tasks of one node share. Handles keep it alive after the node has gone.
#pragma once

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
#include "node/staging_area.hpp"
#include "protocol/tuning.hpp"

namespace stile::node {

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
  std::shared_ptr<StagingArea> staging;
  Crowding crowding;
  lanes::FaultTable faults;
  LaneNews news;
  RedialPace redials;
  Roster roster;
  Scheduler scheduler;
  std::shared_ptr<ConnectionCap> cap;
};

}  // namespace stile::node
