// The nodes of one run, and the faults that strike them from outside.
#pragma once

#include <deque>

#include "sim/application.hpp"
#include "sim/target_node.hpp"

namespace stile::sim {

class Cluster {
 public:
  explicit Cluster(World& world);

  void strike(Fault fault);
  void strike(const LaneFault& fault);
  /// The lane loses everything, both ways, for every origin.
  void fail_port(std::size_t lane, Duration span);
  /// Carries out a fault that has been waiting for its chance.
  void follow_up();
  /// Lets a frozen origin go on.
  void thaw();
  [[nodiscard]] bool is_frozen(std::size_t origin) const { return frozen_ && origin == 0; }

  /// The process that has the target's addresses.
  [[nodiscard]] TargetNode& holder() const { return *holder_; }

  std::deque<Machine> machines;    ///< Those of the origins.
  std::deque<TargetNode> targets;  ///< Every process that the target has had.
  std::deque<OriginNode> origins;
  std::deque<Application> applications;

 private:
  OriginNode::Answerer accept(Socket& socket, OriginNode& origin);
  [[nodiscard]] protocol::Incarnation who_answers(std::size_t lane) const;
  void impair_lanes(Fault fault, Duration span);
  void eclipse();
  void deafen_target(Duration span);
  void crash(Duration down);
  void revoke();
  void desert(OriginNode& origin);
  void meddle(OriginNode& origin, Fault fault, Duration span);

  // cluster_identity.cpp
  TargetNode& start_target();
  void succeed(TargetNode& successor);
  void take_over(Duration span);
  void lie(Duration span);

  struct Liar {
    TargetNode* node = nullptr;
    std::size_t lane = 0;
    Instant until{};
  };

  World& world_;
  Random& random_;
  Keys keys_;
  Network network_;
  TargetNode* holder_ = nullptr;
  Liar liar_;
  Instant down_until_{};
  OriginNode* to_forget_ = nullptr;
  bool frozen_ = false;
};

}  // namespace stile::sim
