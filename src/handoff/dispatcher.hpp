// What lies behind Transfers: a feeder for each peer, and the thread that drives them.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "handoff/event_waits.hpp"
#include "handoff/feeder.hpp"
#include "node/drain/leaving.hpp"
#include "stile/node.hpp"

namespace stile::handoff {

/// As in TransferOptions.
struct Extras {
  bool urgent = false;
  bool ticketed = false;
  Job* opening = nullptr;
  void* after = nullptr;
  bool is_own_event = false;  ///< As in gate.hpp.
};

/// One lock covers every feeder and job. A caller issues the start of its own transfer, and the
/// thread does the rest as completions come. But whoever waits for a transfer takes the
/// completions in its place, which saves a wake-up.
class Dispatcher final : public node::Worker {
 public:
  Dispatcher(Node& node, Doorbell* doorbell)
      : node_(node),
        shared_{.doorbell = doorbell,
                .next_writer = first_writer(node),
                .news = news_of(node),
                .failed_writes = failed_writes_of(node)} {}

  [[nodiscard]] Status submit(const Address& peer, const std::shared_ptr<Job>& job,
                              const Extras& extras = {});
  void cancel(Job& job);
  void abandon(Job& job);
  void open_gate(Job& job);
  /// Waits for the job as Transfer::wait() does. False, at once, if another caller does so.
  [[nodiscard]] bool drive(Job& job, Duration timeout);
  void quiesce(Duration grace);
  void make_failures_final();
  void give_up_on_absent_peers();
  void redirect(const Address& peer);
  void let_go(std::uint64_t process);
  void close();

  // dispatcher_report.cpp.
  [[nodiscard]] TransferStats stats(const Job& job);
  [[nodiscard]] bool may_have_work_for(const Address& peer) override;
  void list_running(std::vector<TransferStats>& into) override;

 private:
  /// By process, which is 0 for typed addresses. Each process has an endpoint of its own, so that a
  /// stale handle fails nobody else. And by whether it is a second one, for urgent pulls.
  using Feeders = std::multimap<std::pair<std::uint64_t, bool>, Feeder>;

  [[nodiscard]] static std::uint64_t first_writer(const Node& node);
  [[nodiscard]] static std::weak_ptr<node::LaneNews> news_of(const Node& node);
  [[nodiscard]] static std::weak_ptr<const node::Leaving> leaving_of(const Node& node);
  [[nodiscard]] static node::FailedWrites* failed_writes_of(const Node& node);
  [[nodiscard]] Feeder& feeder_for(const Address& peer, Feeders::key_type key);
  void feed_from_caller(Feeder& feeder, Instant now);
  void run();
  [[nodiscard]] bool handle_completions();
  [[nodiscard]] bool handle_completions_for_thread();
  [[nodiscard]] Feeders handle_timeouts();

  Node& node_;
  const std::shared_ptr<node::Tally> tally_ = node::Tally::of(node_);
  const std::weak_ptr<const node::Leaving> leaving_ = leaving_of(node_);
  Doorbell doorbell_;
  Doorbell drivers_doorbell_;
  const CompletionQueue completions_;  // They ring one of those two.
  std::mutex closing_;  // Held for all of close(), so that a second caller waits too.

  std::mutex mutex_;
  Feeder::Shared shared_;
  Feeders feeders_;
  EventWaits events_{doorbell_};
  Instant wake_at_ = kNever;  // No feeder's deadline is earlier.
  bool closed_ = false;
  bool has_driver_ = false;
  std::thread thread_;
};

}  // namespace stile::handoff
