// The caller of one endpoint. It issues bursts of whatever the scenario's mix says, or its
// trains, and, once faults have stopped, handoffs until one succeeds.
#pragma once

#include "sim/origin_node.hpp"

namespace stile::sim {

class Application final : public Task {
 public:
  Application(World& world, const Keys& keys, OriginNode& node);

  /// It has issued its share, and waits for faults to stop.
  [[nodiscard]] bool resting() const { return resting_; }

 private:
  Routine run() override;
  [[nodiscard]] bool ready() const override { return draining_ && node_.ledger.drained(); }

  void issue_train(const Train& train);
  void issue_block();
  void issue_burst();
  void issue_handoff();
  void issue_batch_and_call();
  void announce();
  void issue_anything();
  [[nodiscard]] protocol::Request draw_transfer(protocol::wire::Opcode opcode);
  [[nodiscard]] protocol::Request draw_list(protocol::wire::Opcode opcode, std::size_t length);
  [[nodiscard]] protocol::Request draw_strided(protocol::wire::Opcode opcode, std::size_t length);
  [[nodiscard]] protocol::Request draw_atomic();
  [[nodiscard]] protocol::Request draw_call();
  [[nodiscard]] RegionKey draw_key();
  [[nodiscard]] std::uint64_t draw_owner();
  void issue(protocol::Request request);

  const Scenario& scenario_;
  Random& random_;
  const Keys& keys_;
  OriginNode& node_;
  std::vector<std::uint64_t> offsets_;  // Of the list that was drawn last.
  std::size_t issued_ = 0;
  std::uint64_t owner_ = 0;  // Of the handles that it has.
  bool careful_ = false;
  bool draining_ = false;
  bool resting_ = false;
};

}  // namespace stile::sim
