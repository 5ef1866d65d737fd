#include "bench/replay/inbox_receiver.hpp"

#include <algorithm>

#include "bench/or_throw.hpp"
#include "bench/replay/outbox_sender.hpp"

namespace stile::bench::replay {
namespace {

/// The inbox has twice the slots of its senders' rings, since one sender may claim only half. But
/// it never has more memory than so many rings.
constexpr std::size_t kMostRings = 8;

InboxOptions size_for(const Station& station) {
  InboxOptions options{.slots = 0, .block_bytes = 1};
  for (const std::size_t index : station.node_plan().inbound) {
    options.slots += 2 * station.plan.pairs[index].slots;
    options.block_bytes = std::max(options.block_bytes, station.plan.pairs[index].slot_bytes);
  }
  const std::size_t fit = kMostRings * (station.plan.options.ring_mib << 20U) / options.block_bytes;
  options.slots =
      std::clamp<std::size_t>(std::min(options.slots, fit), 2, InboxOptions::kMostSlots);
  return options;
}

}  // namespace

InboxReceiver::InboxReceiver(const Station& station)
    : station_(station),
      options_(size_for(station)),
      memory_(options_.slots * options_.block_bytes,
              station.life().restarted ? Buffer::Pages::on_demand : Buffer::Pages::prefaulted),
      inbox_(or_throw(Inbox::open(
          station.node, {options_.slots, options_.block_bytes, memory_.bytes(), &doorbell_}))),
      crew_(doorbell_, station.plan.options.even_harness) {}

void InboxReceiver::run() {
  for (;;) {
    const std::uint32_t rings = doorbell_.rings();
    const bool is_last_look = stopping_;
    while (Result<Block> block = inbox_.receive({})) {
      take_in(std::move(*block));
      release_checked();
    }
    release_checked();
    if (finished_pairs_ == station_.node_plan().inbound.size()) {
      station_.entry().saw_every_block = true;
    }
    if (is_last_look && checking_.empty()) return;
    station_.wait(doorbell_, rings, kNever);
  }
}

void InboxReceiver::stop() {
  stopping_ = true;
  doorbell_.ring();
}

void InboxReceiver::take_in(Block&& block) {
  const std::vector<Pair>& pairs = station_.plan.pairs;
  const std::uint64_t sender = block.sender().incarnation;
  const std::size_t index = block.id() >> kBlockNumberBits;
  const std::uint64_t number = block.id() - (index << kBlockNumberBits);
  if (index >= pairs.size() || pairs[index].dst != station_.life().node ||
      number >= pairs[index].blocks() ||
      block.id() < std::exchange(least_next_[sender], block.id() + 1)) {
    ++station_.entry().wrong.counters;
    return;
  }
  const Batch batch(pairs[index], number, number + 1, station_.plan.options.check, sender);
  Received& received = station_.ledger.received[batch.row().row];
  ++received.announced;
  if (batch.end() == batch.row().end_block()) received.seen = station_.now();
  if (batch.end() == pairs[index].blocks()) ++finished_pairs_;
  if (block.size_bytes() != batch.block_bytes()) {
    ++station_.entry().wrong.blocks;
    return;
  }
  Checking& each = checking_.emplace_back(std::move(block), batch);
  crew_.run(each.job, batch.bytes(), batch.parts(), [&each](std::size_t part) {
    if (!each.batch.matches(each.batch.first(), part, each.block.data()->data()))
      each.is_wrong = true;
  });
}

void InboxReceiver::release_checked() {
  for (; !checking_.empty() && checking_.front().job.finished(); checking_.pop_front()) {
    if (checking_.front().is_wrong) ++station_.entry().wrong.blocks;
  }
}

}  // namespace stile::bench::replay
