#include "protocol/target_memory.hpp"

#include <atomic>
#include <cstdint>
#include <utility>

namespace stile::protocol {
namespace {

using wire::Opcode;

Rights needed_for(Opcode opcode) {
  if (opcode == Opcode::put) return Rights::write;
  return opcode == Opcode::get ? Rights::read : Rights::atomic;
}

// Sequentially consistent, so whoever sees the new value sees the puts before it.
template <typename Word>
Word apply(const wire::Arrival& atomic, std::byte* at) {
  const std::atomic_ref word(*reinterpret_cast<Word*>(at));
  const auto operand = static_cast<Word>(atomic.operand);
  switch (atomic.descriptor.atomic) {
    case AtomicOp::add:
      return word.fetch_add(operand);
    case AtomicOp::swap:
      return word.exchange(operand);
    case AtomicOp::bit_and:
      return word.fetch_and(operand);
    case AtomicOp::bit_or:
      return word.fetch_or(operand);
    case AtomicOp::bit_xor:
      return word.fetch_xor(operand);
    case AtomicOp::compare_swap:
      break;
  }
  auto found = static_cast<Word>(atomic.expected);
  word.compare_exchange_strong(found, operand);
  return found;
}

}  // namespace

PinnedRegions::Resolved PinnedRegions::resolve(const wire::Arrival& arrival) {
  const wire::Descriptor& operation = arrival.descriptor;
  std::size_t index = index_of(operation.key);
  if (index == count_) {
    if (count_ == pins_.size()) release();
    RegionView* region = regions_.pin(operation.key);
    if (region == nullptr) return resolve_without_region(operation);
    index = count_++;
    pins_[index] = region;
    signalled_[index] = false;
  }
  const RegionView& region = *pins_[index];
  const MutableBytes memory = region.memory;
  const Rights needed = needed_for(operation.opcode);
  const bool blind =
      operation.opcode == Opcode::atomic && allows(region.rights, Rights::blind_atomic);
  if (!blind && !allows(region.rights, needed)) return {.error = Errc::access_denied};
  const std::uint64_t later_bytes = needed == Rights::atomic ? 0 : arrival.operand;
  const std::uint64_t earlier_bytes = needed == Rights::atomic ? 0 : arrival.expected;
  // What lies before the region wraps around, to beyond its end.
  const std::uint64_t offset = operation.offset - region.first_offset;
  if (offset > memory.size() || operation.length > memory.size() - offset ||
      later_bytes > memory.size() - offset - operation.length || earlier_bytes > offset) {
    return {.error = Errc::out_of_bounds};
  }
  std::byte* at = memory.data() + offset;
  if (needed == Rights::atomic) {
    if ((reinterpret_cast<std::uintptr_t>(at) & (operation.length - 1)) != 0) {
      return {.error = Errc::misaligned};
    }
    signalled_[index] = true;
  }
  return {.at = at};
}

PinnedRegions::Resolved PinnedRegions::resolve_without_region(const wire::Descriptor& operation) {
  const bool asks_the_time = operation.opcode == Opcode::get && operation.key == kNodeClock.key &&
                             operation.offset == 0 && operation.length == sizeof clock_;
  const auto now = asks_the_time ? regions_.read_clock() : std::nullopt;
  if (!now) return {.error = Errc::bad_key};
  clock_ = *now;
  return {.at = reinterpret_cast<std::byte*>(&clock_)};
}

std::size_t PinnedRegions::index_of(RegionKey key) const {
  std::size_t index = 0;
  while (index < count_ && pins_[index]->key != key) ++index;
  return index;
}

bool PinnedRegions::has_room_for(RegionKey key) const {
  return index_of(key) < pins_.size();
}

void PinnedRegions::release() {
  const std::size_t count = std::exchange(count_, 0);
  for (std::size_t at = 0; at < count; ++at) regions_.unpin(*pins_[at], signalled_[at]);
}

std::uint64_t PinnedRegions::apply_atomic(const wire::Arrival& atomic, std::byte* word) {
  const std::uint64_t old = atomic.descriptor.length == 4 ? apply<std::uint32_t>(atomic, word)
                                                          : apply<std::uint64_t>(atomic, word);
  regions_.changed(*pins_[index_of(atomic.descriptor.key)], word);
  return old;
}

}  // namespace stile::protocol
