// How a holder that may have looked dead voids the verdict of a claimant that has yet to write.
//
// It writes its record again, and the claimant's write is on condition that nobody has. That is
// done on a thread of its own. A holder whose renewals waited for a slow write would be out of
// touch again, and so never be sure.
#pragma once

#include <future>
#include <memory>
#include <thread>

#include "registry/holding.hpp"

namespace stile::registry {

class Rebuttal {
 public:
  /// The lease has just been renewed, so late that a claimant may have found the holder dead.
  void make_due() {
    is_due_ = true;
    judged_ = Revision::never;
  }
  /// The record has been written for another reason.
  void note_write() { is_due_ = false; }
  [[nodiscard]] bool is_due() const { return is_due_; }

  /// A look has found that the name is ours. Begins the write, if one is due and none under way.
  void pursue(const std::shared_ptr<Etcd>& etcd, const Holding& holding, const Deadline& deadline);
  /// For any write that is under way.
  void wait(std::chrono::nanoseconds timeout, const std::stop_token& stop);
  void abandon() { writer_ = {}; }

 private:
  bool is_due_ = false;
  Revision judged_ = Revision::never;  // No verdict is on a later record than this.
  std::future<void> ended_;
  std::jthread writer_;
};

}  // namespace stile::registry
