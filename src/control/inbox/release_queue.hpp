// Tells an InboxServer of releases and abandons, and never waits for one that is paused.
#pragma once

#include <cstddef>
#include <mutex>
#include <thread>
#include <vector>

#include "control/inbox/loans.hpp"
#include "os/file.hpp"

namespace stile::control {

/// Any thread may use it. It has one of its own only while the socket is full.
class ReleaseQueue {
 public:
  explicit ReleaseQueue(const os::File& socket) : socket_(socket) {}

  /// After this, add() needs no memory.
  void reserve(std::size_t slots) { requests_.reserve(slots); }
  void add(const LoanRequest& request) noexcept;

 private:
  /// True if none is left.
  [[nodiscard]] bool send_some();
  void send_the_rest(const std::stop_token& stop);

  const os::File& socket_;
  std::mutex mutex_;
  std::vector<LoanRequest> requests_;
  bool has_thread_ = false;
  std::jthread thread_;
};

}  // namespace stile::control
