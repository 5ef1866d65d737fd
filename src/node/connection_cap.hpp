// The node's one budget of descriptors, which its connections and its strangers share with the
// application (docs/scale.md). When it runs short, they give way in this order:
//
//   1. strangers, who have only what the members leave (see Listener);
//   2. the dials of endpoints that hear nothing;
//   3. connections that are idle, those unused for longest first;
//   4. all but one lane of each endpoint, ours and our peers';
//   5. connections in use, which take turns.
//
// `max_connections` brings about only the third, so that a setting is never why work waits.
//
// It counts connections as they come and go, and asks who has them only when there are too many,
// so an operation pays nothing for it.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "node/roster.hpp"
#include "node/threads/task.hpp"
#include "protocol/usage.hpp"

namespace stile::node {

class ConnectionCap final : public Task {
 public:
  /// Zero takes the cap from the process's limit on descriptors.
  ConnectionCap(Roster& roster, std::size_t max_connections);

  // From any task, with no lock held.
  void opened();
  void closed() { open_.fetch_sub(1, std::memory_order_relaxed); }
  /// These two count dials that are long shots, as in OriginChannel, until they are answered.
  void long_shot_began() { long_shots_.fetch_add(1, std::memory_order_relaxed); }
  void long_shot_ended() { long_shots_.fetch_sub(1, std::memory_order_relaxed); }
  /// And these, accepted connections until they have said hello.
  void stranger_came() { strangers_.fetch_add(1, std::memory_order_relaxed); }
  void stranger_went() { strangers_.fetch_sub(1, std::memory_order_relaxed); }
  /// If not, room is being made.
  [[nodiscard]] bool may_dial(bool long_shot);
  [[nodiscard]] bool may_accept();
  /// A socket could not be made or accepted. If that was for want of a descriptor,
  /// some are freed, whatever the cap.
  void socket_failed();

  [[nodiscard]] std::size_t count() const { return open_.load(std::memory_order_relaxed); }
  /// How many more could be opened before some are closed.
  [[nodiscard]] std::size_t room() const {
    return max_connections_ - std::min(max_connections_, count());
  }
  /// For all the lanes together.
  [[nodiscard]] std::size_t places_for_strangers(Instant now) const;
  [[nodiscard]] protocol::Ration ration() const { return ration_.load(std::memory_order_relaxed); }

  Next run(std::uint32_t events) override;

 private:
  class Census;

  /// What connections may have before they are rationed.
  [[nodiscard]] std::size_t budget() const;
  /// The same, with so many thirty-seconds of the process's limit added.
  [[nodiscard]] std::size_t budget_and(std::size_t parts) const;
  void sweep(bool starved, Instant now);

  Roster& roster_;
  std::atomic<std::size_t> limit_;  // The process's, as of the last run.
  const std::size_t max_connections_;
  const std::size_t max_strangers_;
  std::atomic<std::size_t> open_{0};
  std::atomic<std::size_t> long_shots_{0};
  std::atomic<std::size_t> strangers_{0};
  std::atomic<protocol::Ration> ration_{};

  // The application may leave less than the budget, which shows only when a socket fails.
  std::atomic<bool> starved_{false};
  std::atomic<std::size_t> left_for_strangers_{0};
  std::atomic<Instant> left_for_strangers_until_{};
  std::size_t left_for_members_ = 0;
  Instant left_for_members_until_{};

  Instant crowded_at_{};  // When closing the idle was last not enough.
  Instant next_sweep_{};
};

}  // namespace stile::node
