// The RDMA ports of those of a node's lanes that have one.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "lanes/ports/survey.hpp"
#include "lanes/rdma/port.hpp"
#include "node/lane_news.hpp"
#include "node/movers/movers.hpp"
#include "node/ports/port_table.hpp"
#include "stile/config.hpp"

namespace stile::movers::verbs {
class Rail;
}

namespace stile::node {

class RdmaPorts {
 public:
  /// Before the node's threads start. It fails if a lane that has an address cannot have RDMA.
  /// Those that are direct get a kind of mover, and not a port.
  [[nodiscard]] Status start(const Config& config, std::span<const ports::Port> ports,
                             const PortTable& later, LaneNews& news, Movers& movers);
  /// Before they stop,
  void stop_waking();
  /// and after.
  void clear() {
    ports_.clear();
    rails_.clear();
  }

  [[nodiscard]] lanes::rdma::Port* of(unsigned lane) const {
    return lane < ports_.size() ? ports_[lane].get() : nullptr;
  }
  /// Once it has its ports.
  void describe(Snapshot& snapshot) const;

 private:
  // By lane. Each has one of the two at most.
  std::vector<std::shared_ptr<lanes::rdma::Port>> ports_;
  std::vector<std::shared_ptr<movers::verbs::Rail>> rails_;
};

}  // namespace stile::node
