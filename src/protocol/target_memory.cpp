#include "protocol/target_memory.hpp"

#include <cstdint>
#include <utility>

#include "os/timely.hpp"

namespace stile::protocol {
namespace {

using wire::Opcode;

Rights needed_for(Opcode opcode) {
  if (opcode == Opcode::put) return Rights::write;
  return opcode == Opcode::get ? Rights::read : Rights::atomic;
}

// The gaps may be another key's, and are none of this one's business.
Errc admit_slices(AccessCheck& gate, const wire::Arrival& arrival, std::byte* start) {
  const std::uint64_t offset = arrival.descriptor.offset;
  Errc verdict = Errc::ok;
  if (gate.admits_all({offset, arrival.stride.extent_of(arrival.descriptor.length)}))
    return verdict;
  arrival.layout_at(start).for_each_slice(0, [&](Bytes slice, std::size_t /*position*/) {
    const ByteRange range{offset + (slice.data() - start), slice.size()};
    if (verdict == Errc::ok) verdict = gate.admit(range, range);
  });
  return verdict;
}

// None of a list is written unless all of it may be.
PinnedRegions::Resolved resolve_list(const RegionView& region, const wire::Arrival& list) {
  const std::uint64_t page_bytes = list.descriptor.length / list.pages;
  if (page_bytes > region.memory.size()) return {.error = Errc::out_of_bounds};
  const std::uint64_t last_offset = region.memory.size() - page_bytes;
  for (std::size_t at = 0; at < list.pages; ++at) {
    if (Layout::offset_in(list.offsets, at) - region.first_offset > last_offset)
      return {.error = Errc::out_of_bounds};
  }
  std::byte* const first = region.memory.data() + (list.descriptor.offset - region.first_offset);
  if (region.gate != nullptr) region.gate->expect(list.layout_at(first));
  for (std::size_t at = 0; region.gate != nullptr && at < list.pages; ++at) {
    const ByteRange page{Layout::offset_in(list.offsets, at), page_bytes};
    if (const Errc verdict = region.gate->admit(page, page); verdict != Errc::ok)
      return {.error = verdict};
  }
  return {.at = first, .device = region.device};
}

}  // namespace

PinnedRegions::Resolved PinnedRegions::resolve(const wire::Arrival& arrival) {
  const wire::Descriptor& operation = arrival.descriptor;
  if (!has_room_for(operation.key) && !keeps_to_the_signalled_page(operation)) release();
  if (pinned_ == nullptr) pinned_ = regions_.pin(operation.key);
  if (pinned_ == nullptr) return resolve_without_region(operation);
  const RegionView& region = *pinned_;
  const MutableBytes memory = region.memory;
  const Rights needed = needed_for(operation.opcode);
  const bool blind =
      operation.opcode == Opcode::atomic && allows(region.rights, Rights::blind_atomic);
  if (!blind && !allows(region.rights, needed)) return {.error = Errc::access_denied};
  if (arrival.is_list()) return resolve_list(region, arrival);
  // Gaps take it further, as later pieces would. No operation has both.
  const std::uint64_t gap_bytes = arrival.stride.extent_of(operation.length) - operation.length;
  const std::uint64_t later_bytes = needed == Rights::atomic ? 0 : arrival.operand + gap_bytes;
  const std::uint64_t earlier_bytes = needed == Rights::atomic ? 0 : arrival.expected;
  // What lies before the region wraps around, to beyond its end.
  const std::uint64_t offset = operation.offset - region.first_offset;
  if (offset > memory.size() || operation.length > memory.size() - offset ||
      later_bytes > memory.size() - offset - operation.length || earlier_bytes > offset) {
    return {.error = Errc::out_of_bounds};
  }
  if (region.gate != nullptr) {
    const Errc verdict = arrival.stride
                             ? admit_slices(*region.gate, arrival, memory.data() + offset)
                             : region.gate->admit({operation.offset - earlier_bytes,
                                                   earlier_bytes + operation.length + later_bytes},
                                                  {operation.offset, operation.length});
    if (verdict != Errc::ok) return {.error = verdict};
  }
  std::byte* at = memory.data() + offset;
  if (needed == Rights::atomic) {
    if ((reinterpret_cast<std::uintptr_t>(at) & (operation.length - 1)) != 0) {
      return {.error = Errc::misaligned};
    }
    signalled_ = at;
    return {.at = at};
  }
  return {.at = at, .device = operation.length > 0 ? region.device : nullptr};
}

PinnedRegions::Resolved PinnedRegions::resolve_without_region(const wire::Descriptor& operation) {
  const bool raw = operation.offset == sizeof(std::int64_t);
  const bool asks_the_time = operation.opcode == Opcode::get && operation.key == kNodeClock.key &&
                             (operation.offset == 0 || raw) &&
                             operation.length == sizeof(std::int64_t);
  const auto now = asks_the_time ? regions_.read_clock(raw) : std::nullopt;
  if (!now) return {.error = Errc::bad_key};
  if (!clocks_) clocks_ = std::make_unique<std::array<std::int64_t, 2>>();
  std::int64_t& clock = clocks_->at(raw ? 1 : 0);
  clock = *now;
  return {.at = reinterpret_cast<std::byte*>(&clock)};
}

bool PinnedRegions::has_room_for(RegionKey key) const {
  return pinned_ == nullptr || (pinned_->key == key && signalled_ == nullptr);
}

bool PinnedRegions::keeps_to_the_signalled_page(const wire::Descriptor& operation) const {
  constexpr std::uintptr_t kSmallestPage = 4096;
  if (pinned_->key != operation.key || needed_for(operation.opcode) != Rights::atomic) return false;
  const std::uintptr_t word = reinterpret_cast<std::uintptr_t>(pinned_->memory.data()) +
                              (operation.offset - pinned_->first_offset);
  return word / kSmallestPage == reinterpret_cast<std::uintptr_t>(signalled_) / kSmallestPage;
}

void PinnedRegions::release() {
  const bool signalled = std::exchange(signalled_, nullptr) != nullptr;
  if (pinned_ != nullptr) regions_.unpin(*std::exchange(pinned_, nullptr), signalled);
}

RegionPin PinnedRegions::hand_over() {
  return {std::exchange(pinned_, nullptr), Unpin{&regions_}};
}

std::optional<std::uint64_t> PinnedRegions::apply_atomic(const wire::Arrival& atomic,
                                                         std::byte* word, BootClock& clock,
                                                         Duration deadline) {
  // Sequentially consistent, so whoever sees the new value sees the puts before it.
  const auto old = clock.update_before(deadline, {word, atomic.descriptor.length},
                                       {atomic.descriptor.atomic, atomic.operand, atomic.expected});
  if (old) regions_.changed(*pinned_, word);
  return old;
}

}  // namespace stile::protocol
