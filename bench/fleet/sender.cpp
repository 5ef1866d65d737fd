#include "bench/fleet/sender.hpp"

#include <algorithm>
#include <array>

#include "bench/or_throw.hpp"

namespace stile::bench::fleet {
namespace {

constexpr std::size_t kSourcesToPrefault = 4;

std::uint64_t operations_in(const replay::Train& train) {
  return train.blocks * (train.block_bytes / train.piece_bytes + 2);
}

// A successor gets an endpoint of its own, so that work for the dead fails none of its.
std::uint64_t key_of(const Departure& departure) {
  return std::uint64_t{departure.train.dst} * 2 + (departure.is_for_first_life ? 1 : 0);
}

}  // namespace

Sender::Sender(const Rank& rank, Node& node)
    : rank_(rank),
      node_(node),
      habit_(rank.job.habit_of(rank.node)),
      trains_(rank.entry().departures),
      completions_(&rank.entry().doorbell) {
  if (rank.job.notes_waits) waits_.emplace(rank, node);
  while (next_ < trains_.size() && (trains_[next_].is_over || trains_[next_].is_lost)) ++next_;
  for (const Departure& each : trains_.first(std::min(kSourcesToPrefault, trains_.size()))) {
    spare_sources_.emplace_back(each.train.blocks * each.train.block_bytes);
  }
}

// Adding nothing to a counter of its own disturbs no check.
void Sender::warm_up() {
  if (habit_.endpoints != Habit::Endpoints::warm) return;
  for (Departure& each : trains_) {
    each.is_for_first_life = rank_.job.restarts(each.train.dst);
    if (peers_.contains(key_of(each))) continue;
    const RemoteAddress counter = rank_.ledger.directory[each.train.dst].at(each.offset);
    or_throw(peer_for(each).endpoint.add(counter, 0, Tag{0}));
    const auto done = completions_.wait(std::chrono::seconds(10));
    if (!done || !done->ok()) throw std::runtime_error("an endpoint could not be warmed up");
  }
}

Time Sender::step() {
  // Receivers are about to take stock, so no later success could be held against their counters.
  const auto is_over = [&] { return rank_.ledger.now() >= rank_.ledger.until; };
  if (is_over()) return replay::kNever;
  std::array<Completion, 64> completions;
  while (const std::size_t count = completions_.poll(completions)) {
    if (is_over()) return replay::kNever;
    for (const Completion& each : std::span(completions).first(count)) handle(each);
  }
  const Time alarm = issue_next();
  return waits_ ? std::min(alarm, waits_->step()) : alarm;
}

Time Sender::issue_next() {
  if (next_ == trains_.size()) return replay::kNever;
  const replay::Train& train = trains_[next_].train;
  if (train.due > rank_.ledger.now()) return train.due;
  if (under_way_.size() >= habit_.most_trains) return replay::kNever;
  // So no queue is ever full, and a train is never left half issued.
  if (!under_way_.empty() &&
      operations_under_way_ + operations_in(train) > rank_.job.settings.queue_depth) {
    return replay::kNever;
  }
  issue(next_++);
  return next_ == trains_.size() ? replay::kNever : trains_[next_].train.due;
}

Sender::Peer& Sender::peer_for(const Departure& departure) {
  const auto known = peers_.find(key_of(departure));
  if (known == peers_.end()) {
    Peer peer{node_.connect(rank_.placement.addresses[departure.train.dst], completions_)};
    return peers_.emplace(key_of(departure), std::move(peer)).first->second;
  }
  Peer& peer = known->second;
  if (peer.endpoint.error()) {
    or_throw(peer.endpoint.reset());
    ++peer.resets;
  }
  return peer;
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
  Buffer source = take_source(train.blocks * train.block_bytes);
  const auto data_of = [&, bytes = source.bytes()](std::uint64_t block) {
    return bytes.subspan(block * train.block_bytes, train.block_bytes);
  };
  for (std::uint64_t block = 0; block < train.blocks; ++block) {
    pattern.fill(data_of(block), Rank::seed_of(region, departure.row, block));
  }

  departure.issued = rank_.ledger.now();
  if (waits_) waits_->note_issue(departure);
  UnderWay under_way{std::move(source), 0};
  if (habit_.endpoints == Habit::Endpoints::fresh)
    under_way.own = node_.connect(rank_.placement.addresses[train.dst], completions_);
  Endpoint& endpoint = under_way.own ? *under_way.own : peer_for(departure).endpoint;
  if (!under_way.own) under_way.resets = peers_.at(key_of(departure)).resets;
  operations_under_way_ += operations_in(train);
  const RemoteAddress counter = region.at(departure.offset);
  for (std::uint64_t block = 0; block < train.blocks; ++block) {
    issuer_.issue(endpoint, {data_of(block), train.piece_bytes, counter + slot_offset(train, block),
                             counter, Tag{index}});
  }
  under_way_[index] = std::move(under_way);
}

void Sender::handle(const Completion& completion) {
  Departure& departure = trains_[completion.tag];
  UnderWay& under_way = under_way_.at(completion.tag);
  if (completion.ok()) {
    // A fence orders each add after the last, and an error sticks.
    if (completion.value != departure.done || departure.failed > 0) ++rank_.entry().wrong.fetches;
    ++departure.done;
  } else if (departure.failed++ == 0) {
    departure.error = completion.code;
    departure.waiting_since = departure.issued;
    if (!under_way.own) {
      Peer& peer = peers_.at(key_of(departure));
      if (std::exchange(peer.resets_at_failure, under_way.resets) != under_way.resets) {
        peer.waiting_since = departure.issued;
      }
      departure.waiting_since = peer.waiting_since;
    }
  }
  if (departure.done + departure.failed < departure.train.blocks) return;
  departure.ended = rank_.ledger.now();
  if (waits_) waits_->note_end(departure);
  departure.is_over = true;
  operations_under_way_ -= operations_in(departure.train);
  spare_sources_.push_back(std::move(under_way.source));
  under_way_.erase(completion.tag);
}

}  // namespace stile::bench::fleet
