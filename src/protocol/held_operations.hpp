// Operations that reached the target before their barrier was met.
#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <optional>

#include "protocol/wire.hpp"

namespace stile::protocol {

/// What an origin may draw from the memory that the node has for all of them.
class StagingBudget {
 public:
  [[nodiscard]] virtual bool borrow(std::size_t bytes) = 0;
  virtual void repay(std::size_t bytes) = 0;
  /// Room for a whole piece, if there is any that is quicker to be had than the heap's.
  [[nodiscard]] virtual std::byte* take_slot() { return nullptr; }
  virtual void return_slot(std::byte* /*slot*/) {}

 protected:
  ~StagingBudget() = default;
};

class HeldOperations {
 public:
  struct FreePayload {
    StagingBudget* lender;  ///< Null for the heap.
    void operator()(std::byte* payload) const;
  };
  using Payload = std::unique_ptr<std::byte[], FreePayload>;

  struct Held {
    wire::Arrival arrival;
    Payload payload;                         ///< Of a put or a call. `arrival.data` points to it.
    std::unique_ptr<std::byte[]> offsets{};  ///< A list's, once it has been held.
  };

  HeldOperations(StagingBudget& budget, std::size_t limit_bytes)
      : budget_(budget), limit_bytes_(limit_bytes) {}
  HeldOperations(const HeldOperations&) = delete;
  HeldOperations& operator=(const HeldOperations&) = delete;
  ~HeldOperations() { budget_.repay(borrowed_bytes_); }

  /// Makes room for the operation, if this origin and the node have any. The
  /// caller fills in its payload, then passes it to hold() or to release().
  [[nodiscard]] std::optional<Held> reserve(const wire::Arrival& arrival);
  /// Its number must not be held already.
  void hold(Held held);
  void release(const Held& held);
  /// For what waits elsewhere, within the same bounds. False if there is no room.
  [[nodiscard]] bool charge(std::size_t bytes);
  void refund(std::size_t bytes);

  [[nodiscard]] bool contains(Sequence sequence) const { return sequence < end_ && find(sequence); }
  /// One whose barrier is at or below `floor`.
  [[nodiscard]] const wire::Arrival* next_ready(Sequence floor) const;
  /// Removes what that gave. The caller passes it to release().
  [[nodiscard]] Held pop(const wire::Arrival& ready);
  /// Takes time only for those that it discards.
  void discard(Range range);
  void trim();

  [[nodiscard]] std::size_t size() const {
    return lines_ ? lines_->leaders.size() + lines_->followers.size() : 0;
  }
  /// Something is held, or room is reserved for it.
  [[nodiscard]] bool in_use() const { return borrowed_bytes_ > 0; }
  /// The most that it has had at once, apart from what belongs in slots.
  [[nodiscard]] std::size_t most_heap_bytes() const { return most_heap_bytes_; }

 private:
  using Line = std::map<Sequence, Held>;

  [[nodiscard]] Line& line_of(const wire::Arrival& arrival) {
    return arrival.barrier == arrival.sequence ? lines_->leaders : lines_->followers;
  }
  [[nodiscard]] bool find(Sequence sequence) const;
  [[nodiscard]] Payload allocate(std::size_t bytes);

  StagingBudget& budget_;
  std::size_t limit_bytes_;
  std::size_t used_bytes_ = 0;
  std::size_t heap_bytes_ = 0;
  std::size_t most_heap_bytes_ = 0;
  std::size_t borrowed_bytes_ = 0;

  // Within each line barriers rise with the numbers, so only its first need be looked at.
  // One line would not do: what follows a release may have an earlier barrier. An origin
  // that makes up other barriers only delays itself. No number is here twice.
  struct Lines {
    Line leaders;    // They wait for all before them: a release, or the first of an epoch.
    Line followers;  // They wait for the start of their epoch.
  };
  std::unique_ptr<Lines> lines_;  // Apart, since most of a node's sessions are idle.
  Sequence end_{};  // Nothing from here on is held. It is zero while there are no lines.
};

}  // namespace stile::protocol
