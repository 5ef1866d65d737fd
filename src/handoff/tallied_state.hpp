// A transfer's state, which its node's snapshots count.
#pragma once

#include <atomic>

#include "node/tally.hpp"

namespace stile::handoff {

/// It changes under the dispatcher's lock, and any thread may read it.
class TalliedState {
 public:
  void count_in(node::Tally::Work& tally) {
    tally_ = &tally;
    tally.add(load(), 1);
  }
  void end(bool ok) {
    if (tally_ != nullptr) tally_->end(ok);
    exchange(TransferState::done);
  }

  [[nodiscard]] TransferState load() const { return state_.load(); }
  bool operator==(TransferState state) const { return load() == state; }

  TransferState exchange(TransferState state) {
    if (tally_ != nullptr) {
      tally_->add(load(), -1);
      tally_->add(state, 1);
    }
    return state_.exchange(state);
  }
  TalliedState& operator=(TransferState state) {
    exchange(state);
    return *this;
  }

 private:
  std::atomic<TransferState> state_{TransferState::moving};
  node::Tally::Work* tally_ = nullptr;
};

}  // namespace stile::handoff
