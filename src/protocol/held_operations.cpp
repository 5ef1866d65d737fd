#include "protocol/held_operations.hpp"

#include <algorithm>
#include <utility>

#include "values/check.hpp"

namespace stile::protocol {
namespace {

using Held = HeldOperations::Held;

/// The budget is shared between threads, so small operations do not each go to it.
constexpr std::size_t kSmallestLoanBytes = 4 << 10;
/// What its line adds to an operation.
constexpr std::size_t kNodeBytes = 48;

std::size_t payload_bytes(const wire::Arrival& arrival) {
  const wire::Opcode opcode = arrival.descriptor.opcode;
  return opcode == wire::Opcode::put || wire::is_call(opcode) ? arrival.descriptor.length : 0;
}

/// A slot is as large as a whole piece, and all of it is resident.
bool deserves_a_slot(std::size_t bytes) {
  return bytes >= wire::kMaxPieceBytes - wire::kMaxPieceBytes / 8;
}

std::size_t cost_bytes(const wire::Arrival& arrival) {
  const std::size_t bytes = payload_bytes(arrival);
  // The seventh is for the rest of a slot, or for the gaps that the heap leaves between blocks.
  return sizeof(Held) + kNodeBytes + std::min(bytes + bytes / 7, wire::kMaxPieceBytes) +
         arrival.offset_bytes().size();
}

std::size_t heap_cost_bytes(const wire::Arrival& arrival) {
  return deserves_a_slot(payload_bytes(arrival)) ? 0 : cost_bytes(arrival);
}

}  // namespace

bool HeldOperations::charge(std::size_t bytes) {
  const std::size_t needed = used_bytes_ + bytes;
  if (needed > limit_bytes_) return false;
  if (!lines_) lines_ = std::make_unique<Lines>();
  if (needed > borrowed_bytes_) {
    const std::size_t loan = std::max(needed - borrowed_bytes_, kSmallestLoanBytes);
    if (!budget_.borrow(loan)) return false;
    borrowed_bytes_ += loan;
  }
  used_bytes_ = needed;
  return true;
}

std::optional<Held> HeldOperations::reserve(const wire::Arrival& arrival) {
  if (!charge(cost_bytes(arrival))) return std::nullopt;
  heap_bytes_ += heap_cost_bytes(arrival);
  most_heap_bytes_ = std::max(most_heap_bytes_, heap_bytes_);

  Held held{.arrival = arrival};
  try {
    if (payload_bytes(arrival) > 0) held.payload = allocate(payload_bytes(arrival));
  } catch (...) {
    release(held);
    throw;
  }
  held.arrival.data = held.payload.get();
  return held;
}

HeldOperations::Payload HeldOperations::allocate(std::size_t bytes) {
  std::byte* const slot = deserves_a_slot(bytes) ? budget_.take_slot() : nullptr;
  return slot != nullptr ? Payload(slot, {&budget_}) : Payload(new std::byte[bytes], {nullptr});
}

void HeldOperations::FreePayload::operator()(std::byte* payload) const {
  lender != nullptr ? lender->return_slot(payload) : delete[] payload;
}

void HeldOperations::hold(Held held) {
  const Sequence sequence = held.arrival.sequence;
  STILE_CHECK(!contains(sequence));
  Line& line = line_of(held.arrival);
  try {
    if (const Bytes offsets = held.arrival.offset_bytes(); !offsets.empty() && !held.offsets) {
      held.offsets = std::make_unique_for_overwrite<std::byte[]>(offsets.size());
      held.arrival.offsets = held.offsets.get();
      std::copy(offsets.begin(), offsets.end(), held.offsets.get());
    }
    // Most come in order, and then there is no search.
    line.emplace_hint(line.end(), sequence, std::move(held));
  } catch (...) {
    release(held);  // NOLINT(bugprone-use-after-move): it is moved only once there is room.
    throw;
  }
  end_ = std::max(end_, sequence + 1);
}

void HeldOperations::release(const Held& held) {
  heap_bytes_ -= heap_cost_bytes(held.arrival);
  refund(cost_bytes(held.arrival));
}

void HeldOperations::refund(std::size_t bytes) {
  used_bytes_ -= bytes;
  if (used_bytes_ == 0 || borrowed_bytes_ - used_bytes_ > 4 * kSmallestLoanBytes) {
    budget_.repay(std::exchange(borrowed_bytes_, used_bytes_) - used_bytes_);
  }
}

bool HeldOperations::find(Sequence sequence) const {
  const auto in = [&](const Line& line) {
    return !line.empty() && line.begin()->first <= sequence && line.contains(sequence);
  };
  return in(lines_->leaders) || in(lines_->followers);
}

const wire::Arrival* HeldOperations::next_ready(Sequence floor) const {
  if (!lines_) return nullptr;
  const auto first_of = [&](const Line& line) {
    const wire::Arrival* first = line.empty() ? nullptr : &line.begin()->second.arrival;
    return first != nullptr && first->barrier <= floor ? first : nullptr;
  };
  const wire::Arrival* leader = first_of(lines_->leaders);
  return leader != nullptr ? leader : first_of(lines_->followers);
}

Held HeldOperations::pop(const wire::Arrival& ready) {
  Line& line = line_of(ready);
  return std::move(line.extract(line.begin()).mapped());
}

void HeldOperations::discard(Range range) {
  if (range.begin >= end_) return;
  for (Line* line : {&lines_->leaders, &lines_->followers}) {
    auto place = line->lower_bound(range.begin);
    for (; place != line->end() && place->first < range.end; place = line->erase(place)) {
      release(place->second);
    }
  }
  if (range.end >= end_) end_ = range.begin;
}

void HeldOperations::trim() {
  if (in_use()) return;
  lines_.reset();
  end_ = {};
}

}  // namespace stile::protocol
