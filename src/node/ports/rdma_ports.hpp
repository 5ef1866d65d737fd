// The RDMA ports of those of a node's lanes that have one.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "lanes/ports/survey.hpp"
#include "lanes/rdma/port.hpp"
#include "node/lane_news.hpp"
#include "stile/config.hpp"

namespace stile::node {

class RdmaPorts {
 public:
  /// Before the node's threads start. It fails if a lane that has an address cannot have RDMA.
  [[nodiscard]] Status start(const Config& config, std::span<const ports::Port> ports,
                             LaneNews& news);
  /// Before they stop,
  void stop_waking();
  /// and after.
  void clear() { ports_.clear(); }

  [[nodiscard]] lanes::rdma::Port* of(unsigned lane) const {
    return lane < ports_.size() ? ports_[lane].get() : nullptr;
  }
  /// Once it has its ports.
  void describe(Snapshot& snapshot) const;

 private:
  std::vector<std::shared_ptr<lanes::rdma::Port>> ports_;
};

}  // namespace stile::node
