// What lies behind Transfers: a feeder for each peer, and the thread that drives them.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "handoff/feeder.hpp"
#include "stile/node.hpp"

namespace stile::handoff {

/// One lock covers every feeder and job. A caller issues the start of its own transfer, and the
/// thread does the rest as completions come.
class Dispatcher {
 public:
  Dispatcher(Node& node, Doorbell* doorbell) : node_(node), shared_{.doorbell = doorbell} {}

  [[nodiscard]] Status submit(const Address& peer, const std::shared_ptr<Job>& job);
  void cancel(Job& job);
  void close();

 private:
  /// By process, which is 0 for typed addresses. Each process has an endpoint of its own, so that a
  /// stale handle fails nobody else.
  using Feeders = std::multimap<std::uint64_t, Feeder>;

  [[nodiscard]] Feeder& feeder_for(const Address& peer, std::uint64_t process);
  void feed_from_caller(Feeder& feeder, Instant now);
  void run();
  [[nodiscard]] bool handle_completions();
  [[nodiscard]] Feeders handle_timeouts();

  Node& node_;
  Doorbell doorbell_;
  const CompletionQueue completions_{&doorbell_};
  std::mutex closing_;  // Held for all of close(), so that a second caller waits too.

  std::mutex mutex_;
  Feeder::Shared shared_;
  Feeders feeders_;
  Instant wake_at_ = kNever;  // No feeder's deadline is earlier.
  bool closed_ = false;
  std::thread thread_;
};

}  // namespace stile::handoff
