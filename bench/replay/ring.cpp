#include "bench/replay/ring.hpp"

#include <algorithm>
#include <utility>

namespace stile::bench::replay {
namespace {

constexpr std::byte kGuard{0xa5};
// Enough to keep the crew busy, and few enough for another pair to get its turn.
constexpr std::size_t kMaxRunning = 4;

bool is_guard(const std::byte* memory, std::size_t bytes) {
  return std::all_of(memory, memory + bytes, [](std::byte byte) { return byte == kGuard; });
}

}  // namespace

Ring::Ring(const Station& station, Crew& crew, const Pair& pair, std::byte* memory, Blocks blocks)
    : station_(station),
      crew_(crew),
      pair_(pair),
      memory_(memory),
      blocks_(blocks),
      announced_end_(blocks.first),
      check_{blocks.first, blocks.first},
      recheck_{blocks.first, blocks.first} {}

void Ring::lay_guards(const Pair& pair, std::byte* memory) {
  for (std::uint64_t slot = 0; slot <= pair.slots; ++slot) {
    std::fill_n(memory + pair.slot_offset(slot) - pair.guard_bytes, pair.guard_bytes, kGuard);
  }
}

bool Ring::guards_hold(const Pair& pair, const std::byte* slot) {
  return is_guard(slot - pair.guard_bytes, pair.guard_bytes) &&
         is_guard(slot + pair.slot_bytes, pair.guard_bytes);
}

void Ring::notice() {
  const std::uint64_t count = read_counter(*reinterpret_cast<const std::uint64_t*>(memory_));
  const std::uint64_t known = announced_end_ - blocks_.first;
  if (count == known) return;
  const Time now = station_.now();

  const std::uint64_t most = std::min(rechecked_end() + pair_.slots, blocks_.end) - blocks_.first;
  if ((count < known || count > most) && !std::exchange(counter_was_wrong_, true)) {
    ++station_.entry().wrong.counters;
  }
  const std::uint64_t end = blocks_.first + std::min(count, most);
  while (announced_end_ < end) {
    const PairRow& row = pair_.row_of(announced_end_);
    const std::uint64_t reached = std::min(end, row.end_block());
    Received& received = station_.ledger.received[row.row];
    if (reached == row.end_block()) received.seen = now;
    received.announced += reached - announced_end_;
    announced_end_ = reached;
  }
}

bool Ring::inspect(std::uint64_t recheck_end) {
  Wrong& wrong = station_.entry().wrong;
  const bool more_checks = advance(check_, announced_end_, wrong.blocks);
  return advance(recheck_, std::min(recheck_end, check_.finished_end), wrong.late_writes) ||
         more_checks;
}

bool Ring::advance(Pass& pass, std::uint64_t end, std::uint64_t& wrong_count) {
  const std::size_t most_running = crew_.absent() ? 1 : kMaxRunning;
  const auto can_start = [&] {
    return pass.started_end < end && pass.running.size() < most_running;
  };
  while (can_start()) start(pass, end);

  while (!pass.running.empty() && pass.running.front().job.finished()) {
    const Inspection& inspection = pass.running.front();
    std::uint64_t block = inspection.batch.first();
    for (std::uint64_t bits = inspection.wrong_bits; bits != 0; bits >>= 1, ++block) {
      if ((bits & 1) != 0 && wrong_blocks_.insert(block).second) ++wrong_count;
    }
    pass.finished_end = inspection.batch.end();
    pass.running.pop_front();
  }
  return can_start();
}

void Ring::start(Pass& pass, std::uint64_t end) {
  Inspection& inspection = pass.running.emplace_back(
      Batch(pair_, pass.started_end, end, station_.plan.options.check, blocks_.sender_seed));
  const Batch& batch = inspection.batch;
  pass.started_end = batch.end();
  crew_.run(inspection.job, batch.bytes(), batch.parts(), [this, &inspection](std::size_t part) {
    const std::uint64_t first = inspection.batch.first();
    for (std::uint64_t block = first; block < inspection.batch.end(); ++block) {
      if (is_intact(inspection.batch, block, part)) continue;
      inspection.wrong_bits |= std::uint64_t{1} << (block - first);
    }
  });
}

bool Ring::is_intact(const Batch& batch, std::uint64_t block, std::size_t part) const {
  const std::byte* const slot = memory_ + pair_.slot_offset((block - blocks_.first) % pair_.slots);
  return batch.matches(block, part, slot) && guards_hold(pair_, slot);
}

}  // namespace stile::bench::replay
