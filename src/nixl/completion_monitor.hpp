// Waits for any or all of an agent's transfers.
#pragma once

#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "nixl/flag.hpp"
#include "nixl/request.hpp"

namespace stile::nixl {

/// Any thread may use it. It has one of its own only once somebody wants its descriptor.
class CompletionMonitor {
 public:
  struct Ended {
    std::shared_ptr<Request> request;
    bool succeeded = false;
  };

  explicit CompletionMonitor(const Backend& backend) : doorbell_(backend.doorbell()) {}
  ~CompletionMonitor();

  /// It must have been posted, and be forgotten before it is posted again.
  void watch(std::shared_ptr<Request> request);
  void forget(const Request& request);
  /// How many have yet to be taken.
  [[nodiscard]] std::size_t size() const;

  /// Until one has ended, or all have, or none is watched. False if the time ran out first.
  [[nodiscard]] bool wait(bool for_all, std::chrono::nanoseconds timeout);
  /// Those that have ended.
  [[nodiscard]] std::vector<Ended> take();
  /// Readable while there are any.
  [[nodiscard]] Result<int> descriptor();

 private:
  void look();
  void run();

  const std::shared_ptr<Doorbell> doorbell_;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<std::shared_ptr<Request>> running_;
  std::vector<Ended> ended_;  // It has room for those too.
  std::optional<Flag> flag_;
  bool stops_ = false;
  std::thread thread_;
};

}  // namespace stile::nixl
