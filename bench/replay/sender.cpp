#include "bench/replay/sender.hpp"

#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <vector>

#include "bench/or_throw.hpp"

namespace stile::bench::replay {

Sender::Sender(const Station& station)
    : completions_(&doorbell_),
      outbox_memory_(grant_offset(station.plan.lives.size())),
      outbox_(or_throw(
          station.node.register_region(outbox_memory_.bytes(), Rights::atomic, &doorbell_))),
      sources_(source_bytes_to_prefault(station), station.plan.options.on_device),
      crew_(doorbell_, station.plan.options.even_harness),
      side_{.station = station,
            .doorbell = doorbell_,
            .completions = completions_,
            .grants = {reinterpret_cast<const Grant*>(outbox_memory_.data()),
                       station.plan.lives.size()},
            .outbox = outbox_.handle().key,
            .sources = sources_,
            .crew = crew_,
            .block_until_all_flushed = [this] { block_until_all_flushed(); }} {
  for (const std::size_t pair : station.node_plan().outbound) {
    pairs_.emplace_back(side_, station.plan.pairs[pair], pairs_.size());
  }
}

void Sender::use_first_rings(std::span<const Card> cards) {
  const std::vector<std::size_t>& outbound = side_.station.node_plan().outbound;
  for (std::size_t i = 0; i < pairs_.size(); ++i) {
    pairs_[i].use_first_ring(cards[side_.station.plan.pairs[outbound[i]].dst]);
  }
}

void Sender::run() {
  // By default a timer may fire 50 us late, which would count against every train.
  prctl(PR_SET_TIMERSLACK, 1UL);

  const Station& station = side_.station;
  std::vector<Attention> attention(pairs_.size());
  for (;;) {
    const std::uint32_t rings = doorbell_.rings();
    if (station.now() >= station.plan.deadline) return;
    take_completions();

    const Time now = station.now();
    Time alarm = station.plan.deadline;
    bool finished = true;
    for (std::size_t i = 0; i < pairs_.size(); ++i) {
      if (attention[i].watch_from <= now) attention[i] = pairs_[i].step(now);
      alarm = std::min(alarm, attention[i].alarm);
      finished = finished && pairs_[i].finished();
    }
    if (finished) return;
    station.wait(doorbell_, rings, alarm);
  }
}

// Every flush completes: if a peer is gone, with an error.
void Sender::block_until_all_flushed() {
  auto owed =
      std::ranges::count_if(pairs_, [](PairSender& pair) { return pair.flush().has_value(); });
  while (owed > 0) {
    const Completion completion = *completions_.wait(Time::max());
    if (completion.tag == PairSender::kFlushTag.value) {
      --owed;
    } else {
      kept_.push_back(completion);
    }
  }
}

void Sender::take_completions() {
  for (const Completion& completion : kept_) {
    pairs_[PairSender::pair_of(completion)].handle(completion, side_.station.now());
  }
  kept_.clear();
  std::array<Completion, 64> completions;
  while (const std::size_t count = completions_.poll(completions)) {
    const Time now = side_.station.now();
    for (const Completion& completion : std::span(completions).first(count)) {
      pairs_[PairSender::pair_of(completion)].handle(completion, now);
    }
  }
}

}  // namespace stile::bench::replay
