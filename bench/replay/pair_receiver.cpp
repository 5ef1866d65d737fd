#include "bench/replay/pair_receiver.hpp"

#include <algorithm>

#include "bench/or_throw.hpp"
#include "bench/replay/mirrors.hpp"

namespace stile::bench::replay {
namespace {

using namespace std::chrono_literals;

constexpr Time kFullQueuePause = 1ms;

}  // namespace

PairReceiver::PairReceiver(const ReceivingSide& side, const Pair& pair)
    : side_(side),
      pair_(pair),
      returns_(side.station.node.connect(side.station.placement.addresses[pair.src])) {}

void PairReceiver::use_first_ring(const Card& sender) {
  lease_ = {.sender = sender.process, .outbox = sender.outbox};
  std::byte* const memory =
      side_.inbox.data() + first_rings_offset(side_.station.plan) + pair_.first_ring_offset;
  Ring::lay_guards(pair_, memory);
  add_ring(memory);
}

void PairReceiver::add_ring(std::byte* memory) {
  const Life& sender = side_.station.plan.lives[lease_.sender];
  rings_.emplace_back(side_.station, side_.crew, pair_, memory,
                      Ring::Blocks{.first = lease_.first_block,
                                   .end = pair_.blocks_due_before(sender.until),
                                   .sender_seed = static_cast<std::uint64_t>(lease_.outbox)});
}

void PairReceiver::notice() {
  for (Ring& ring : rings_) ring.notice();
}

Attention PairReceiver::step(Time now) {
  if (!preparing_) take_request();
  if (preparing_ && fresh_memory_.back().preparing.finished()) grant_fresh_ring();
  if (preparing_ || rings_.empty()) return {};

  Ring& newest = rings_.back();
  const std::uint64_t needed_end =
      std::min(pair_.blocks_due_by(now + kReturnAhead), newest.blocks().end);
  const std::uint64_t recheck_end = needed_end - std::min(needed_end, pair_.slots);
  // The next block to need a slot back. If that slot is not even full yet, its counter will ring.
  const std::uint64_t next = std::max(needed_end, newest.blocks().first + pair_.slots);
  const bool slot_waits =
      next < std::min(newest.blocks().end, newest.announced_end() + pair_.slots);
  Time alarm = slot_waits ? pair_.due(next) - kReturnAhead : kNever;
  bool idle = true;
  for (Ring& ring : rings_) {
    if (ring.inspect(&ring == &newest ? recheck_end : 0)) alarm = now;
    idle = idle && ring.idle();
  }
  if (!return_slots()) alarm = std::min(alarm, now + kFullQueuePause);

  // Nothing arrives before it is due, unless the sender goes by another clock.
  if (!idle || side_.station.placement.spans_machines()) return {.alarm = alarm};
  return {std::min(pair_.due(newest.announced_end()), alarm), alarm};
}

std::optional<Time> PairReceiver::audit(Time now) {
  std::optional<Time> alarm;
  for (Ring& ring : rings_) {
    if (ring.inspect(ring.blocks().end)) alarm = now;
    if (!ring.idle()) alarm = alarm.value_or(kNever);
  }
  return alarm;
}

bool PairReceiver::saw_every_block() const {
  return !rings_.empty() && rings_.back().announced_end() == pair_.blocks();
}

void PairReceiver::take_request() {
  for (const ProcessId sender : side_.station.plan.nodes[pair_.src].processes) {
    const Request& request = request_of(sender);
    const std::uint64_t serial = read_counter(request.serial);
    if (serial == 0 || std::pair(sender, serial) <= std::pair(lease_.sender, lease_.serial)) {
      continue;
    }
    lease_ = {sender, serial, read_counter(request.first_block),
              RegionKey{read_counter(request.outbox_key)}};
    preparing_ = true;
  }
  if (!preparing_) return;

  FreshMemory& memory = fresh_memory_.emplace_back();
  memory.buffer = Buffer(pair_.ring_bytes(), Buffer::Pages::on_demand);
  side_.crew.run(memory.preparing, pair_.ring_bytes(), 1,
                 [this, &memory](std::size_t) { Ring::lay_guards(pair_, memory.buffer.data()); });
}

void PairReceiver::grant_fresh_ring() {
  FreshMemory& memory = fresh_memory_.back();
  memory.region = or_throw(side_.station.node.register_region(
      memory.buffer.bytes(), Rights::write | Rights::atomic, &side_.doorbell));
  lease_.ring = memory.region->handle().key;
  if (side_.station.plan.options.on_device) {
    memory.mirror = or_throw(
        side_.station.node.register_region(add_mirror(memory.buffer.bytes()), Rights::write));
    lease_.mirror = memory.mirror->handle().key;
  }
  add_ring(memory.buffer.data());
  preparing_ = false;
  slots_returned_.reset();
}

// Slots go back as adds with no fence between them, so one that is stuck on a
// lane holds up no other. False if it has to be tried again.
bool PairReceiver::return_slots() {
  const Ring& ring = rings_.back();
  const std::uint64_t returned = ring.rechecked_end() - ring.blocks().first;
  // A lost return matters only once the sender is alive and waiting for it.
  const std::uint64_t nudges = read_counter(request_of(lease_.sender).nudges);
  if (std::exchange(nudges_, nudges) != nudges && returns_.error()) slots_returned_.reset();

  if (slots_returned_ == returned) return true;
  const bool told =
      slots_returned_
          ? returns_.add(grant_field(offsetof(Grant, credit)), returned - *slots_returned_)
                .has_value()
          : restate_grant(returned);
  slots_returned_ = told ? std::optional(returned) : std::nullopt;
  return told;
}

// Whatever became of earlier adds, this leaves the sender with the right count.
bool PairReceiver::restate_grant(std::uint64_t returned) {
  const auto write = [&](std::size_t offset, std::uint64_t value) {
    const Status status =
        returns_.atomic({.op = AtomicOp::swap, .at = grant_field(offset), .operand = value});
    returns_.fence();
    return status.has_value();
  };
  return returns_.reset() &&
         (lease_.mirror == RegionKey{} ||
          write(offsetof(Grant, mirror_key), static_cast<std::uint64_t>(lease_.mirror))) &&
         write(offsetof(Grant, ring_key), static_cast<std::uint64_t>(lease_.ring)) &&
         write(offsetof(Grant, credit), lease_.serial << kReturnedBits | returned);
}

const Request& PairReceiver::request_of(ProcessId sender) const {
  return *reinterpret_cast<const Request*>(side_.inbox.data() + request_offset(sender));
}

RemoteAddress PairReceiver::grant_field(std::size_t offset) const {
  return {lease_.outbox, grant_offset(side_.station.process) + offset};
}

}  // namespace stile::bench::replay
