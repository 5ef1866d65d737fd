#include "protocol/held_operations.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace stile::protocol {
namespace {

using Held = HeldOperations::Held;

/// The budget is shared between threads, so small operations do not each go to it.
constexpr std::size_t kSmallestLoanBytes = 4 << 10;

std::size_t payload_bytes(const wire::Arrival& arrival) {
  return arrival.descriptor.opcode == wire::Opcode::put ? arrival.descriptor.length : 0;
}

std::size_t cost_bytes(const wire::Arrival& arrival) {
  return sizeof(Held) + payload_bytes(arrival);
}

bool later(const Held& a, const Held& b) {
  return std::tie(a.arrival.barrier, a.arrival.sequence) >
         std::tie(b.arrival.barrier, b.arrival.sequence);
}

}  // namespace

std::optional<Held> HeldOperations::reserve(const wire::Arrival& arrival) {
  const std::size_t needed = used_bytes_ + cost_bytes(arrival);
  if (needed > limit_bytes_) return std::nullopt;
  if (needed > borrowed_bytes_) {
    const std::size_t loan = std::max(needed - borrowed_bytes_, kSmallestLoanBytes);
    if (!budget_.borrow(loan)) return std::nullopt;
    borrowed_bytes_ += loan;
  }
  Held held{.arrival = arrival};
  if (payload_bytes(arrival) > 0) held.payload = allocate(payload_bytes(arrival));
  held.arrival.data = held.payload.get();
  used_bytes_ = needed;
  return held;
}

HeldOperations::Payload HeldOperations::allocate(std::size_t bytes) {
  std::byte* const slot = bytes >= wire::kMaxPieceBytes / 4 ? budget_.take_slot() : nullptr;
  return slot != nullptr ? Payload(slot, {&budget_}) : Payload(new std::byte[bytes], {nullptr});
}

void HeldOperations::FreePayload::operator()(std::byte* payload) const {
  lender != nullptr ? lender->return_slot(payload) : delete[] payload;
}

void HeldOperations::hold(Held held) {
  heap_.push_back(std::move(held));
  std::push_heap(heap_.begin(), heap_.end(), later);
}

void HeldOperations::release(const Held& held) {
  used_bytes_ -= cost_bytes(held.arrival);
  if (used_bytes_ == 0 || borrowed_bytes_ - used_bytes_ > 4 * kSmallestLoanBytes) {
    budget_.repay(std::exchange(borrowed_bytes_, used_bytes_) - used_bytes_);
  }
}

Held HeldOperations::pop() {
  std::pop_heap(heap_.begin(), heap_.end(), later);
  Held held = std::move(heap_.back());
  heap_.pop_back();
  return held;
}

void HeldOperations::discard_from(Sequence first) {
  const auto discarded = std::partition(
      heap_.begin(), heap_.end(), [&](const Held& held) { return held.arrival.sequence < first; });
  std::for_each(discarded, heap_.end(), [&](const Held& held) { release(held); });
  heap_.erase(discarded, heap_.end());
  std::make_heap(heap_.begin(), heap_.end(), later);
}

}  // namespace stile::protocol
