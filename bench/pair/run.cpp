// Beside the transport, the two processes share a Unix socket. On it the
// receiver says how many blocks it has checked, four times a turn of the ring,
// and in the end the sender asks for the verdict. When blocks are pulled, it is the
// sender that checks them, and the receiver says how many it has replaced.
#include "bench/pair/run.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <deque>
#include <optional>
#include <stdexcept>
#include <thread>
#include <vector>

#include "stile/doorbell.hpp"

namespace stile::bench::pair {
namespace {

constexpr std::chrono::seconds kHangTime{20};

struct Progress {
  std::uint64_t checked = 0;  ///< The last value of the counter, too.
  std::uint64_t wrong_blocks = 0;
  std::uint64_t final = 0;
};

// Stamps leave most of a block alone, and that part should not be zeros.
void prepare_source(const Workload& workload, const Ring& ring) {
  Pattern{Check::full}.fill(ring.blocks(), ~workload.seed);
  ring.upload(ring.blocks());
}

void receive_and_check(const Workload& workload, const Driver& driver, const Socket& sender) {
  const Ring ring(workload, End::receiver);
  if (workload.pull) {
    prepare_source(workload, ring);
    ring.fill(0, ring.slots());
  }
  const auto receiver = driver.make_receiver({workload, ring, sender});
  Progress progress;
  std::uint64_t reported = 0;
  const auto catch_up = [&] {
    const std::uint64_t counter = read_counter(ring.counter());
    if (counter == progress.checked) return false;
    if (counter - progress.checked > ring.slots()) {
      throw std::runtime_error(
          fmt::format("the counter went from {} to {}", progress.checked, counter));
    }
    if (workload.pull) {
      ring.fill(progress.checked + ring.slots(), counter + ring.slots());
    } else if (workload.checked) {
      const auto own = receiver->count_wrong(progress.checked, counter);
      progress.wrong_blocks += own ? *own : ring.count_wrong(progress.checked, counter);
    }
    progress.checked = counter;
    return true;
  };

  sender.send_value(progress);  // Ready.
  do {
    if (progress.checked - reported > ring.slots() / 4) {
      sender.send_value(progress);
      reported = progress.checked;
    }
    receiver->await_change(progress.checked);
  } while (catch_up() || !sender.await_readable({}));

  (void)sender.receive_value<bool>();
  receiver->await_change(progress.checked);  // An inbox's counter moves only here.
  catch_up();
  progress.final = 1;
  sender.send_value(progress);
  (void)sender.receive_value<bool>();  // Stay until the sender has hung up its transport.
}

// User and kernel time of all the threads of a process.
Seconds cpu_time(pid_t process) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    throw std::runtime_error("the receiver has gone");
  }
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

class ClosedLoop {
 public:
  ClosedLoop(const Workload& workload, const Ring& ring, Sender& sender, const Child& receiver)
      : workload_(workload),
        ring_(ring),
        sender_(sender),
        receiver_(receiver),
        progress_(receiver.socket().receive_value<Progress>()),
        fetched_(workload.depth) {}

  /// Keeps the pipe full for `duration`, then drains it. Zero means one operation.
  Phase run_for(Seconds duration);
  /// Asks the receiver what it saw.
  void conclude(Outcome& outcome);

 private:
  struct Batch {
    std::uint64_t end;
    Clock::time_point issued;
  };

  [[nodiscard]] std::uint64_t room() const { return completed_ + workload_.depth - issued_; }
  void issue(std::uint64_t count);
  void collect(bool wait, Histogram& latency_ns);
  void check_fetched(std::span<const std::uint64_t> values);
  void hear_from_receiver();

  const Workload& workload_;
  const Ring& ring_;
  Sender& sender_;
  const Child& receiver_;

  Progress progress_;
  std::uint64_t issued_ = 0;
  std::uint64_t completed_ = 0;
  std::deque<Batch> outstanding_;
  Clock::time_point last_event_;  // The latest reading of the clock, to save others.

