// How a domain's outcomes get from Stile to its queues and counters.
//
// Stile's threads move the bytes unasked. What is left is mostly bookkeeping that nobody can
// observe except by a call, so the calls do it. But an operation that a Peer holds back must
// leave without a call. The first such starts a thread, which works only while there are any.
#pragma once

#include <bit>
#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <mutex>
#include <thread>
#include <utility>

#include "stile/completion.hpp"
#include "stile/doorbell.hpp"

namespace stile::fabric {

/// What a tag points to.
class Recipient {
 public:
  Recipient(const Recipient&) = delete;
  Recipient& operator=(const Recipient&) = delete;

  virtual void complete(const Completion& completion) noexcept = 0;

 protected:
  Recipient() = default;
  ~Recipient() = default;

  [[nodiscard]] Tag tag() { return {std::bit_cast<std::uint64_t>(this)}; }
};

class Progress {
 public:
  Progress() = default;
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress();

  /// The one lock of a domain and all that is opened on it. Nobody waits for the network
  /// with it.
  [[nodiscard]] std::unique_lock<std::mutex> lock() { return std::unique_lock(mutex_); }

  /// Asks `done`, under the lock, after every change. False if the time ran out
  /// first; a negative time never does.
  template <typename Done>
  [[nodiscard]] bool wait(int timeout_ms, Done done) {
    using Clock = std::chrono::steady_clock;
    const Clock::time_point start = Clock::now();
    for (;;) {
      const std::uint32_t seen = doorbell_.rings();
      {
        const auto held = lock();
        collect();
        if (done()) return true;
      }
      const Clock::duration left =
          timeout_ms < 0 ? std::chrono::hours(1)
                         : std::chrono::milliseconds(timeout_ms) - (Clock::now() - start);
      if (left <= Clock::duration::zero()) return false;
      doorbell_.wait(seen, left);
    }
  }

  /// For a change that is not a completion.
  void wake() { doorbell_.ring(); }

  [[nodiscard]] const CompletionQueue& completions() const { return completions_; }

  // The rest needs the lock.

  /// Gives each completion that has arrived to its Recipient.
  void collect() noexcept;
  /// Keeps the lock, so it is only for completions that are sure to come at once.
  template <typename Done>
  void collect_until(Done done) {
    for (;;) {
      const std::uint32_t seen = doorbell_.rings();
      collect();
      if (done()) return;
      doorbell_.wait(seen, std::chrono::hours(1));
    }
  }
  void expect_completion() { ++expected_; }

  /// Whether a peer that has so many parts outstanding may have another operation.
  [[nodiscard]] bool has_room(std::size_t own_parts) const;
  void take_room(std::size_t parts) { parts_ += parts; }
  void give_room(std::size_t parts) { parts_ -= parts; }

  /// Comes before hold(), which cannot fail.
  void start_thread();
  void hold();
  void release() { --held_; }

 private:
  void run();

  std::mutex mutex_;
  Doorbell doorbell_;
  CompletionQueue completions_{&doorbell_};
  std::size_t expected_ = 0;
  std::size_t parts_ = 0;

  std::size_t held_ = 0;
  bool stopping_ = false;
  std::condition_variable needed_;
  std::thread thread_;
};

}  // namespace stile::fabric
