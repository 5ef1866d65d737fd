// Those who wait for a place. Peers take turns, and each peer's endpoints go in order. So a flood
// for one peer, which may be dead, keeps nobody else waiting for more than a round.
#pragma once

#include <algorithm>
#include <array>
#include <boost/intrusive/set.hpp>
#include <cstdint>

#include "protocol/admission/window.hpp"

namespace stile::protocol {

/// It carries its own links, so that neither waiting nor leaving takes memory.
class Waiter : public boost::intrusive::set_base_hook<boost::intrusive::optimize_size<true>> {
 private:
  friend class Line;
  std::uint64_t round_ = 0;
};

class Line {
 public:
  void join(Waiter& waiter, PeerKey peer) {
    std::uint64_t& next = next_rounds_[static_cast<std::uint64_t>(peer) % next_rounds_.size()];
    // Those who have left without a turn must not cost their peer its next ones for ever.
    if (waiters_.empty()) round_ = last_round_;
    waiter.round_ = next = std::max(next, round_) + 1;
    last_round_ = std::max(last_round_, next);
    waiters_.insert(waiter);
  }
  void leave(Waiter& waiter) { waiters_.erase(waiters_.iterator_to(waiter)); }
  [[nodiscard]] Waiter& take_first() {
    Waiter& first = *waiters_.begin();
    round_ = first.round_;
    leave(first);
    return first;
  }
  /// In order. `visit` may make the waiter leave.
  template <typename Visit>
  void for_each(const Visit& visit) {
    for (auto at = waiters_.begin(); at != waiters_.end();) visit(*at++);
  }
  [[nodiscard]] bool empty() const { return waiters_.empty(); }

 private:
  struct ByRound {
    bool operator()(const Waiter& a, const Waiter& b) const { return a.round_ < b.round_; }
  };

  boost::intrusive::multiset<Waiter, boost::intrusive::compare<ByRound>> waiters_;
  std::array<std::uint64_t, 256> next_rounds_{};  // By a hash of the peer.
  std::uint64_t round_ = 0;                       // Of the last to get a place.
  std::uint64_t last_round_ = 0;
};

}  // namespace stile::protocol
