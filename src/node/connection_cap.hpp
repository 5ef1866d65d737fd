// Keeps a node's connections under their cap, by closing those of the endpoints
// and origins that have gone unused for longest.
//
// It counts connections as they come and go, and asks who is idle only when there
// are too many, so an operation pays nothing for it. A connection that is in use is
// neither closed nor refused: the cap may be exceeded for as long as all are.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "node/roster.hpp"
#include "node/threads/task.hpp"

namespace stile::node {

class ConnectionCap final : public Task {
 public:
  /// Zero takes the cap from the process's limit on descriptors.
  ConnectionCap(Roster& roster, std::size_t max_connections);

  // From any task, with no lock held.
  void opened();
  void closed() { open_.fetch_sub(1, std::memory_order_relaxed); }
  /// A socket could not be made or accepted. If that was for want of a descriptor,
  /// some are freed, whatever the cap.
  void socket_failed();

  [[nodiscard]] std::size_t count() const { return open_.load(std::memory_order_relaxed); }
  /// How many more could be opened before some are closed.
  [[nodiscard]] std::size_t room() const {
    return max_connections_ - std::min(max_connections_, count());
  }

  Next run(std::uint32_t events) override;

 private:
  void close_idle(std::size_t keep, Instant unused_since);

  Roster& roster_;
  const std::size_t max_connections_;
  std::atomic<std::size_t> open_{0};
  std::atomic<bool> starved_{false};
  Instant next_sweep_{};
};

}  // namespace stile::node
