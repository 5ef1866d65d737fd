// Those who wait for a place. Peers take turns, and each peer's endpoints go in order. So a flood
// for one peer, which may be dead, keeps nobody else waiting for more than a round. Those who leave
// without a turn cost their peer nothing.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <iterator>

#include "protocol/admission/witnesses.hpp"

namespace stile::protocol {

/// It carries its own links, so that neither waiting nor leaving takes memory.
class Waiter : public boost::intrusive::set_base_hook<boost::intrusive::optimize_size<true>>,
               public boost::intrusive::list_base_hook<> {
 private:
  friend class Line;
  PeerKey peer_{};
};

class Line {
 public:
  void join(Waiter& waiter, PeerKey peer) {
    waiter.peer_ = peer;
    const auto at = waiters_.insert(waiter);
    if (at == waiters_.begin() || std::prev(at)->peer_ != peer) firsts_.push_back(waiter);
  }
  void leave(Waiter& waiter) {
    if (waiter.list_base_hook::is_linked()) hand_on(waiter, firsts_.iterator_to(waiter));
    waiters_.erase(waiters_.iterator_to(waiter));
  }
  [[nodiscard]] Waiter& take_first() {
    Waiter& first = firsts_.front();
    hand_on(first, firsts_.end());
    leave(first);
    return first;
  }
  /// Each peer's in order. `visit` may make the waiter leave.
  template <typename Visit>
  void for_each(const Visit& visit) {
    for (auto at = waiters_.begin(); at != waiters_.end();) visit(*at++);
  }
  [[nodiscard]] bool empty() const { return waiters_.empty(); }

 private:
  struct ByPeer {
    bool operator()(const Waiter& a, const Waiter& b) const { return a.peer_ < b.peer_; }
  };
  using Firsts = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

  /// The next for that peer becomes its first, and stands ahead of `place`.
  void hand_on(Waiter& first, Firsts::iterator place) {
    const auto next = std::next(waiters_.iterator_to(first));
    if (next != waiters_.end() && next->peer_ == first.peer_) firsts_.insert(place, *next);
    firsts_.erase(firsts_.iterator_to(first));
  }

  boost::intrusive::multiset<Waiter, boost::intrusive::compare<ByPeer>> waiters_;
  Firsts firsts_;  // One for each peer, in the order of their turns.
};

}  // namespace stile::protocol
