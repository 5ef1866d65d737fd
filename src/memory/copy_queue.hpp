// All that a copier's owner and its thread share. The lock is never held across a driver call.
#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>
#include <span>

#include "memory/copier.hpp"
#include "memory/doubt.hpp"

namespace stile::memory {

class CopyQueue {
 public:
  struct Entry {
    explicit Entry(Copy& accepted) : copy(std::move(accepted)) {}
    [[nodiscard]] bool waits_for_event() const { return awaits_event && !is_unheld && !cancelled; }

    // The thread's, until it has ended the copy.
    Copy copy;
    Errc code = Errc::ok;
    cuda::Event held = nullptr;       // From Recordings, until it has fired.
    Instant first_asked_at = kNever;  // About its event.
    Instant ask_again_at{};

    std::atomic<bool> awaits_event{copy.after != nullptr};
    /// The thread has yet to take hold of its event's recording.
    std::atomic<bool> is_unheld{awaits_event && copy.may_be_recorded_again};
    std::atomic<bool> cancelled{false};
    std::int64_t age_ticks = 0;  // Under the lock.
  };
  using Job = std::list<Entry>::iterator;

  /// Both texts are static, so that a failure can be recorded without memory.
  struct Failure {
    const char* step;
    const char* reason;
  };

  CopyQueue(int device, const Wake& wake, const CopierOptions& options);

  [[nodiscard]] PinnedPool& pool() const { return *pool_; }

  // For the owner, as in Copier.
  [[nodiscard]] bool push(Copy& copy);
  void set_timeout(Duration timeout);
  void cancel(CopyId id);
  [[nodiscard]] std::optional<EndedCopy> poll(Instant now);
  [[nodiscard]] Instant next_poll() const;
  [[nodiscard]] std::size_t waiting_for_events() const;
  [[nodiscard]] Status health() const;
  [[nodiscard]] bool has_failed() const;
  [[nodiscard]] bool has_drained() const;
  [[nodiscard]] bool has_left() const;
  [[nodiscard]] std::uint64_t recordings_asked() const;
  void await_recordings(std::uint64_t count);
  /// Nobody is woken after it. False if the thread has not left in time.
  [[nodiscard]] bool close(Duration timeout);

  // For the thread.
  [[nodiscard]] bool is_open() const { return open_; }
  /// Whether the owner has gone, and no longer waits for the thread.
  [[nodiscard]] bool is_abandoned() const { return abandoned_; }
  /// Waits for news from the owner, or for that long, and appends the new jobs.
  void await(std::optional<Duration> limit, std::vector<Job>& jobs);
  /// In the order of their submission.
  void set_held(Job job);
  void end(std::span<const Job> jobs);
  void fail(Failure failure);
  void set_drained();
  void leave();

 private:
  void tick();
  void fail_locked(Failure failure);

  const int device_;
  const Duration tick_;
  const Wake wake_;
  const std::shared_ptr<PinnedPool> pool_;
  std::atomic<bool> open_{true};
  std::atomic<bool> abandoned_{false};

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  // After a failure these are reported but stay here, since the thread may still be reading them.
  std::list<Entry> unfinished_;
  Job next_to_report_;
  std::list<Entry> ended_;
  std::vector<Job> new_;
  std::uint64_t recordings_asked_ = 0;
  std::uint64_t recordings_held_ = 0;
  Instant next_tick_{};
  std::int64_t most_ticks_;
  std::optional<Failure> failure_;
  Doubt doubt_{device_};
  bool has_news_ = false;
  bool closed_ = false;
  bool drained_ = false;
  bool left_ = false;
};

}  // namespace stile::memory
