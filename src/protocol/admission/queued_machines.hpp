// Which machines are behind a queue. One on the way to a machine is no reason to hold work for
// another, unless several machines show it and none shows otherwise: then it is on our own link.
#pragma once

#include <array>
#include <cstdint>

#include "protocol/admission/window.hpp"

namespace stile::protocol {

/// It has a fixed size. A machine that has lost its place counts as clear, until it answers again.
class QueuedMachines {
 public:
  void note(PeerKey machine, Duration delay, Instant now) {
    Entry& entry = entries_[index_of(machine)];
    if (delay >= Window::kNoQueue) {
      const bool was_slow = entry.machine == machine && entry.is_slow;
      entry = {machine, now, now - delay, was_slow || delay >= kSlow};
      if (delay >= kSlow) slow_.note(machine, delay, now);
    } else {
      // One prompt answer may only show that the limit works.
      if (entry.machine == machine && now - entry.queued_at >= kStableAfter) entry.is_slow = false;
      slow_ = {};
    }
  }

  /// As far as answers have shown `since` then.
  [[nodiscard]] bool has_met_a_queue(PeerKey machine, Instant since) const {
    const Entry& entry = entries_[index_of(machine)];
    return (entry.machine == machine && entry.queued_at >= since) || are_all_slow(since);
  }
  /// The same of a long one, which no answer has shown to be gone.
  [[nodiscard]] bool is_slow(PeerKey machine, Instant since) const {
    const Entry& entry = entries_[index_of(machine)];
    return (entry.machine == machine && entry.queued_at >= since && entry.is_slow) ||
           are_all_slow(since);
  }
  /// It has answered late what was asked no earlier than that.
  [[nodiscard]] bool has_answered_since(PeerKey machine, Instant asked_at) const {
    const Entry& entry = entries_[index_of(machine)];
    return entry.machine == machine && entry.is_slow && entry.asked_at >= asked_at;
  }
  /// The queue is on our own link.
  [[nodiscard]] bool are_all_slow(Instant since) const {
    return slow_.agree_until() >= since + Witnesses::kBelievedFor;
  }

 private:
  struct Entry {
    PeerKey machine{};
    Instant queued_at{};
    Instant asked_at{};  // What it answered then, but for the distance.
    bool is_slow = false;
  };

  static constexpr Duration kSlow = kLapse / 2;
  static constexpr std::size_t kEntries = 128;

  static std::size_t index_of(PeerKey machine) {
    return static_cast<std::uint64_t>(machine) % kEntries;
  }

  std::array<Entry, kEntries> entries_{};
  Witnesses slow_;  // Since the last answer that met no queue.
};

}  // namespace stile::protocol
