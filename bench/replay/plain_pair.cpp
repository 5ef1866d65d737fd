#include "bench/replay/plain_pair.hpp"

#include <algorithm>
#include <numeric>
#include <thread>

#include "bench/replay/ring.hpp"

namespace stile::bench::replay {
namespace {

// Both ends cut a pair's blocks alike.
Batch batch_from(const Role& role, const Pair& pair, const Stripes& stripes, std::uint64_t first) {
  return {pair, first, pair.blocks(), role.plan.options.check, stripes.seed};
}

// Each link carries a part of every block, in proportion to its rate.
std::span<std::byte> stripe_of(std::span<std::byte> block, const std::vector<double>& rates,
                               std::size_t stripe) {
  const auto start_of = [&](std::size_t index) {
    const double share =
        std::accumulate(rates.begin(), rates.begin() + std::ptrdiff_t(index), 0.0) /
        std::accumulate(rates.begin(), rates.end(), 0.0);
    return static_cast<std::size_t>(share * static_cast<double>(block.size()));
  };
  return block.subspan(start_of(stripe), start_of(stripe + 1) - start_of(stripe));
}

}  // namespace

PlainSender::PlainSender(const Role& role, const Pair& pair, Stripes stripes,
                         SharedSources& sources)
    : role_(role),
      pair_(pair),
      stripes_(std::move(stripes)),
      sources_(sources),
      sent_end_(stripes_.sockets.size()) {}

void PlainSender::fill() {
  const std::uint64_t most_ahead = pair_.slots + std::min(kBatchesAhead, pair_.slots);
  for (std::uint64_t first = 0; first < pair_.blocks();) {
    OutgoingBlock entry{batch_from(role_, pair_, stripes_, first), {}};
    const Batch& batch = entry.batch;
    std::this_thread::sleep_until(role_.ledger.signals->start + batch.row().train.due);
    {
      std::unique_lock lock(mutex_);
      received_.wait(lock, [&] { return first - received_end_ < most_ahead; });
      const std::scoped_lock pool_lock(sources_.mutex);
      entry.buffer = sources_.pool.take(batch.bytes());
    }
    for (std::byte* block = entry.buffer.data(); first < batch.end(); ++first) {
      for (std::size_t part = 0; part < batch.parts(); ++part) batch.fill(first, part, block);
      block += batch.block_bytes();
    }
    const std::scoped_lock lock(mutex_);
    outgoing_.push_back(entry);
    filled_end_ = first;
    filled_.notify_all();
  }
}

void PlainSender::send(std::size_t stripe) {
  const std::vector<double> rates = role_.placement.fabric_link_rates();
  for (std::uint64_t block = 0; block < pair_.blocks();) {
    const auto [batch, buffer] = await_block(block);
    for (const std::size_t bytes = batch.block_bytes(); block < batch.end(); ++block) {
      const auto whole = buffer.subspan((block - batch.first()) * bytes, bytes);
      stripes_.sockets[stripe].send(stripe_of(whole, rates, stripe));
    }
    const std::scoped_lock lock(mutex_);
    sent_end_[stripe] = block;
    sent_.notify_one();
  }
}

PlainSender::OutgoingBlock PlainSender::await_block(std::uint64_t block) {
  std::unique_lock lock(mutex_);
  filled_.wait(lock, [&] { return block < filled_end_; });
  return *std::ranges::find_if(outgoing_,
                               [&](const OutgoingBlock& p) { return block < p.batch.end(); });
}

void PlainSender::await_receipts() {
  while (received_end_ < pair_.blocks()) {
    std::ignore = stripes_.sockets.front().receive_value<char>();
    const Time now = role_.now();
    std::unique_lock lock(mutex_);
    // A receipt does not wait for a stripe that is empty, as those of a tiny block may be.
    sent_.wait(lock, [&] { return std::ranges::min(sent_end_) > received_end_; });
    const std::scoped_lock pool_lock(sources_.mutex);
    const auto [batch, buffer] = outgoing_.front();
    outgoing_.pop_front();
    sources_.pool.give_back(buffer);
    received_end_ = batch.end();
    received_.notify_one();

    Sent& sent = role_.ledger.sent[batch.row().row];
    sent.issued = sent.done = batch.end() - batch.row().first_block;
    sent.ended = now;
    role_.entry().count_delivered(now, batch.bytes());  // The pool's lock is the whole node's.
  }
}

PlainReceiver::PlainReceiver(const Role& role, const Pair& pair, Stripes stripes, std::byte* ring)
    : role_(role),
      pair_(pair),
      stripes_(std::move(stripes)),
      ring_(ring),
      arrived_end_(stripes_.sockets.size()) {
  Ring::lay_guards(pair, ring);
}

void PlainReceiver::receive(std::size_t stripe) {
  const std::vector<double> rates = role_.placement.fabric_link_rates();
  const Socket& socket = stripes_.sockets[stripe];
  for (std::uint64_t block = 0; block < pair_.blocks();) {
    const Batch batch = batch_from(role_, pair_, stripes_, block);
    if (batch.end() > pair_.slots) await_slots(batch);
    for (; block < batch.end(); ++block) {
      socket.receive(stripe_of({slot_of(block), batch.block_bytes()}, rates, stripe));
    }
    const std::scoped_lock lock(mutex_);
    arrived_end_[stripe] = block;
    if (std::ranges::min(arrived_end_) == block) take_in(batch);
  }
}

void PlainReceiver::await_slots(const Batch& batch) {
  const std::uint64_t& passed_end = role_.plan.options.even_harness ? rechecked_end_ : checked_end_;
  std::unique_lock lock(mutex_);
  checked_.wait(lock, [&] { return batch.end() <= passed_end + pair_.slots; });
  recheck_up_to(batch.end() - pair_.slots);
}

// Like a counter, the time and the receipt come before the check.
void PlainReceiver::take_in(const Batch& batch) {
  Received& received = role_.ledger.received[batch.row().row];
  received.announced = batch.end() - batch.row().first_block;
  if (batch.end() == batch.row().end_block()) received.seen = role_.now();
  stripes_.sockets.front().send_value('.');
  if (role_.plan.options.even_harness) return arrived_.notify_one();
  for (; checked_end_ < batch.end(); ++checked_end_) {
    if (!is_intact(checked_end_)) ++wrong_.blocks;
  }
  checked_.notify_all();
}

// It checks a slot again just when a PairReceiver would, so that the caches are as cold.
void PlainReceiver::check() {
  std::unique_lock lock(mutex_);
  while (checked_end_ < pair_.blocks()) {
    const std::uint64_t needed_end = pair_.blocks_due_by(role_.now() + kReturnAhead);
    const std::uint64_t recheck_end =
        std::min(needed_end - std::min(needed_end, pair_.slots), checked_end_);
    const std::uint64_t arrived_end = std::ranges::min(arrived_end_);
    if (rechecked_end_ < recheck_end) {
      check_batch(lock, rechecked_end_, recheck_end, wrong_.late_writes);
      checked_.notify_all();
    } else if (checked_end_ < arrived_end) {
      check_batch(lock, checked_end_, arrived_end, wrong_.blocks);
    } else if (const std::uint64_t next = rechecked_end_ + pair_.slots;
               rechecked_end_ < checked_end_ && next < pair_.blocks()) {
      arrived_.wait_until(lock, role_.ledger.signals->start + pair_.due(next) - kReturnAhead);
    } else {
      arrived_.wait(lock);
    }
  }
}

void PlainReceiver::check_batch(std::unique_lock<std::mutex>& lock, std::uint64_t& from,
                                std::uint64_t end, std::uint64_t& wrong_count) {
  const Batch batch(pair_, from, end, role_.plan.options.check, stripes_.seed);
  lock.unlock();
  for (std::uint64_t block = batch.first(); block < batch.end(); ++block) {
    if (!is_intact(block)) ++wrong_count;
  }
  lock.lock();
  from = batch.end();
}

void PlainReceiver::recheck_up_to(std::uint64_t end) {
  for (; rechecked_end_ < end; ++rechecked_end_) {
    if (!is_intact(rechecked_end_)) ++wrong_.late_writes;
  }
}

Wrong PlainReceiver::audit() {
  recheck_up_to(checked_end_);
  return wrong_;
}

bool PlainReceiver::is_intact(std::uint64_t block) const {
  const Batch batch = batch_from(role_, pair_, stripes_, block);
  bool intact = Ring::guards_hold(pair_, slot_of(block));
  for (std::size_t part = 0; part < batch.parts(); ++part) {
    intact = intact && batch.matches(block, part, slot_of(block));
  }
  return intact;
}

std::byte* PlainReceiver::slot_of(std::uint64_t block) const {
  return ring_ + pair_.slot_offset(block % pair_.slots);
}

}  // namespace stile::bench::replay
