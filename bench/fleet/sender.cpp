#include "bench/fleet/sender.hpp"

#include <algorithm>
#include <array>

namespace stile::bench::fleet {
namespace {

constexpr std::size_t kSourcesToPrefault = 4;

std::uint64_t operations_in(const replay::Train& train) {
  return train.blocks * (train.block_bytes / train.piece_bytes + 2);
}

}  // namespace

Sender::Sender(const Rank& rank, Carrier& carrier)
    : rank_(rank),
      carrier_(carrier),
      most_trains_(rank.job.habit_of(rank.node).most_trains),
      trains_(rank.entry().departures) {
  while (next_ < trains_.size() && (trains_[next_].is_over || trains_[next_].is_lost)) ++next_;
  for (const Departure& each : trains_.first(std::min(kSourcesToPrefault, trains_.size()))) {
    spare_sources_.emplace_back(each.train.blocks * each.train.block_bytes);
  }
}

Time Sender::step() {
  // Receivers are about to take stock, so no later success could be held against their counters.
  const auto is_over = [&] { return rank_.ledger.now() >= rank_.ledger.until; };
  if (is_over()) return replay::kNever;
  std::array<Completion, 64> completions;
  while (const std::size_t count = carrier_.poll(completions)) {
    if (is_over()) return replay::kNever;
    for (const Completion& each : std::span(completions).first(count)) handle(each);
  }
  return issue_next();
}

Time Sender::issue_next() {
  if (next_ == trains_.size()) return replay::kNever;
  const replay::Train& train = trains_[next_].train;
  if (train.due > rank_.ledger.now()) return train.due;
  if (sources_.size() >= most_trains_) return replay::kNever;
  // So no queue is ever full, and a train is never left half issued.
  if (!sources_.empty() &&
      operations_under_way_ + operations_in(train) > rank_.job.settings.queue_depth) {
    return replay::kNever;
  }
  issue(next_++);
  return next_ == trains_.size() ? replay::kNever : trains_[next_].train.due;
}

Buffer Sender::take_source(std::size_t bytes) {
  if (spare_sources_.empty()) return Buffer(bytes);
  Buffer spare = std::move(spare_sources_.back());
  spare_sources_.pop_back();
  return spare.size() >= bytes ? std::move(spare) : Buffer(bytes);
}

void Sender::issue(std::size_t index) {
  Departure& departure = trains_[index];
  const replay::Train& train = departure.train;
  const Pattern pattern{rank_.job.options.check, train.piece_bytes};
  const Successor& successor = rank_.ledger.successors[train.dst];
  const bool is_for_successor = successor.is_known;
  const RegionHandle& region =
      is_for_successor ? successor.handle : rank_.ledger.directory[train.dst];
  departure.is_for_first_life = rank_.job.restarts(train.dst) && !is_for_successor;
  const std::size_t bytes = train.blocks * train.block_bytes;
  const std::span<std::byte> blocks = (sources_[index] = take_source(bytes)).bytes().first(bytes);
  for (std::uint64_t block = 0; block < train.blocks; ++block) {
    pattern.fill(blocks.subspan(block * train.block_bytes, train.block_bytes),
                 Rank::seed_of(region, departure.row, block));
  }

  departure.issued = departure.connected = rank_.ledger.now();
  operations_under_way_ += operations_in(train);
  carrier_.issue(index, region, blocks);
}

void Sender::handle(const Completion& completion) {
  Departure& departure = trains_[completion.tag];
  if (completion.ok()) {
    // A fence orders each add after the last, and an error sticks.
    if (completion.value != departure.done || departure.failed > 0) ++rank_.entry().wrong.fetches;
    ++departure.done;
  } else if (departure.failed++ == 0) {
    departure.error = completion.code;
    departure.waiting_since = carrier_.note_failure(completion.tag);
  }
  if (departure.done + departure.failed < departure.train.blocks) return;
  departure.ended = rank_.ledger.now();
  carrier_.note_end(completion.tag);
  departure.is_over = true;
  operations_under_way_ -= operations_in(departure.train);
  spare_sources_.push_back(std::move(sources_.at(completion.tag)));
  sources_.erase(completion.tag);
}

}  // namespace stile::bench::fleet
