// How a successor that cannot reach etcd keeps a replaced node from growing sure.
//
// Etcd may have been restored meanwhile, and then only the successor knows of its claim. So it adds
// to a counter in the predecessor's Standing, as often as it would renew. The effect lapses if the
// notices stop: a predecessor that gave up for good would leave the name to any standby, and one
// that stayed unsure for good would bar it after the successor's death.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <stop_token>
#include <thread>

#include "node/context.hpp"
#include "registry/holding.hpp"

namespace stile::registry {

/// It has a thread of its own, since the one that renews may be waiting for etcd. That ends once
/// the predecessor is found to have gone, or when a record of its claim would have.
class Notices {
 public:
  Notices(std::shared_ptr<node::Context> node, const Claim& predecessor,
          std::chrono::milliseconds pace);

  /// Etcd has our claim. Any thread may call these two.
  void note_renewal();
  /// On return it no longer uses the node.
  void stop();

 private:
  class Line;

  void run(const std::stop_token& stop) const;
  [[nodiscard]] bool is_overdue() const;

  const std::shared_ptr<node::Context> node_;
  const Claim predecessor_;
  const std::chrono::milliseconds pace_;
  std::atomic<std::chrono::nanoseconds> renewed_at_;
  std::once_flag stopped_;
  std::jthread thread_;
  const std::stop_callback<std::function<void()>> if_the_node_stops_;
};

}  // namespace stile::registry
