// A connection, an endpoint, a listener or a chore, as the I/O threads see it.
#pragma once

#include <atomic>
#include <boost/intrusive/list_hook.hpp>
#include <boost/intrusive/set_hook.hpp>
#include <cstdint>
#include <exception>
#include <memory>
#include <optional>

#include "node/threads/ready_queue.hpp"
#include "values/time.hpp"

namespace stile::node {

class IoThread;
class Signals;

inline Instant clock_now() {
  return std::chrono::steady_clock::now();
}

/// By when buffers that were last used `now` are to be given back. A coarser rounding would wake
/// all of a machine's nodes at once.
inline Instant trim_time(Instant now) {
  return std::chrono::floor<std::chrono::milliseconds>(now) + std::chrono::seconds(1);
}
/// That may be done a little sooner, by a thread that is awake anyway. So one wakeup serves many.
inline bool is_time_to_trim(Instant by, Instant now) {
  return now + std::chrono::milliseconds(250) >= by;
}

/// Ends a run that would have had to wait for a thread that stands still, as in a slow page fault.
/// The task is run again soon, and must be able to go on from there.
struct HeldUp : std::exception {};

/// Of an endpoint's tasks, on which its two seconds hang.
struct Urgency {
  /// If the task is long kept in the small or the bulk line, it counts as overdue.
  bool timed : 1 = false;
  bool overdue : 1 = false;   ///< It joins that line whenever it is woken.
  bool follower : 1 = false;  ///< As in ReadyQueue.
};

/// It belongs to one thread at a time, never waits for the network, and must put up with being run
/// for no reason. It carries all the links that the threads keep it by, so none of this can run out
/// of memory.
class Task : public Queued {
 public:
  /// Only for one that has a lane.
  enum class Move : std::uint8_t {
    stay,
    home,    ///< To its lane's first thread.
    out,     ///< To a thread that has little else to do, if there is one.
    gather,  ///< To the first thread that has its lane's cores, if that has time.
  };

  struct Next {
    bool finished = false;
    bool again = false;  ///< There is more to do, after others have had a turn.
    Move move = Move::stay;
    bool extra = false;   ///< It is an extra stream, so there were cores to spare when it opened.
    bool train = false;   ///< Blocks are queued behind the one that it is working on.
    bool fenced = false;  ///< Its next put waits at a fence.
    /// It is part way through a handshake. If it is overdue too, the peer's next word goes to the
    /// front of that line, or in a crowd every handshake would be given up half done.
    bool in_handshake = false;
    bool batch = false;          ///< It has dealt with hundreds of small operations.
    std::optional<Line> line{};  ///< Where its next run belongs, if it knows better.
    std::size_t bulk_bytes = 0;  ///< What it has copied, if that was much.
    IoThread* join = nullptr;    ///< The thread that its work goes on in.
    Instant at = kNever;
  };

  virtual ~Task() = default;

  /// `events` are the epoll events that have come since the last run.
  virtual Next run(std::uint32_t events) = 0;
  /// Takes over from a run that has thrown std::bad_alloc. Most tasks can just try later.
  virtual Next handle_no_memory() noexcept { return {.at = clock_now() + kAwaitMemory}; }
  /// Its timer is set for `at`, and its thread is about to sleep. Gives a later time, if a run then
  /// would find nothing to do. It must be quick, and wait for no lock.
  [[nodiscard]] virtual Instant put_off_timer(Instant at) noexcept { return at; }
  /// Likewise. True if that timer is its trim_time(), so that a run a little sooner will do.
  [[nodiscard]] virtual bool trims_at(Instant /*at*/) noexcept { return false; }

  // From any thread, with any locks held. They do nothing before the task is adopted, or after it
  // has finished. Given `signals`, they leave it to those to wake a thread that sleeps.
  void wake(Signals* signals = nullptr) { post(kRun, signals); }
  /// The same, for a caller that has only a function and a pointer.
  static void wake_task(void* task) { static_cast<Task*>(task)->wake(); }
  /// Runs the task at `at`, or up to half a millisecond later.
  void set_timer(Instant at, Signals* signals = nullptr);
  void set_urgency(Urgency urgency) { urgency_.store(urgency, std::memory_order_relaxed); }
  [[nodiscard]] IoThread* thread() const { return thread_.load(std::memory_order_acquire); }