  std::vector<std::uint64_t> fetched_;
  std::vector<bool> was_fetched_;
  std::uint64_t wrong_fetches_ = 0;
  std::uint64_t wrong_pulls_ = 0;
};

Phase ClosedLoop::run_for(Seconds duration) {
  Histogram latency_ns;
  const std::size_t batch = sender_.batch();
  const std::uint64_t first = issued_;
  const Seconds sender_cpu = cpu_time(getpid());
  const Seconds receiver_cpu = cpu_time(receiver_.pid());
  const Clock::time_point start = Clock::now();
  const auto deadline = start + std::chrono::duration_cast<Clock::duration>(duration);

  issue(1);
  while (last_event_ < deadline) {
    if (room() > 0) issue(std::min(room(), batch));
    collect(room() == 0, latency_ns);
  }
  while (completed_ < issued_) collect(true, latency_ns);

  return {.operations = issued_ - first,
          .elapsed = last_event_ - start,
          .sender_cpu = cpu_time(getpid()) - sender_cpu,
          .receiver_cpu = cpu_time(receiver_.pid()) - receiver_cpu,
          .latency_us = latency_ns.quantiles().scaled(1e-3)};
}

void ClosedLoop::issue(std::uint64_t count) {
  const std::uint64_t end = issued_ + count;
  while (end > progress_.checked + ring_.slots()) hear_from_receiver();
  if (!workload_.pull) ring_.fill(issued_, end);
  last_event_ = Clock::now();
  outstanding_.push_back({end, last_event_});
  sender_.issue(issued_, end);
  issued_ = end;
}

void ClosedLoop::collect(bool wait, Histogram& latency_ns) {
  const std::size_t count = sender_.collect(fetched_, wait);
  if (count == 0) {
    if (!wait || Clock::now() - last_event_ < kHangTime) return;
    throw std::runtime_error(
        fmt::format("operation {} has hung for {} s", completed_, kHangTime.count()));
  }
  last_event_ = Clock::now();
  const std::uint64_t end = completed_ + count;
  if (end > issued_) throw std::runtime_error("more operations completed than were issued");
  if (workload_.op == Op::fetch_add) check_fetched(std::span(fetched_).first(count));
  if (workload_.pull) wrong_pulls_ += ring_.count_wrong(completed_, end);

  while (completed_ < end) {
    const Batch oldest = outstanding_.front();
    const std::uint64_t done = std::min(end, oldest.end) - completed_;
    latency_ns.add(std::chrono::nanoseconds(last_event_ - oldest.issued).count(), done);
    completed_ += done;
    if (completed_ == oldest.end) outstanding_.pop_front();
  }
}

// Unfenced adds may be applied in any order. But n distinct values, all below
// n, are exactly the right ones.
void ClosedLoop::check_fetched(std::span<const std::uint64_t> values) {
  if (was_fetched_.size() < issued_) was_fetched_.resize(issued_ + (1U << 16U));
  for (const std::uint64_t value : values) {
    if (value >= issued_ || was_fetched_[value]) {
      ++wrong_fetches_;
    } else {
      was_fetched_[value] = true;
    }
  }
}

void ClosedLoop::hear_from_receiver() {
  if (!receiver_.socket().await_readable(kHangTime)) {
    throw std::runtime_error(
        fmt::format("{} adds have completed, but the receiver last spoke of {}", completed_,
                    progress_.checked));
  }
  progress_ = receiver_.socket().receive_value<Progress>();
}

void ClosedLoop::conclude(Outcome& outcome) {
  sender_.finish();
  receiver_.socket().send_value(true);
  while (progress_.final == 0) hear_from_receiver();
  outcome.wrong_blocks = progress_.wrong_blocks + wrong_pulls_;
  outcome.wrong_fetches = wrong_fetches_;
  outcome.wrong_counts =
      std::max(progress_.checked, issued_) - std::min(progress_.checked, issued_);
}

Outcome send_and_time(const Side& side, const Driver& driver, const Child& receiver) {
  const Workload& workload = side.workload;
  if (!workload.pull) prepare_source(workload, side.ring);
  const auto sender = driver.make_sender(side);
  ClosedLoop loop(workload, side.ring, *sender, receiver);

  Outcome outcome;
  outcome.first = loop.run_for({});
  loop.run_for(workload.warm_up);
  outcome.measured = loop.run_for(workload.duration);
  if (workload.cold) {
    std::this_thread::sleep_for(workload.idle);
    outcome.after_idle = loop.run_for({});
  }
  outcome.threads = sender->threads();
  outcome.totals = sender->totals();
  loop.conclude(outcome);
  return outcome;
}

}  // namespace

Outcome run(const Workload& workload, const Driver& driver) {
  std::optional<relay::Relay> relay;
  if (workload.round_trip.count() > 0) relay.emplace(workload.round_trip);
  Child receiver("receiver",
                 [&](const Socket& sender) { receive_and_check(workload, driver, sender); });

  const Ring ring(workload, End::sender);
  const Side side{workload, ring, receiver.socket(), relay ? &*relay : nullptr};
  Outcome outcome = send_and_time(side, driver, receiver);
  receiver.socket().send_value(true);
  if (!receiver.join()) throw std::runtime_error("the receiver failed");
  return outcome;
}

}  // namespace stile::bench::pair
