// Simulated time. It jumps to the next actor that is due, and ties go to whoever asked first.
#pragma once

#include <cstdint>
#include <queue>
#include <tuple>
#include <vector>

#include "values/time.hpp"

namespace stile::sim {

/// Something that happens at a time. It must outlive the run.
class Actor {
 public:
  Actor() = default;
  Actor(const Actor&) = delete;
  Actor& operator=(const Actor&) = delete;
  virtual ~Actor() = default;

  [[nodiscard]] Instant due() const { return due_; }

 private:
  friend class Clock;
  virtual void act() = 0;

  Instant due_ = kNever;
  std::uint64_t ticket_ = 0;
};

class Clock {
 public:
  /// Not zero, which the protocol takes for "long ago".
  static constexpr Instant kStart{std::chrono::hours(1)};

  [[nodiscard]] Instant now() const { return now_; }

  /// Replaces the actor's appointment, if it has one. kNever cancels it.
  void schedule(Actor& actor, Instant at) {
    if (at == actor.due_) return;
    actor.due_ = at;
    actor.ticket_ = ++tickets_;
    if (at != kNever) events_.push({std::max(at, now_), tickets_, &actor});
  }

  /// False if nothing will ever happen again.
  bool step() {
    while (!events_.empty()) {
      const Event event = events_.top();
      events_.pop();
      if (event.ticket != event.actor->ticket_) continue;
      now_ = event.at;
      event.actor->due_ = kNever;
      event.actor->act();
      return true;
    }
    return false;
  }

 private:
  struct Event {
    Instant at;
    std::uint64_t ticket;
    Actor* actor;

    bool operator<(const Event& other) const {
      return std::tie(at, ticket) > std::tie(other.at, other.ticket);
    }
  };

  Instant now_ = kStart;
  std::uint64_t tickets_ = 0;
  std::priority_queue<Event> events_;
};

}  // namespace stile::sim
