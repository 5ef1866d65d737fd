// One I/O thread's io_uring: its polls and alarms go to the kernel with its next
// wait, and so cost no system call of their own.
//
// The kernel completes a request on the thread that submitted it, so a ring that
// all the threads shared would not let an idle one listen for a busy one either.
// Bytes do not go through the ring: a transfer must not stay pending with a region
// pinned, and one that cannot wait is a system call with more steps.
#pragma once

#include <liburing.h>

#include <cstdint>
#include <memory>
#include <span>

#include "lanes/socket.hpp"
#include "values/time.hpp"

namespace stile::node {

class Uring {
 public:
  /// A poll or an alarm has ended. `events` is zero for an alarm.
  struct Event {
    std::uint64_t token = 0;
    std::uint32_t events = 0;
  };
  /// Tokens below this are the ring's own.
  static constexpr std::uint64_t kFirstToken = 2;

  /// Null where io_uring is forbidden, or older than Linux 6.1.
  [[nodiscard]] static std::unique_ptr<Uring> make();
  Uring() = default;
  Uring(const Uring&) = delete;
  Uring& operator=(const Uring&) = delete;
  ~Uring();

  // For the ring's own thread, which calls claim() first and cancel_all() last.
  void claim();
  void cancel_all();
  /// How many more polls and alarms fit before the next collect().
  [[nodiscard]] std::size_t room() const;
  void poll(int fd, std::uint32_t events, std::uint64_t token);
  /// At most once between two calls of collect().
  void set_alarm(Instant at, std::uint64_t token);
  /// Whether collect() has anything to do. It only looks at memory.
  [[nodiscard]] bool has_news() const;
  /// Submits, and returns how many events it has put in `out`.
  [[nodiscard]] std::size_t collect(std::span<Event> out, bool block);
  /// Ends the waits of all of `others` in one system call.
  void wake(std::span<Uring* const> others);

  // For any thread.
  void wake() const;
  /// Whether the kernel has yet to look up the descriptor of some poll.
  [[nodiscard]] bool is_submitting() const;

 private:
  io_uring_sqe& next_request(std::uint64_t token);
  void watch_wake_signal();

  io_uring ring_{.ring_fd = -1};
  lanes::Descriptor wake_signal_;
  __kernel_timespec alarm_{};
  unsigned polls_end_ = 0;  // The place in the submission queue behind the last poll.
};

}  // namespace stile::node
