// The node's cache of connections. It has one budget of descriptors, which its connections and its
// strangers share with the application (docs/scale.md). When it runs short, they give way in this
// order:
//
//   1. strangers, who have only what the members leave (see Listener);
//   2. dials that get no answer, after a turn (protocol/dialer/cache_line.cpp);
//   3. connections that are idle, those unused for longest first;
//   4. all but one lane of each endpoint, ours and our peers';
//   5. connections in use, which take turns. Dials wait in line for theirs, here or in a backlog.
//
// `max_connections` brings about only the third, so that a setting is never why work waits.
//
// It counts connections as they come and go, and asks who has them only when there are too many,
// so an operation pays nothing for it.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <list>

#include "node/mutex.hpp"
#include "node/roster.hpp"
#include "node/threads/task.hpp"
#include "protocol/usage.hpp"

namespace stile::node {

class ConnectionCap final : public Task {
 public:
  /// One dial's claim to a descriptor. It must be released before it is destroyed, unless the
  /// threads have stopped.
  class Claim {
    friend class ConnectionCap;
    enum class State : std::uint8_t { none, waiting, granted };

    std::list<Claim*>::iterator place_;  // While it waits.
    Task* task_ = nullptr;
    std::atomic<State> state_{State::none};
    bool long_shot_ = false;  // Until it is answered.
  };

  /// Zero takes the cap from the process's limit on descriptors.
  ConnectionCap(Roster& roster, std::size_t max_connections);

  // From any task. None takes the lock of an endpoint or a session.
  /// For accepted connections, which are strangers until they have said hello.
  [[nodiscard]] bool may_accept();
  /// About so many wait, and may not be accepted.
  void note_backlog(std::size_t count);
  void stranger_came() { ++strangers_; }
  void stranger_went();
  void opened();
  void closed();

  /// False if it has to wait. The task is then woken in its turn, and asks again.
  /// `long_shot` is as in Dial::Need.
  [[nodiscard]] bool claim(Claim& claim, Task& task, bool long_shot);
  void answered(Claim& claim);
  void release(Claim& claim);
  /// Whether a dial that its endpoint can do without would keep nobody waiting.
  [[nodiscard]] bool has_some_to_spare() const;

  /// A socket could not be made or accepted. If that was for want of a descriptor,
  /// some are freed, whatever the cap.
  void socket_failed();

  [[nodiscard]] std::size_t count() const { return open_; }
  /// How many more could be opened before some are closed.
  [[nodiscard]] std::size_t room() const {
    return max_connections_ - std::min(max_connections_, count());
  }
  /// For all the lanes together.
  [[nodiscard]] std::size_t places_for_strangers(Instant now) const;
  /// Endpoints from and to this node are to keep to one lane.
  [[nodiscard]] bool is_crowded() const { return is_crowded_.load(std::memory_order_relaxed); }
  [[nodiscard]] protocol::Pressure pressure() const {
    const bool dials_wait = waiting_.load(std::memory_order_relaxed) > 0;
    return {.one_lane = is_crowded(),
            .dials_wait = dials_wait,
            .is_full = dials_wait && !has_room_to_dial(false)};
  }

  Next run(std::uint32_t events) override;

 private:
  class Census;

  /// What connections may have before endpoints keep to one lane.
  [[nodiscard]] std::size_t budget() const;
  /// The same, with so many thirty-seconds of the process's limit added.
  [[nodiscard]] std::size_t budget_and(std::size_t parts) const;
  [[nodiscard]] bool has_room_to_dial(bool long_shot) const;
  void grant(Claim& claim);
  void serve_waiting();
  void sweep(bool starved, Instant now);

  Roster& roster_;
  std::atomic<std::size_t> limit_;  // The process's, as of the last run.
  const std::size_t max_connections_;
  const std::size_t max_strangers_;
  std::atomic<std::size_t> open_{0};
  std::atomic<std::size_t> long_shots_{0};
  std::atomic<std::size_t> strangers_{0};
  std::atomic<std::size_t> backlog_{0};  // The most since the last sweep.
  std::atomic<bool> is_crowded_{false};

  // Dials that wait, oldest first: the usual ones, and the long shots. The two lines alternate.
  Mutex mutex_;
  std::array<std::list<Claim*>, 2> lines_;
  bool long_shot_is_next_ = false;
  std::atomic<std::size_t> waiting_{0};

  // The application may leave less than the budget, which shows only when a socket fails.
  std::atomic<bool> starved_{false};
  std::atomic<std::size_t> left_for_strangers_{0};
  std::atomic<Instant> left_for_strangers_until_{};
  std::size_t left_for_members_ = 0;
  Instant left_for_members_until_{};

  Instant over_at_{};     // When it was last over the budget.
  Instant crowded_at_{};  // When closing the idle was last not enough.
  Instant next_sweep_{};
};

}  // namespace stile::node
