#include "bench/fleet/receiver.hpp"

#include <algorithm>

namespace stile::bench::fleet {
namespace {

// Nothing arrives before it is due, unless the sender's clock is ahead.
constexpr Time kWatchAhead = std::chrono::milliseconds(250);

bool guards_hold(std::span<const std::byte> slot) {
  const auto is_untouched = [](const std::byte* guard) {
    return std::count(guard, guard + kGuardBytes, std::byte{}) == kGuardBytes;
  };
  return is_untouched(slot.data() - kGuardBytes) && is_untouched(slot.data() + slot.size());
}

// A late copy of a put has the same bytes as the first. So a block that has been checked gets other
// stamps, which such a copy would undo: a put that resumes goes on to the end of its piece.
Pattern stamps_of(const replay::Train& train) {
  return {Check::stamps, train.piece_bytes};
}

}  // namespace

Receiver::Receiver(const Rank& rank)
    : rank_(rank), trains_(rank.entry().arrivals), memory_(rank.entry().region_bytes) {
  if (!rank.is_successor) return;
  // What the killed process was sent has gone with it, and nobody can say how much had landed.
  for (Arrival& arrival : trains_) {
    arrival.announced = 0;
    arrival.may_be_lost = arrival.train.due < rank.job.restart->at + kWatchAhead;
  }
  rank.entry().saw_every_block = false;
}

void Receiver::step() {
  const Time horizon = rank_.ledger.now() + kWatchAhead;
  while (next_ < trains_.size() && trains_[next_].train.due <= horizon) {
    watched_.push_back(&trains_[next_++]);
  }
  std::erase_if(watched_, [this](Arrival* arrival) { return check(*arrival); });
  if (next_ == trains_.size() && watched_.empty()) rank_.entry().saw_every_block = true;
}

bool Receiver::check(Arrival& arrival) {
  const replay::Train& train = arrival.train;
  const std::uint64_t count = counter_of(arrival);
  if (count < arrival.announced || count > train.blocks) {
    ++rank_.entry().wrong.counters;
    return true;
  }
  if (count > arrival.announced) arrival.seen = rank_.ledger.now();
  for (; arrival.announced < count; ++arrival.announced) {
    const std::span<std::byte> slot = slot_of(arrival, arrival.announced);
    const std::uint64_t seed = Rank::seed_of(rank_.entry().handle, arrival.row, arrival.announced);
    if (!Pattern{rank_.job.options.check, train.piece_bytes}.matches(slot, seed)) {
      ++rank_.entry().wrong.blocks;
    }
    stamps_of(train).fill(slot, ~seed);
  }
  return count == train.blocks;
}

void Receiver::audit() {
  replay::Wrong& wrong = rank_.entry().wrong;
  for (Arrival& arrival : trains_) {
    check(arrival);
    for (std::uint64_t block = 0; block < arrival.announced; ++block) {
      const std::span<std::byte> slot = slot_of(arrival, block);
      const std::uint64_t seed = Rank::seed_of(rank_.entry().handle, arrival.row, block);
      if (!stamps_of(arrival.train).matches(slot, ~seed)) ++wrong.late_writes;
      if (!guards_hold(slot)) ++wrong.blocks;
    }
  }
}

std::uint64_t Receiver::counter_of(const Arrival& arrival) const {
  return read_counter(*reinterpret_cast<const std::uint64_t*>(memory_.data() + arrival.offset));
}

std::span<std::byte> Receiver::slot_of(const Arrival& arrival, std::uint64_t block) const {
  return memory().subspan(arrival.offset + slot_offset(arrival.train, block),
                          arrival.train.block_bytes);
}

}  // namespace stile::bench::fleet
