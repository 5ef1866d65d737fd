// One train, from issue to its ending, with every outcome checked against the promises.
//
// Each buffer is spoilt and freed the moment that Stile says it may be. So using one too late
// is an error under a sanitizer, and wrong bytes at the target without.
#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "chaos/inbox.hpp"

namespace stile::test {

class Journey {
 public:
  struct Route {
    Host& origin;
    Host& target;
    Endpoint& endpoint;  ///< With nothing outstanding, and no error.
    const CompletionQueue& completions;
  };

  Journey(const Route& route, Train train);
  Journey(const Journey&) = delete;
  Journey& operator=(const Journey&) = delete;
  /// If the journey was not finished, closes the endpoint before the buffers go.
  ~Journey();

  /// Issues as much as comes before the ending. False if the target has gone.
  [[nodiscard]] bool depart();
  /// Returns the inbox, in which nothing may land from now on. Unless the endpoint has
  /// an error then, it is fit for another journey.
  [[nodiscard]] std::unique_ptr<Inbox> finish();

  [[nodiscard]] std::size_t arrived() const { return arrived_; }
  /// Whether the ending met work that was under way.
  [[nodiscard]] bool was_cut_short() const { return failed_; }

 private:
  struct Owed {
    enum class Kind : std::uint8_t { add, get } kind;
    std::size_t handoff;
    std::uint64_t tag;
  };

  [[nodiscard]] bool issue(std::size_t number);
  [[nodiscard]] bool accepted(const Status& status);
  [[nodiscard]] bool accepted(const Status& status, Owed::Kind kind, std::size_t handoff);
  void take();
  void check(const Completion& completion);
  void expect_a_reason_for(Errc code) const;
  void close();
  [[nodiscard]] bool reset();
  [[nodiscard]] bool succeeds(const Status& status);
  [[nodiscard]] bool has_seen_the_target_settle();

  const Route route_;
  const Train train_;
  std::vector<std::vector<std::byte>> sources_;  // By handoff.
  std::vector<std::vector<std::byte>> copies_;
  std::deque<Owed> owed_;
  std::uint64_t next_tag_ = 0;

  // The counter must end between these two.
  std::size_t arrived_ = 0;
  std::size_t may_have_arrived_ = 0;

  bool failed_ = false;  // A completion has said so, and so must all later ones.
  // What has been done to make operations fail. Each is set before it is done.
  bool revoked_ = false;
  bool reset_ = false;
  std::atomic<bool> closed_ = false;

  std::unique_ptr<Inbox> inbox_;  // Last, since its thread uses the rest.
};

}  // namespace stile::test
