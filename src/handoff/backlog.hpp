// Whose pages go next, of the transfers to one peer.
#pragma once

#include <boost/intrusive/set.hpp>

#include "handoff/job.hpp"

namespace stile::handoff {

/// Turns alternate between the transfer that has least left, of the most urgent, and the oldest. So
/// a short one passes a long one, none starves, and equal ones finish one after another, not all at
/// the end.
class Backlog {
 public:
  /// If it is here already, it keeps its age.
  void add(Job& job) {
    job.SizeHook::unlink();
    by_size_.insert(job);
    if (!job.QueueHook::is_linked()) by_age_.push_back(job);
  }

  /// Makes it the youngest. False if it is not here.
  bool move_to_back(Job& job) {
    if (!job.SizeHook::is_linked()) return false;
    job.QueueHook::unlink();
    by_age_.push_back(job);
    return true;
  }

  /// Takes it out of whatever queue it is in.
  static void remove(Job& job) {
    job.SizeHook::unlink();
    job.QueueHook::unlink();
  }

  [[nodiscard]] bool empty() const { return by_age_.empty(); }
  [[nodiscard]] Job& next() { return oldests_turn_ ? by_age_.front() : *by_size_.begin(); }

  /// Ends the turn of next(). Turns are equal in weight, so many small transfers share one.
  void handle_fed(Job& job, const Batch& batch) {
    const auto weight = static_cast<std::int64_t>(batch.weight);
    // One that is both has taken nobody's turn.
    if (&by_age_.front() == &*by_size_.begin()) {
      lead_ = 0;
    } else {
      lead_ += oldests_turn_ ? -weight : weight;
    }
    oldests_turn_ = lead_ > 0;
    job.fed_bytes += batch.bytes;
    job.unfed_bytes() == 0 ? remove(job) : add(job);
  }

 private:
  struct GoesSooner {
    bool operator()(const Job& a, const Job& b) const {
      if (a.priority != b.priority) return a.priority > b.priority;
      return a.unfed_bytes() < b.unfed_bytes();
    }
  };

  JobList<QueueHook> by_age_;
  boost::intrusive::multiset<Job, boost::intrusive::compare<GoesSooner>,
                             boost::intrusive::constant_time_size<false>>
      by_size_;
  std::int64_t lead_ = 0;  // Of the shortest over the oldest.
  bool oldests_turn_ = false;
};

}  // namespace stile::handoff
