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

}  // namespace

Sender::Sender(const Rank& rank, Node& node)
    : rank_(rank),
      node_(node),
      habit_(rank.job.habit_of(rank.node)),
      trains_(rank.entry().departures),
      completions_(&rank.entry().doorbell) {
  for (const Departure& each : trains_.first(std::min(kSourcesToPrefault, trains_.size()))) {
    spare_sources_.emplace_back(each.train.blocks * each.train.block_bytes);
  }
}

// Adding nothing to a counter of its own disturbs no check.
void Sender::warm_up() {
  if (habit_.endpoints != Habit::Endpoints::warm) return;
  for (const Departure& each : trains_) {
    if (peers_.contains(each.train.dst)) continue;
    const RemoteAddress counter = rank_.ledger.directory[each.train.dst].at(each.offset);
    or_throw(peer_for(each.train.dst).endpoint.add(counter, 0, Tag{0}));
    const auto done = completions_.wait(std::chrono::seconds(10));
    if (!done || !done->ok()) throw std::runtime_error("an endpoint could not be warmed up");
  }
}

Time Sender::step() {
  // Receivers are about to take stock, so no later success could be held against their counters.
  const auto is_over = [&] {
    return rank_.ledger.now() >= rank_.job.until.value_or(replay::kNever);
  };
  if (is_over()) return replay::kNever;
  std::array<Completion, 64> completions;
  while (const std::size_t count = completions_.poll(completions)) {
    if (is_over()) return replay::kNever;
    for (const Completion& each : std::span(completions).first(count)) handle(each);
  }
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

Sender::Peer& Sender::peer_for(NodeId dst) {
  const auto known = peers_.find(dst);
  if (known == peers_.end()) {
    Peer peer{node_.connect(rank_.placement.addresses[dst], completions_)};
    return peers_.emplace(dst, std::move(peer)).first->second;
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
  Buffer source = take_source(train.blocks * train.block_bytes);
  const auto data_of = [&, bytes = source.bytes()](std::uint64_t block) {
    return bytes.subspan(block * train.block_bytes, train.block_bytes);
  };
  for (std::uint64_t block = 0; block < train.blocks; ++block) {
    pattern.fill(data_of(block), rank_.seed_of(train.dst, departure.row, block));
  }

  departure.issued = rank_.ledger.now();
  UnderWay under_way{std::move(source), 0};
  if (habit_.endpoints == Habit::Endpoints::fresh)
    under_way.own = node_.connect(rank_.placement.addresses[train.dst], completions_);
  Endpoint& endpoint = under_way.own ? *under_way.own : peer_for(train.dst).endpoint;
  if (!under_way.own) under_way.resets = peers_.at(train.dst).resets;
  operations_under_way_ += operations_in(train);
  for (std::uint64_t block = 0; block < train.blocks; ++block) {
    const Status status = hand_off(endpoint, index, block, data_of(block));
    if (status) continue;
    if (!endpoint.error()) or_throw(status);
    or_throw(endpoint.flush(Tag{index}));  // Its completion stands for the add's.
  }
  under_way_[index] = std::move(under_way);
}

Status Sender::hand_off(Endpoint& endpoint, std::size_t index, std::uint64_t block,
                        std::span<const std::byte> data) {
  const replay::Train& train = trains_[index].train;
  const RemoteAddress counter = rank_.ledger.directory[train.dst].at(trains_[index].offset);
  puts_.clear();
  for (std::size_t at = 0; at < data.size(); at += train.piece_bytes) {
    puts_.push_back({data.subspan(at, std::min(train.piece_bytes, data.size() - at)),
                     counter + slot_offset(train, block) + at});
  }
  if (Status status = endpoint.put(puts_); !status) return status;
  endpoint.fence();
  return endpoint.fetch_add(counter, 1, Tag{index});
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
      Peer& peer = peers_.at(departure.train.dst);
      if (std::exchange(peer.resets_at_failure, under_way.resets) != under_way.resets) {
        peer.waiting_since = departure.issued;
      }
      departure.waiting_since = peer.waiting_since;
    }
  }
  if (departure.done + departure.failed < departure.train.blocks) return;
  departure.ended = rank_.ledger.now();
  departure.is_over = true;
  operations_under_way_ -= operations_in(departure.train);
  spare_sources_.push_back(std::move(under_way.source));
  under_way_.erase(completion.tag);
}

}  // namespace stile::bench::fleet
