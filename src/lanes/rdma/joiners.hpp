// The threads that connect a lane's queue pairs to their peers'. That blocks for a second if the
// peer's card cannot be found, so no peer's turn waits for another's.
#pragma once

#include <array>
#include <condition_variable>
#include <cstdint>
#include <list>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

namespace stile::lanes::rdma {

using Gid = std::array<std::uint8_t, 16>;

class Joiners {
 public:
  static constexpr std::size_t kMostThreads = 64;
  /// For peers that were not reached last time. The rest are kept for the others.
  static constexpr std::size_t kMostForSuspects = kMostThreads / 2;

  class Job {
   public:
    /// False if the peer was not reached.
    virtual bool join() noexcept = 0;

   protected:
    ~Job() = default;
  };

  /// Throws if it cannot start its first thread.
  Joiners();
  Joiners(const Joiners&) = delete;
  Joiners& operator=(const Joiners&) = delete;
  ~Joiners() { stop(); }

  /// Waits for the jobs that are running. No other is begun.
  void stop();

  /// One peer's jobs run in order, one at a time.
  void add(Job& job, const Gid& peer);
  /// False while it is running. After true, it is not touched again.
  [[nodiscard]] bool withdraw(const Job& job);

 private:
  struct Turn {
    Job* job = nullptr;
    Gid peer{};
    bool is_suspect = false;  // When it began to run.
  };
  using Turns = std::list<Turn>;

  void work();
  // With the mutex held.
  [[nodiscard]] Turns::iterator next();
  void keep_a_thread_free() noexcept;
  void note(const Gid& peer, bool reached) noexcept;

  std::mutex mutex_;
  std::condition_variable changed_;
  Turns waiting_;
  Turns running_;
  std::set<Gid> suspects_;
  bool stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace stile::lanes::rdma
