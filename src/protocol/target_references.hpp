// What one of a target's channels keeps once it has met a reference: puts that wait to be pulled,
// the pulls that are under way, and the loans that have answered gets.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "protocol/held_operations.hpp"
#include "protocol/pulls.hpp"
#include "protocol/wire.hpp"

namespace stile::protocol {

/// They are not held operations: they die with their channel, and make no duplicate unwanted.
/// They leave in the order of their barriers, since a retransmission may come behind what needs it.
class WaitingPuts {
 public:
  explicit WaitingPuts(HeldOperations& account) : account_(account) {}
  WaitingPuts(const WaitingPuts&) = delete;
  WaitingPuts& operator=(const WaitingPuts&) = delete;
  ~WaitingPuts();

  /// For a run of one bundle's, with one barrier. False if there is no room. Work whose turn has
  /// come must go on without any, so one run that `is_due` may wait free of charge.
  [[nodiscard]] bool push(std::span<const wire::Arrival> puts, bool is_due);
  /// The first of those with the lowest barrier, or null.
  [[nodiscard]] const wire::Arrival* next() const;
  /// That one, and those that follow it in its bundle with the same barrier.
  [[nodiscard]] std::span<const wire::Arrival> next_run() const;
  void pop() noexcept;
  /// That they refer to.
  [[nodiscard]] std::uint64_t payload_bytes() const { return payload_bytes_; }

 private:
  struct Run {
    std::vector<wire::Arrival> puts;
    std::vector<std::byte> operands;  ///< Their offsets and sources, which they point into.
    std::size_t taken = 0;
    std::size_t charged_bytes = 0;
  };

  HeldOperations& account_;
  std::multimap<Sequence, Run> runs_;  // By barrier.
  std::uint64_t payload_bytes_ = 0;
  bool has_free_run_ = false;
};

/// Each keeps a region pinned while the origin may be reading it.
class Loans {
 public:
  [[nodiscard]] bool empty() const { return loans_.empty(); }
  /// An origin that confirms nothing then gets bytes.
  [[nodiscard]] bool is_full() const { return loans_.size() >= kMost; }
  void add(Sequence get, RegionPin pin);
  void release_below(Sequence confirmed) noexcept;

 private:
  static constexpr std::size_t kMost = 1024;

  struct Loan {
    Range gets;
    RegionPin pin;
  };

  std::deque<Loan> loans_;  // Gets that follow one another in a region share one.
};

class TargetReferences {
 public:
  explicit TargetReferences(HeldOperations& account) : waiting(account) {}

  [[nodiscard]] bool uses_regions() const { return !pulls.empty() || !loans.empty(); }

  /// Of the puts that no longer wait: they have been pulled, or were not wanted.
  [[nodiscard]] std::uint64_t settled_bytes() const { return settled_bytes_; }
  void note_settled(std::size_t bytes) { settled_bytes_ += bytes; }

  /// A duplicate waits for this put, which is being pulled. True if that is news.
  [[nodiscard]] bool contest(Sequence put);
  /// When the channel is to be closed, unless something ends first.
  [[nodiscard]] Instant due(Duration round_trip) const;

  WaitingPuts waiting;
  Pulls pulls;
  Loans loans;
  bool is_stuck = false;  ///< Its mover cannot close, and nothing waits for that any longer.

 private:
  std::uint64_t settled_bytes_ = 0;
  Sequence contested_ = Sequence::none;
};

}  // namespace stile::protocol
