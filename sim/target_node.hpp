// One run of the target's process: its memory, a protocol::Target for each origin,
// and a task for each connection that does what the node's InboundConnection does.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "protocol/credits/scheduler.hpp"
#include "protocol/session_ids.hpp"
#include "protocol/target.hpp"
#include "sim/device.hpp"
#include "sim/handlers.hpp"
#include "sim/ledger.hpp"
#include "sim/local_clock.hpp"
#include "sim/network.hpp"
#include "sim/shortage.hpp"
#include "sim/task.hpp"

namespace stile::sim {

class TargetNode final : protocol::StagingBudget, protocol::Sockets, Device::Owner {
 public:
  TargetNode(World& world, const Keys& keys, std::uint64_t incarnation);
  TargetNode(const TargetNode&) = delete;
  TargetNode& operator=(const TargetNode&) = delete;
  virtual ~TargetNode();

  /// The task that serves the connection.
  Task& accept(Socket& socket, std::size_t origin, Ledger& ledger, protocol::SessionId reserved);
  /// For the handshake of the next connection.
  [[nodiscard]] protocol::wire::Preview preview() { return {ids_.reserve(), boot_time()}; }

  /// As Memory::rekey(), and recalls what movers have of the old key.
  void rekey(RegionKey key);
  /// Its host may say that the connections are gone, or go down with it.
  void crash(bool silently);
  /// Its connections bring it nothing until then.
  void cut_off(Instant until);
  /// False if the session is in use, or there is none.
  bool forget(std::size_t origin);
  /// If it is idle, or has operations held.
  void disconnect(std::size_t origin);
  void trim();
  /// Resets any one connection that is still open, at both ends.
  void sever_a_connection();

  [[nodiscard]] std::uint64_t staged_bytes() const;

  /// Ends the sessions, and checks that they leave nothing behind.
  void shut_down();

  Process process;
  Device device;
  Memory memory;
  bool lies = false;  ///< It welcomes any hello, whichever process and session that names.

 private:
  class Inbound;
  class Revoker;

  bool borrow(std::size_t bytes) override;
  void repay(std::size_t bytes) override;
  std::size_t unread_bytes(const protocol::TargetChannel& channel) override;
  protocol::Lender* lender(const protocol::TargetChannel& channel) override;
  bool has_ended_pulls(const protocol::TargetChannel& channel) override;
  protocol::Incast* incast(const protocol::TargetChannel& channel) override;
  protocol::CreditLink credit_link(const protocol::TargetChannel& channel) override;
  Duration boot_time() override { return clock_.boot_time(); }
  void landed(std::size_t origin, protocol::Landing& landing, Errc outcome) override;
  Memory& its_memory() override { return memory; }
  void buffer_freed() override;
  /// False until the origin's hello may be taken.
  [[nodiscard]] bool collect_debt(std::size_t origin, std::uint32_t cutoff);
  protocol::Target& session(std::size_t origin, protocol::SessionId named);
  /// That of its host, since a debt is a whole node's.
  [[nodiscard]] protocol::SessionIds::Group group_of(std::size_t origin) const;
  /// What the driver owes a session after every call.
  void follow_up(std::size_t origin);
  [[nodiscard]] bool has_channels() const;
  [[nodiscard]] bool has_pulls_or_loans() const;

  World& world_;
  const LocalClock clock_;
  const protocol::Incarnation incarnation_;
  Shortage shortage_;
  std::array<protocol::Incast, kMaxLanes> incasts_;
  protocol::CreditScheduler credits_{world_.scenario.credits.value_or(protocol::CreditTuning())};
  std::size_t borrowed_bytes_ = 0;
  unsigned calls_under_way_ = 0;
  protocol::SessionIds ids_;
  std::map<std::size_t, protocol::SessionId> session_ids_;  // By origin.
  std::map<std::size_t, Handlers> handlers_;                // By origin.
  std::map<std::size_t, Ledger*> ledgers_;
  std::vector<std::unique_ptr<protocol::Target>> sessions_;
  std::vector<std::unique_ptr<Inbound>> connections_;
  std::vector<Inbound*> with_movers_;  // Those of them that still have their channels.
  std::unique_ptr<Revoker> revoker_;
};

}  // namespace stile::sim
