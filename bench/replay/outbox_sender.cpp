#include "bench/replay/outbox_sender.hpp"

#include <sys/prctl.h>

#include <algorithm>

#include "bench/or_throw.hpp"

namespace stile::bench::replay {

OutboxSender::OutboxSender(const Station& station)
    : station_(station),
      greetings_memory_(grant_offset(station.plan.lives.size())),
      greetings_(or_throw(station.node.register_region(greetings_memory_.bytes(), Rights::atomic))),
      sources_(source_bytes_to_prefault(station)),
      crew_(doorbell_, station.plan.options.even_harness) {
  for (const std::size_t index : station.node_plan().outbound) {
    const Pair& pair = station.plan.pairs[index];
    const Life& life = station.life();
    Route& route = routes_.emplace_back();
    route.index = index;
    route.next_outcome = route.next_fill = pair.blocks_due_before(life.from);
    route.end_block = pair.blocks_due_before(life.until);
    std::ignore = outbox_of(route);
  }
}

void OutboxSender::run() {
  prctl(PR_SET_TIMERSLACK, 1UL);  // As for a Sender.
  std::vector<Time> idle_until(routes_.size());
  for (;;) {
    const std::uint32_t rings = doorbell_.rings();
    const Time now = station_.now();
    if (now >= station_.plan.deadline) return;
    Time alarm = station_.plan.deadline;
    bool finished = true;
    for (std::size_t at = 0; at < routes_.size(); ++at) {
      Route& route = routes_[at];
      if (idle_until[at] <= now) {
        collect(route);
        do {
          fill_ahead(route, now);
        } while (send_next(route));
        const Time due = station_.plan.pairs[route.index].due(route.next_fill);
        idle_until[at] = route.outgoing.empty() ? due : now;
        if (due > now) alarm = std::min(alarm, due);
      } else {
        alarm = std::min(alarm, idle_until[at]);
      }
      finished = finished && route.next_outcome == route.end_block;
    }
    if (finished) return;
    station_.wait(doorbell_, rings, alarm);
  }
}

void OutboxSender::collect(Route& route) {
  for (; !route.deliveries.empty() && route.deliveries.front().done();
       route.deliveries.pop_front()) {
    const OutgoingBlock& entry = route.outgoing.front();
    Sent& sent = station_.ledger.sent[entry.batch.row().row];
    sent.ended = station_.now();
    if (route.deliveries.front().wait()) {
      ++sent.done;
      ++station_.entry().handoffs_done;
      station_.entry().count_delivered(sent.ended, entry.batch.block_bytes());
    } else {
      ++sent.failed;
    }
    if (++route.next_outcome < entry.batch.end()) continue;
    sources_.give_back(entry.buffer);
    route.outgoing.pop_front();
    --route.blocks_sent;
  }
}

void OutboxSender::fill_ahead(Route& route, Time now) {
  const Pair& pair = station_.plan.pairs[route.index];
  const std::uint64_t due_end = std::min(pair.blocks_due_by(now), route.end_block);
  const std::size_t most = route.blocks_sent + std::min(kBatchesAhead, pair.slots);
  while (route.next_fill < due_end && route.outgoing.size() < most) {
    OutgoingBlock& entry = route.outgoing.emplace_back(Batch(
        pair, route.next_fill, due_end, station_.plan.options.check, station_.node.incarnation()));
    const Batch& batch = entry.batch;
    route.next_fill = batch.end();
    entry.buffer = sources_.take(batch.bytes());
    crew_.run(entry.filling, batch.bytes(), batch.parts(), [&](std::size_t part) {
      for (std::uint64_t block = batch.first(); block < batch.end(); ++block) {
        batch.fill(block, part, entry.memory_of(block).data());
      }
    });
  }
}

// An outbox would take the whole train. It is given a ring's worth, so that sources are reused.
bool OutboxSender::send_next(Route& route) {
  if (route.blocks_sent == route.outgoing.size()) return false;
  const OutgoingBlock& entry = route.outgoing[route.blocks_sent];
  const bool has_room = route.deliveries.size() < station_.plan.pairs[route.index].slots;
  if (!has_room || !entry.filling.finished()) return false;
  Outbox& outbox = outbox_of(route);
  for (std::uint64_t block = entry.batch.first(); block < entry.batch.end(); ++block) {
    ++station_.ledger.sent[entry.batch.row().row].issued;
    const Time start = station_.now();
    route.deliveries.push_back(
        or_throw(outbox.send(entry.memory_of(block), route.index << kBlockNumberBits | block)));
    station_.entry().call_ns.add((station_.now() - start).count());
  }
  ++route.blocks_sent;
  return true;
}

// The address names no process. Without a new outbox, the next train would still be for the old
// one.
Outbox& OutboxSender::outbox_of(Route& route) {
  const NodeId peer = station_.plan.pairs[route.index].dst;
  const auto* const grants = reinterpret_cast<const Grant*>(greetings_memory_.data());
  const std::size_t restarts = std::ranges::count_if(
      station_.plan.nodes[peer].processes,
      [&](ProcessId process) { return read_counter(grants[process].greeting) != 0; });
  if (!route.outbox || (route.deliveries.empty() && restarts > route.restarts_heeded)) {
    route.outbox = or_throw(Outbox::open(station_.node, {station_.placement.addresses[peer].lanes},
                                         {.doorbell = &doorbell_}));
    route.restarts_heeded = restarts;
  }
  return *route.outbox;
}

}  // namespace stile::bench::replay
