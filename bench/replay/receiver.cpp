#include "bench/replay/receiver.hpp"

#include <algorithm>
#include <vector>

#include "bench/or_throw.hpp"
#include "bench/replay/mirrors.hpp"

namespace stile::bench::replay {

Receiver::Receiver(const Station& station)
    : inbox_memory_(first_rings_offset(station.plan) +
                    (station.life().restarted ? 0 : station.node_plan().first_rings_bytes)),
      inbox_(or_throw(station.node.register_region(inbox_memory_.bytes(),
                                                   Rights::write | Rights::atomic, &doorbell_))),
      crew_(doorbell_, station.plan.options.even_harness),
      side_{station, doorbell_, inbox_memory_.bytes(), crew_} {
  if (station.plan.options.on_device)
    mirror_ =
        or_throw(station.node.register_region(add_mirror(inbox_memory_.bytes()), Rights::write));
  shared_counter() = shared_counter_base(station.process);
  for (const std::size_t pair : station.node_plan().inbound) {
    pairs_.emplace_back(side_, station.plan.pairs[pair]);
  }
}

void Receiver::use_first_rings(std::span<const Card> cards) {
  const std::vector<std::size_t>& inbound = side_.station.node_plan().inbound;
  for (std::size_t i = 0; i < pairs_.size(); ++i) {
    pairs_[i].use_first_ring(cards[side_.station.plan.pairs[inbound[i]].src]);
  }
}

void Receiver::run() {
  watch();
  audit();
  side_.station.entry().shared_counter = read_counter(shared_counter());
}

void Receiver::stop() {
  stopping_ = true;
  doorbell_.ring();
}

void Receiver::watch() {
  const Station& station = side_.station;
  std::vector<Attention> attention(pairs_.size());
  for (;;) {
    const std::uint32_t rings = doorbell_.rings();
    if (stopping_) return;

    const Time now = station.now();
    for (std::size_t i = 0; i < pairs_.size(); ++i) {
      if (attention[i].watch_from <= now) pairs_[i].notice();
    }
    Time alarm = kNever;
    for (std::size_t i = 0; i < pairs_.size(); ++i) {
      if (attention[i].watch_from <= now) attention[i] = pairs_[i].step(now);
      alarm = std::min(alarm, attention[i].alarm);
    }
    if (std::ranges::all_of(pairs_, &PairReceiver::saw_every_block)) {
      station.entry().saw_every_block = true;
    }
    station.wait(doorbell_, rings, alarm);
  }
}

void Receiver::audit() {
  for (PairReceiver& pair : pairs_) {
    pair.notice();
    for (;;) {
      const std::uint32_t rings = doorbell_.rings();
      const std::optional<Time> alarm = pair.audit(side_.station.now());
      if (!alarm) break;
      side_.station.wait(doorbell_, rings, *alarm);
    }
  }
}

std::uint64_t& Receiver::shared_counter() const {
  return *reinterpret_cast<std::uint64_t*>(inbox_memory_.data() + kSharedCounterOffset);
}

}  // namespace stile::bench::replay