 protected:
  static constexpr Duration kAwaitMemory = std::chrono::milliseconds(10);
  /// A run that has lasted so long leaves the rest for its next turn.
  static constexpr Duration kLongTurn = std::chrono::milliseconds(1);

  // From its own run, or its constructor.
  using Milliseconds = std::chrono::duration<std::uint32_t, std::milli>;
  /// How long ago this run began to wait for its thread.
  [[nodiscard]] Milliseconds waited(Instant now) const { return stamp(now) - queued_at_; }
  /// Its bytes cross this lane of ours. It moves to that lane's cores, and from then on to
  /// wherever among them there is room.
  void set_lane(unsigned lane) { lane_ = static_cast<std::uint8_t>(lane); }
  /// From its constructor. While the node has little to do, its home is the first thread that has
  /// its lane's cores.
  void lodge_while_quiet() { may_lodge_ = true; }
  /// Runs the task when one of `events` next holds for `fd`. A task has one descriptor at most.
  [[nodiscard]] bool watch(int fd, std::uint32_t events);
  /// Before the descriptor is closed.
  void unwatch();

 private:
  friend class IoThread;
  friend class Scheduler;

  static constexpr std::uint8_t kNoLane = UINT8_MAX;
  // The bits of `mail_`.
  static constexpr std::uint8_t kPosted = 1;
  static constexpr std::uint8_t kRun = 2;
  static constexpr std::uint8_t kBack = 4;  // The run that it was away in is over,
  static constexpr std::uint8_t kLast = 8;  // and it has finished.

  void post(std::uint8_t mail, Signals* signals);
  void join(Line line, std::uint8_t runs = 1);
  [[nodiscard]] bool has_lane() const { return lane_ != kNoLane; }

  /// It wraps round.
  static Milliseconds stamp(Instant at) {
    return std::chrono::duration_cast<Milliseconds>(at.time_since_epoch());
  }

  Milliseconds queued_at_{};  // Its own thread's. It is here to fill a gap.

  // Any thread's. Whoever sets kPosted puts the task in an inbox, so it is in one at most, and
  // until its own thread has taken it out and cleared the bit, it is not destroyed. The bit is
  // also set before the task is adopted and after it has finished, which keeps it out of all.
  std::atomic<IoThread*> thread_{nullptr};
  Task* next_in_inbox_ = nullptr;
  std::atomic<Instant> wanted_at_{kNever};
  std::atomic<std::uint8_t> mail_{kPosted};
  std::atomic<Urgency> urgency_{};

  // Its own thread's.
  bool finished_ : 1 = false;
  bool has_run_ : 1 = false;
  bool in_handshake_ : 1 = false;
  bool may_lodge_ : 1 = false;
  bool lodges_ : 1 = false;  // It is to go home once the node is no longer quiet.
  // It is in a run on a thread that has been relieved. Until it is back, that thread has its lane,
  // its watch and `queued_at_`, and it is not run again.
  bool away_ : 1 = false;
  std::uint8_t lane_ = kNoLane;
  Line line_ = Line::small;
  std::uint8_t runs_in_line_ = 0;  // After so many more, it is small work again.
  std::uint16_t events_ = 0;
  std::uint16_t watched_ = 0;  // What epoll has yet to report.
  int descriptor_ = -1;        // While it is in the thread's epoll set.
  Instant timer_ = kNever;     // Exactly while it is among the thread's timers.
  boost::intrusive::set_member_hook<boost::intrusive::optimize_size<true>> among_timers_;

  // Under the scheduler's lock, and both from its adoption to its end.
  std::shared_ptr<Task> self_;
  boost::intrusive::list_member_hook<> among_all_;
};

}  // namespace stile::node
