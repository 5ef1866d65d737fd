// What all the tasks of one node share. Handles keep it alive after the node has gone.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <stop_token>

#include "lanes/fault_table.hpp"
#include "lanes/local_users.hpp"
#include "node/calls/notification_queue.hpp"
#include "node/calls/services.hpp"
#include "node/connection_cap.hpp"
#include "node/devices/devices.hpp"
#include "node/drain/goodbyes.hpp"
#include "node/drain/leaving.hpp"
#include "node/drain/signs_of_life.hpp"
#include "node/editions.hpp"
#include "node/inbound/staging_area.hpp"
#include "node/inbound/sweeper.hpp"
#include "node/lane_news.hpp"
#include "node/movers/movers.hpp"
#include "node/peers/answer_delays.hpp"
#include "node/peers/failed_writes.hpp"
#include "node/peers/lookout.hpp"
#include "node/peers/peers.hpp"
#include "node/peers/queue_budget.hpp"
#include "node/peers/spare_dials.hpp"
#include "node/ports/port_table.hpp"
#include "node/ports/rdma_ports.hpp"
#include "node/regions/region_table.hpp"
#include "node/roster.hpp"
#include "node/threads/scheduler.hpp"
#include "protocol/admission/admission.hpp"
#include "protocol/credits/scheduler.hpp"
#include "protocol/debts.hpp"
#include "protocol/incast.hpp"
#include "protocol/multipath/congestion.hpp"
#include "protocol/multipath/port_records.hpp"
#include "protocol/tuning.hpp"

namespace stile::node {

struct Context {
  [[nodiscard]] const Address& address() const { return editions.current().identity.address; }

  // Fixed once the node has started.
  protocol::Incarnation incarnation{};
  protocol::Tuning tuning;
  Dscp dscp;
  /// Off by STILE_CREDITS=0, to compare with TCP's own sharing (journal/bulk-credits.md).
  bool gives_credits = true;
  std::size_t queue_depth = 0;
  std::chrono::system_clock::time_point started_at = std::chrono::system_clock::now();

  std::stop_source stopping;  ///< Requested as the node begins to stop.
  lanes::ClaimedNames claimed;
  lanes::Keyring keyring;
  std::optional<lanes::LocalUsers> local_users;  ///< Who is admitted, if there is no key to tell.
  Leaving leaving;
  Goodbyes goodbyes;
  SignsOfLife signs_of_life;
  Editions editions;
  PortTable ports;
  RdmaPorts rdma;
  std::shared_ptr<RegionTable> regions = std::make_shared<RegionTable>();
  std::shared_ptr<StagingArea> staging;
  std::shared_ptr<Services> services = std::make_shared<Services>();
  std::shared_ptr<NotificationQueue> notifications = std::make_shared<NotificationQueue>();
  Devices devices;
  Movers movers;
  lanes::FaultTable faults;
  LaneNews news;
  Lookout lookout{*this};
  Peers peers{&lookout};
  protocol::Debts debts;
  FailedWrites failed_writes{debts};
  protocol::Admission admission;
  SpareDials spare_dials;
  AnswerDelays delays;
  protocol::PortRecords port_records;
  protocol::Congestion congestion;
  std::atomic<unsigned> trains{0};  ///< Endpoints that have a backlog.
  std::array<protocol::Incast, kMaxLanes> incasts;
  protocol::CreditScheduler credits;
  Roster roster;
  /// Endpoints that have been closed, and whose tasks have yet to finish.
  std::atomic<std::size_t> closing_endpoints{0};
  Scheduler scheduler;
  std::shared_ptr<ConnectionCap> cap;
  std::shared_ptr<QueueBudget> queues = std::make_shared<QueueBudget>();
  std::shared_ptr<Sweeper> sweeper;
};

}  // namespace stile::node
