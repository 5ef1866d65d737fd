// Those who wait for a place. Peers take turns, and each peer's endpoints go in order. So a flood
// for one peer, which may be dead, keeps nobody else waiting for more than a round. Those who leave
// without a turn cost their peer nothing.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <cstdint>

#include "protocol/admission/window.hpp"

namespace stile::protocol {

/// It carries its own links, so that neither waiting nor leaving takes memory.
class Waiter : public boost::intrusive::list_base_hook<> {
 private:
  friend class Line;
  std::uint8_t queue_ = 0;
};

class Line {
 public:
  void join(Waiter& waiter, PeerKey peer) {
    waiter.queue_ = static_cast<std::uint8_t>(peer);
    Queue& queue = queues_[waiter.queue_];
    if (queue.waiters.empty()) turns_.push_back(queue);
    queue.waiters.push_back(waiter);
  }
  void leave(Waiter& waiter) {
    Queue& queue = queues_[waiter.queue_];
    queue.waiters.erase(queue.waiters.iterator_to(waiter));
    if (queue.waiters.empty()) turns_.erase(turns_.iterator_to(queue));
  }
  [[nodiscard]] Waiter& take_first() {
    Waiter& first = turns_.front().waiters.front();
    turns_.splice(turns_.end(), turns_, turns_.begin());
    leave(first);
    return first;
  }
  [[nodiscard]] bool empty() const { return turns_.empty(); }

 private:
  template <typename T>
  using List = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;
  struct Queue : boost::intrusive::list_base_hook<> {
    List<Waiter> waiters;
  };

  std::array<Queue, 256> queues_;  // By a hash of the peer.
  List<Queue> turns_;              // Those in which any wait.
};

}  // namespace stile::protocol
