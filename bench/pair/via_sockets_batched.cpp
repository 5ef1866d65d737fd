// Small operations over plain sockets, as fast as they go. One connection keeps
// them in order for nothing, many share a system call, and each application
// makes its own calls, so no thread ever hands work to another.
#include <algorithm>
#include <atomic>
#include <stdexcept>

#include "bench/pair/sockets.hpp"

namespace stile::bench::pair {
namespace {

/// An optional put, and then an add of 1.
struct Request {
  std::uint64_t put_offset;
  std::uint64_t put_word;
  std::uint64_t counter_offset;
};

// Replies are words: each fetched value, or for Op::small the counter after each batch.
class BatchedSender final : public Sender {
 public:
  explicit BatchedSender(const Side& side)
      : workload_(side.workload),
        ring_(side.ring),
        socket_(dial(side)),
        replies_(socket_, workload_) {}

  void issue(std::uint64_t first, std::uint64_t end) override {
    requests_.resize(end - first);
    for (Request& request : requests_) {
      request = {.put_offset = ring_.offset_of(first), .counter_offset = ring_.counter_offset()};
      if (workload_.op == Op::small) {
        std::memcpy(&request.put_word, ring_.slot_of(first).data(), kWordBytes);
      }
      ++first;
    }
    socket_.send(std::as_bytes(std::span(requests_)));
  }

  std::size_t collect(std::span<std::uint64_t> fetched, bool wait) override {
    const auto replies = replies_.take(wait);
    if (replies.empty()) return 0;
    if (workload_.op == Op::small) return replies.back() - std::exchange(applied_, replies.back());
    std::ranges::copy(replies, fetched.begin());
    return replies.size();
  }

  std::size_t batch() const override { return workload_.depth; }

 private:
  const Workload& workload_;
  const Ring& ring_;
  Socket socket_;
  Inbox<std::uint64_t> replies_;
  std::vector<Request> requests_;
  std::uint64_t applied_ = 0;
};

class BatchedReceiver final : public Receiver {
 public:
  explicit BatchedReceiver(const Side& side)
      : workload_(side.workload),
        ring_(side.ring),
        socket_(answer(side, 0)),
        requests_(socket_, workload_) {}

  void await_change(std::uint64_t /*seen*/) override {
    const auto requests = requests_.take(true);
    if (requests.empty()) return;
    fetched_.clear();
    for (const Request& request : requests) {
      if (workload_.op == Op::small) word_at(request.put_offset) = request.put_word;
      const std::uint64_t old = std::atomic_ref(word_at(request.counter_offset)).fetch_add(1);
      if (workload_.op == Op::fetch_add) fetched_.push_back(old);
    }
    if (workload_.op == Op::small) return socket_.send_value(ring_.counter());
    socket_.send(std::as_bytes(std::span(fetched_)));
  }

 private:
  std::uint64_t& word_at(std::uint64_t offset) const {
    if (offset > ring_.counter_offset()) throw std::runtime_error("a request is out of bounds");
    return *reinterpret_cast<std::uint64_t*>(ring_.memory().data() + offset);
  }

  const Workload& workload_;
  const Ring& ring_;
  Socket socket_;
  Inbox<Request> requests_;
  std::vector<std::uint64_t> fetched_;
};

}  // namespace

Driver batched_sockets_driver() {
  return driver_of<BatchedSender, BatchedReceiver>();
}

}  // namespace stile::bench::pair
