#include "node/uring.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>

#include "values/check.hpp"

namespace stile::node {
namespace {

constexpr unsigned kRequests = 256;
constexpr std::uint64_t kIgnoredToken = 0;
constexpr std::uint64_t kWakeSignalToken = 1;

}  // namespace

std::unique_ptr<Uring> Uring::make() {
  auto made = std::make_unique<Uring>();
  made->wake_signal_ = lanes::Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  // Completions wait for the thread to ask, instead of interrupting its copies.
  constexpr unsigned kFlags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                              IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SUBMIT_ALL |
                              IORING_SETUP_R_DISABLED;
  io_uring ring{};
  if (!made->wake_signal_ || io_uring_queue_init(kRequests, &ring, kFlags) != 0) return nullptr;
  made->ring_ = ring;
  return made;
}

Uring::~Uring() {
  // Its registration ended with its thread.
  ring_.int_flags = 0;
  if (ring_.ring_fd >= 0) io_uring_queue_exit(&ring_);
}

void Uring::claim() {
  STILE_CHECK(io_uring_register(ring_.ring_fd, IORING_REGISTER_ENABLE_RINGS, nullptr, 0) == 0);
  io_uring_register_ring_fd(&ring_);
  watch_wake_signal();
}

// A poll keeps its socket open, and closing the ring would only end it some time later.
void Uring::cancel_all() {
  io_uring_sync_cancel_reg all{.flags = IORING_ASYNC_CANCEL_ANY, .timeout = {-1, -1}};
  io_uring_register(ring_.ring_fd, IORING_REGISTER_SYNC_CANCEL, &all, 1);
  do {
    io_uring_cq_advance(&ring_, io_uring_cq_ready(&ring_));
    io_uring_get_events(&ring_);
  } while (io_uring_cq_ready(&ring_) > 0);
}

std::size_t Uring::room() const {
  return io_uring_sq_space_left(&ring_);
}

io_uring_sqe& Uring::next_request(std::uint64_t token) {
  io_uring_sqe* request = io_uring_get_sqe(&ring_);
  STILE_CHECK(request != nullptr);
  request->user_data = token;
  return *request;
}

void Uring::watch_wake_signal() {
  io_uring_prep_poll_multishot(&next_request(kWakeSignalToken), wake_signal_.get(), POLLIN);
}

void Uring::poll(int fd, std::uint32_t events, std::uint64_t token) {
  io_uring_prep_poll_add(&next_request(token), fd, events);
  std::atomic_ref(polls_end_).store(ring_.sq.sqe_tail);
}

void Uring::set_alarm(Instant at, std::uint64_t token) {
  const std::int64_t ns = at.time_since_epoch().count();
  alarm_ = {.tv_sec = ns / std::nano::den, .tv_nsec = ns % std::nano::den};
  io_uring_prep_timeout(&next_request(token), &alarm_, 0, IORING_TIMEOUT_ABS);
}

bool Uring::has_news() const {
  return io_uring_sq_ready(&ring_) > 0 || io_uring_cq_ready(&ring_) > 0 ||
         (IO_URING_READ_ONCE(*ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0;
}

std::size_t Uring::collect(std::span<Event> out, bool block) {
  if (block) {
    io_uring_submit_and_wait(&ring_, 1);
  } else if (has_news()) {
    io_uring_submit_and_get_events(&ring_);
  }
  std::size_t count = 0;
  while (count < out.size() && io_uring_cq_ready(&ring_) > 0) {
    const io_uring_cqe done = ring_.cq.cqes[*ring_.cq.khead & ring_.cq.ring_mask];
    io_uring_cq_advance(&ring_, 1);
    if (done.user_data >= kFirstToken) {
      out[count++] = {done.user_data, static_cast<std::uint32_t>(std::max(done.res, 0))};
    } else if (done.user_data == kWakeSignalToken && (done.flags & IORING_CQE_F_MORE) == 0) {
      watch_wake_signal();
    }
  }
  return count;
}

void Uring::wake(std::span<Uring* const> others) {
  for (const Uring* other : others) {
    io_uring_sqe& request = next_request(kIgnoredToken);
    io_uring_prep_msg_ring(&request, other->ring_.ring_fd, 0, kIgnoredToken, 0);
    request.flags = IOSQE_CQE_SKIP_SUCCESS;
  }
  io_uring_submit(&ring_);
}

void Uring::wake() const {
  eventfd_write(wake_signal_.get(), 1);
}

bool Uring::is_submitting() const {
  const unsigned end = __atomic_load_n(&polls_end_, __ATOMIC_ACQUIRE);
  return end - io_uring_smp_load_acquire(ring_.sq.khead) - 1 < kRequests;
}

}  // namespace stile::node
