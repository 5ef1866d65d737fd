// The two seconds of work that its own node has held back (journal/the-clock-is-the-peers.md).
//
// A held endpoint asks nothing, so its clock is its peer's. That runs while any endpoint, an
// *asker*, waits for the peer in vain. When the last asker goes and the peer is still silent, a
// held endpoint is released to ask in its place. So held work fails two seconds after the later of
// its issue and the start of the silence, and never for a time in which nobody asked.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <mutex>

#include "protocol/search/liveness.hpp"

namespace stile::protocol {

class Origin;

/// One for each peer. Any thread may use it, through a Member. Nothing here takes memory.
class SharedDeadline {
 public:
  class Member;

  explicit SharedDeadline(const Liveness& liveness) : liveness_(liveness) {}

 private:
  enum class Order : std::uint8_t { none, ask, fail };
  struct Entry : boost::intrusive::list_base_hook<> {
    Member* member = nullptr;
    Instant held_at = kNever;
  };

  [[nodiscard]] Instant silent_since() const;
  void fail_overdue_work(Instant now);
  void drop_asker(bool needs_successor, Instant now);

  const Liveness& liveness_;
  std::mutex mutex_;
  boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>>
      held_;                // Oldest first.
  Instant since_ = kNever;  // While there is an asker.
  Instant conferred_at_{};
  std::uint32_t askers_ = 0;
  bool was_searched_ = false;  // One asker has had time to try every lane in this silence.
};

/// An endpoint's part. A driver derives from it to be woken, and calls it under the origin's lock.
class SharedDeadline::Member {
 public:
  using Order = SharedDeadline::Order;

  Member(const Origin& origin, SharedDeadline& peer) : origin_(origin), peer_(&peer) {}
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;

  /// Its work is being held. The peer's clock is its own from now on, until that work moves.
  void begin_hold(Instant now);
  /// It has no answer only because its node is overloaded, so nobody need ask in its place.
  void retract_question(Instant now);
  /// Its origin's silence has turned out to be older than it had reported.
  void backdate();
  /// After each Origin::handle_timeout() that found it at work.
  void confer(Instant now);
  /// When woken, it has to ask though it is held, or its two seconds are over.
  [[nodiscard]] Order order() const { return order_.load(std::memory_order_acquire); }
  [[nodiscard]] Instant peer_heard_at() const { return peer_->liveness_.heard_at(); }
  /// After every call of the origin's: true if leave_if_done() has something to do.
  [[nodiscard]] bool is_done() const;
  void leave_if_done(Instant now);
  void leave(Instant now);
  /// It has other lanes now. The old peer must still exist.
  void move_to(SharedDeadline& peer, Instant now);

 protected:
  ~Member() { leave({}); }
  /// Its order has changed. This is called under the peer's lock, and must only wake its driver.
  virtual void handle_order() noexcept = 0;

 private:
  friend class SharedDeadline;

  [[nodiscard]] bool has_moved() const;
  void end_hold(Instant now);  // With the peer's lock.
  void give(Order order);      // Likewise.

  const Origin& origin_;
  SharedDeadline* peer_;
  Entry entry_;
  std::uint64_t held_floor_ = 0;
  Instant fails_at_ = kNever;  // Its own, as last reported, while it is an asker.
  std::atomic<Order> order_{Order::none};
  bool is_successor_ =
      false;  // It counts as an asker, and has yet to report. Under the peer's lock.
};

}  // namespace stile::protocol
