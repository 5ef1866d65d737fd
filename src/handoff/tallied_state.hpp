// A transfer's state, which its node's snapshots count and its trace times.
#pragma once

#include <atomic>

#include "handoff/transfer_trace.hpp"
#include "node/tally.hpp"

namespace stile::handoff {

/// It changes under the dispatcher's lock, and any thread may read it.
class TalliedState {
 public:
  void count_in(node::Tally::Work& tally) {
    tally_ = &tally;
    tally.add(load(), 1);
  }
  void end(Errc outcome, std::uint64_t fed_bytes) {
    trace.end(load(), outcome, fed_bytes);
    if (tally_ != nullptr) tally_->end(outcome == Errc::ok);
    exchange(TransferState::done);
  }

  [[nodiscard]] TransferState load() const { return state_.load(); }
  bool operator==(TransferState state) const { return load() == state; }

  TransferState exchange(TransferState state) {
    if (state != load()) trace.leave(load());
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

  TransferTrace trace;

 private:
  std::atomic<TransferState> state_{TransferState::moving};
  node::Tally::Work* tally_ = nullptr;
};

}  // namespace stile::handoff
