#include "bench/pool/receiver.hpp"

#include <algorithm>

namespace stile::bench::pool {

Receiver::Receiver(const Job& job, NodeId node, Ledger& ledger)
    : job_(job), node_(node), ledger_(ledger), entry_(ledger.nodes[node]), seeds_(job.slots) {
  for (std::size_t row = 0; row < job.workload.trains.size(); ++row) {
    const replay::Train& train = job.workload.trains[row];
    if (train.dst == node) pairs_[train.src].rows.append(row, train.blocks);
  }
  if (pairs_.empty()) return;
  memory_ = Buffer(job.slots * job.block_bytes);
  entry_.buffer_bytes += memory_.size();
  for (std::uint32_t slot = 0; slot < job.slots; ++slot) free_slots_.push_back(slot);
}

std::span<const std::byte> Receiver::block_in(std::uint32_t slot) const {
  return memory_.bytes().subspan(slot * job_.block_bytes, job_.block_bytes);
}

void Receiver::handle_request(NodeId src, std::uint64_t slots) {
  Pair& pair = pairs_.at(src);
  pair.wanted += slots;
  line_up(src, pair);
}

// Not until half its window is used, so that one message carries several grants.
void Receiver::line_up(NodeId src, Pair& pair) {
  if (pair.in_line || pair.wanted == 0 || pair.held.size() > job_.window / 2) return;
  pair.in_line = true;
  line_.push_back(src);
}

void Receiver::handle_counter(NodeId src, std::uint64_t landed, Time now) {
  Pair& pair = pairs_.at(src);
  if (landed < pair.checked || landed > pair.checked + pair.held.size()) {
    ++entry_.wrong.counters;
    return;
  }
  for (; pair.checked < landed; ++pair.checked) {
    const std::uint32_t slot = pair.held.front();
    const std::uint64_t seed = job_.seed_of(src, node_, pair.checked);
    if (Pattern{job_.check, job_.piece_bytes()}.matches(block_in(slot), seed)) {
      seeds_[slot] = seed;
    } else {
      ++entry_.wrong.blocks;
    }
    pair.held.erase(pair.held.begin());
    free_slots_.push_back(slot);

    const PairRows::Place place = pair.rows.find(pair.checked);
    RowEntry& row = ledger_.rows[place.row];
    if (place.is_last) row.seen = now;
    if (now >= job_.warm_up() && now < job_.duration) ++row.checked_under_load;
    ++row.checked;
    ++entry_.checked;
  }
  line_up(src, pair);
}

void Receiver::grant(Carrier& carrier) {
  while (!line_.empty()) {
    const NodeId src = line_.front();
    Pair& pair = pairs_.at(src);
    const std::size_t room = std::min<std::size_t>(pair.wanted, job_.window - pair.held.size());
    if (free_slots_.size() < std::min(room, job_.window / 2)) return;
    const std::size_t count = std::min(room, free_slots_.size());
    for (std::size_t made = 0; made < count; ++made) {
      look_for_late_writes(free_slots_.front());
      pair.held.push_back(free_slots_.front());
      free_slots_.pop_front();
    }
    carrier.grant(src, std::span(pair.held).last(count));
    pair.wanted -= count;
    pair.in_line = false;
    line_.pop_front();
    line_up(src, pair);
  }
}

void Receiver::audit() {
  for (const std::uint32_t slot : free_slots_) look_for_late_writes(slot);
}

// A put that resumes goes on to the end of its piece, so the stamps show it.
void Receiver::look_for_late_writes(std::uint32_t slot) {
  const std::optional<std::uint64_t> seed = std::exchange(seeds_[slot], std::nullopt);
  if (seed && !Pattern{Check::stamps, job_.piece_bytes()}.matches(block_in(slot), *seed)) {
    ++entry_.wrong.late_writes;
  }
}

}  // namespace stile::bench::pool
