#include "bench/pool/sender.hpp"

#include <algorithm>
#include <stdexcept>

namespace stile::bench::pool {

Sender::Sender(const Job& job, NodeId node, Ledger& ledger)
    : job_(job), node_(node), ledger_(ledger), entry_(ledger.nodes[node]) {
  for (std::size_t row = 0; row < job.workload.trains.size(); ++row) {
    const replay::Train& train = job.workload.trains[row];
    if (train.src != node) continue;
    trains_.push_back(&train);
    pairs_[train.dst].rows.append(row, train.blocks);
    unissued_ += train.blocks;
  }
  if (trains_.empty()) return;
  memory_ = Buffer(job.sources * job.block_bytes);
  entry_.buffer_bytes += memory_.size();
  for (std::size_t at = 0; at < memory_.size(); at += job.block_bytes) {
    free_sources_.push_back(memory_.bytes().subspan(at, job.block_bytes));
  }
}

Time Sender::step(Carrier& carrier, Time now) {
  if (job_.sheds && now >= job_.duration) {
    trains_.clear();
    grants_.clear();
    unissued_ = 0;
  }
  for (; !trains_.empty() && trains_.front()->due <= now; trains_.pop_front()) {
    carrier.ask(trains_.front()->dst, trains_.front()->blocks);
  }
  for (; !grants_.empty() && !free_sources_.empty(); grants_.pop_front()) {
    hand_off(carrier, grants_.front());
  }
  if (unissued_ == 0 && under_way_.empty()) entry_.has_sent_all = true;
  return trains_.empty() ? replay::kNever : trains_.front()->due;
}

void Sender::hand_off(Carrier& carrier, Grant grant) {
  const Handoff handoff{grant.dst, pairs_.at(grant.dst).issued++, free_sources_.front()};
  free_sources_.pop_front();
  under_way_.push_back(handoff);
  --unissued_;
  Pattern{job_.check, job_.piece_bytes()}.fill(handoff.source,
                                               job_.seed_of(node_, grant.dst, handoff.number));
  const auto before = std::chrono::steady_clock::now();
  carrier.hand_off(grant.dst, handoff.source, grant.slot);
  entry_.call_ns.add((std::chrono::steady_clock::now() - before).count());
}

void Sender::handle_outcome(const Event& event, Time now) {
  const auto handoff = std::ranges::find(under_way_, event.peer, &Handoff::dst);
  if (handoff == under_way_.end()) throw std::runtime_error("a completion for nothing");
  RowEntry& row = ledger_.rows[pairs_.at(event.peer).rows.find(handoff->number).row];
  row.confirmed = now;
  if (event.kind == Event::Kind::confirmed) {
    if (event.value != handoff->number) ++entry_.wrong.fetches;
    ++row.done;
    ++entry_.done;
  } else {
    ++row.failed;
  }
  free_sources_.push_back(handoff->source);
  under_way_.erase(handoff);
}

}  // namespace stile::bench::pool
