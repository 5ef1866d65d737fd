// The GPUs that a node has met. Until it meets one, it has no thread or buffer for it.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <utility>

#include "stile/error.hpp"

namespace stile::node {

class CopyPump;
class Scheduler;

/// Any thread may use it.
class Devices {
 public:
  /// Each has buffers of its own, since only an origin's ever wait for the network.
  enum class Side : std::uint8_t { target, origin };

  /// Starts it if need be. The process must have a driver.
  [[nodiscard]] Result<std::shared_ptr<CopyPump>> pump(int ordinal, Side side,
                                                       Scheduler& scheduler);
  /// It is true before any of the node's regions or requests is on one.
  [[nodiscard]] bool has_met_any() const { return has_met_any_; }
  /// As in CopyPump.
  void mute();
  void stop();

 private:
  std::mutex mutex_;
  std::map<std::pair<int, Side>, std::shared_ptr<CopyPump>> pumps_;
  bool stopping_ = false;
  std::atomic<bool> has_met_any_{false};
};

}  // namespace stile::node
