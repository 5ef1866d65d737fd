// Operations that reached the target before their barrier was met.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/wire.hpp"

namespace stile::protocol {

/// Memory that all of a node's origins draw on.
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
    Payload payload;  ///< Of a put. `arrival.data` points to it.
  };

  HeldOperations(StagingBudget& budget, std::size_t limit_bytes)
      : budget_(budget), limit_bytes_(limit_bytes) {}
  HeldOperations(const HeldOperations&) = delete;
  HeldOperations& operator=(const HeldOperations&) = delete;
  ~HeldOperations() { budget_.repay(borrowed_bytes_); }

  /// Makes room for the operation, if this origin and the node have any. The
  /// caller fills in its payload, then passes it to hold() or to release().
  [[nodiscard]] std::optional<Held> reserve(const wire::Arrival& arrival);
  void hold(Held held);
  void release(const Held& held);

  /// The one with the lowest barrier, if that is at or below `floor`.
  [[nodiscard]] const wire::Arrival* next_ready(Sequence floor) const {
    return !heap_.empty() && heap_.front().arrival.barrier <= floor ? &heap_.front().arrival
                                                                    : nullptr;
  }
  /// Removes that one. The caller passes it to release().
  [[nodiscard]] Held pop();
  void discard_from(Sequence first);

  [[nodiscard]] std::size_t size() const { return heap_.size(); }
  void trim() { heap_.shrink_to_fit(); }

 private:
  [[nodiscard]] Payload allocate(std::size_t bytes);

  StagingBudget& budget_;
  std::size_t limit_bytes_;
  std::size_t used_bytes_ = 0;
  std::size_t borrowed_bytes_ = 0;
  std::vector<Held> heap_;
};

}  // namespace stile::protocol
