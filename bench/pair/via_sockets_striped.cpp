// Handoffs over plain sockets, as fast as they go. Each lane carries its fixed part of the train,
// with no header, and never waits for another lane. The counter is the number of blocks that every
// lane has finished, and goes back on a connection of its own. Nothing here would survive a fault.
// A GPU's blocks are copied through pinned memory, a part at a time.
#include <algorithm>
#include <array>
#include <functional>
#include <mutex>
#include <thread>

#include "bench/pair/level.hpp"
#include "bench/pair/sockets.hpp"

namespace stile::bench::pair {
namespace {

constexpr unsigned kLanes = 3;

/// The lanes, and the threads that take turns at them. Both sides share them out
/// alike, so a thread that blocks on a lane always has a partner coming to it.
class Lanes {
 public:
  Lanes(const Workload& workload, const std::function<Socket(unsigned lane)>& connect)
      : thread_count_(workload.threads == 0 ? kLanes : std::min(workload.threads, kMostRails)) {
    const unsigned count = std::max(thread_count_, kLanes);
    for (unsigned lane = 0; lane < count; ++lane) {
      rails_.push_back(Rail::of(workload, lane, count));
      sockets_.push_back(connect(lane % kLanes));
    }
  }
  ~Lanes() {
    for (std::jthread& thread : threads_) thread.request_stop();
    hang_up();
  }

  [[nodiscard]] unsigned threads() const { return thread_count_; }

  /// `step(thread)` is repeated until the lanes are destroyed or one of them breaks.
  void start(const std::function<void(unsigned thread)>& step) {
    for (unsigned thread = 0; thread < thread_count_; ++thread) {
      threads_.emplace_back([this, thread, step](const std::stop_token& stop) {
        try {
          while (!stop.stop_requested()) step(thread);
        } catch (const std::exception&) {
          hang_up();  // How a run ends. Earlier than that, the sender sees it hang.
        }
      });
    }
  }

  [[nodiscard]] std::uint64_t block_of(unsigned thread, std::uint64_t part) const {
    return rails_[thread].block_of(part);
  }
  void send(unsigned thread, const Ring& ring, std::uint64_t part) const {
    for (unsigned lane = thread; lane < rails_.size(); lane += thread_count_) {
      const std::span<std::byte> bytes = rails_[lane].bytes_of(ring, part);
      ring.download(bytes);
      sockets_[lane].send(bytes);
    }
  }
  void receive(unsigned thread, const Ring& ring, std::uint64_t part) const {
    for (unsigned lane = thread; lane < rails_.size(); lane += thread_count_) {
      const std::span<std::byte> bytes = rails_[lane].bytes_of(ring, part);
      sockets_[lane].receive(bytes);
      ring.upload(bytes);
    }
  }

 private:
  void hang_up() const {
    for (const Socket& socket : sockets_) socket.reset();
  }

  unsigned thread_count_;
  std::vector<Rail> rails_;
  std::vector<Socket> sockets_;
  std::vector<std::jthread> threads_;
};

class StripedSender final : public Sender {
 public:
  explicit StripedSender(const Side& side)
      : ring_(side.ring),
        issued_(issued_blocks_, side.workload.busy_poll),
        return_path_(dial(side)),
        counters_(return_path_, side.workload),
        lanes_(side.workload, [&](unsigned) { return dial(side); }) {
    lanes_.start([this](unsigned thread) { send_next(thread); });
  }

  void issue(std::uint64_t /*first*/, std::uint64_t end) override { issued_.raise_to(end); }

  std::size_t collect(std::span<std::uint64_t> /*fetched*/, bool wait) override {
    const auto counters = counters_.take(wait);
    return counters.empty() ? 0 : counters.back() - std::exchange(applied_, counters.back());
  }

  unsigned threads() const override { return lanes_.threads(); }

 private:
  void send_next(unsigned thread) {
    if (issued_.await_above(lanes_.block_of(thread, sent_[thread])))
      lanes_.send(thread, ring_, sent_[thread]++);
  }

  const Ring& ring_;
  std::uint64_t issued_blocks_ = 0;
  Level issued_;
  std::array<std::uint64_t, kMostRails> sent_{};  // By thread.
  std::uint64_t applied_ = 0;
  Socket return_path_;
  Inbox<std::uint64_t> counters_;
  Lanes lanes_;
};

class StripedReceiver final : public Receiver {
 public:
  explicit StripedReceiver(const Side& side)
      : ring_(side.ring),
        counter_(ring_.counter(), side.workload.busy_poll),
        return_path_(answer(side, kLanes)),
        lanes_(side.workload, [&](unsigned lane) { return answer(side, lane); }) {
    lanes_.start([this](unsigned thread) { receive_next(thread); });
  }

  void await_change(std::uint64_t seen) override { counter_.await_above(seen); }

 private:
  void receive_next(unsigned thread) {
    lanes_.receive(thread, ring_, received_[thread]);
    const std::lock_guard lock(mutex_);
    ++received_[thread];
    std::uint64_t whole = UINT64_MAX;
    for (unsigned each = 0; each < lanes_.threads(); ++each)
      whole = std::min(whole, lanes_.block_of(each, received_[each]));
    if (whole == counter_.get()) return;
    counter_.raise_to(whole);
    return_path_.send_value(whole);
  }

  const Ring& ring_;
  Level counter_;
  std::mutex mutex_;
  std::array<std::uint64_t, kMostRails> received_{};  // By thread.
  Socket return_path_;
  Lanes lanes_;
};

}  // namespace

Driver striped_sockets_driver() {
  return driver_of<StripedSender, StripedReceiver>();
}

}  // namespace stile::bench::pair
