#include "bench/replay/pair_sender.hpp"

#include <algorithm>
#include <array>
#include <thread>
#include <utility>

#include "bench/or_throw.hpp"
#include "bench/replay/mirrors.hpp"

namespace stile::bench::replay {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kPurposeBits = 2;
constexpr unsigned kCallsPerStep = 96;
// Well within an endpoint's queue, however small or large the pieces are.
constexpr std::size_t kPutsPerCall = 64;
constexpr std::size_t kBytesPerCall = 64 << 20;

constexpr Time kFullQueuePause = 200us;
constexpr Time kNudgeInterval = 50ms;
constexpr Time kLookupTimeout = 1500ms;  // So that one lookup that times out is the last.

}  // namespace

PairSender::PairSender(const SendingSide& side, const Pair& pair, std::size_t index)
    : side_(side),
      pair_(pair),
      index_(index),
      next_outcome_(pair.blocks_due_before(side.station.life().from)),
      next_issue_(next_outcome_),
      next_fill_(next_outcome_),
      end_block_(pair.blocks_due_before(side.station.life().until)),
      endpoint_(side.station.node.connect(side.station.placement.addresses[pair.dst],
                                          side.completions)) {}

void PairSender::use_first_ring(const Card& receiver) {
  receiver_ = receiver;
  ring_ = {receiver.inbox, first_rings_offset(side_.station.plan) + pair_.first_ring_offset};
  mirror_ = receiver.mirror;
  state_ = State::sending;
}

Attention PairSender::step(Time now) {
  if (finished()) return {kNever, kNever};
  const State before = state_;
  const Time alarm = step_once(now);
  if (state_ != before) return {.alarm = now};
  const Time next_due = pair_.due(next_outcome_);
  return {std::min(next_due, alarm), alarm};
}

// Each of these says when it wants to be called again, if nothing happens sooner.
Time PairSender::step_once(Time now) {
  switch (state_) {
    case State::ringless:
      return look_up(now);
    case State::looking_up:
      return request_ring(now);
    case State::requesting:
      return await_ring(now);
    case State::sending:
      return send(now);
    case State::draining:
      return drain(now);
  }
  return kNever;
}

// ---- Handing off ----

Time PairSender::send(Time now) {
  const bool quiet = completions_owed_ == 0 && progress_.put_bytes == 0;
  if (quiet && receiver_was_replaced()) {
    state_ = State::ringless;
    return kNever;
  }
  fill_ahead(now);
  // Blocks that are due already wait for room, which comes with a ring of the doorbell.
  const Time next_due = pair_.due(next_fill_);
  const Time alarm = next_fill_ < end_block_ && next_due > now ? next_due : kNever;

  const std::uint64_t has_slot_below = ring_first_block_ + pair_.slots + slots_returned().value();
  for (unsigned calls = 0; calls < kCallsPerStep; ++calls) {
    if (blocks_issued_ == outgoing_.size()) return calls > 0 ? now : alarm;
    if (next_issue_ >= has_slot_below) return calls > 0 ? now : std::min(alarm, nudge(now));
    const OutgoingBlock& entry = outgoing_[blocks_issued_];
    if (!entry.filling.finished()) return calls > 0 ? now : alarm;
    waiting_since_.reset();
    if (!issue_next_call(entry)) return now + kFullQueuePause;
  }
  return now;
}

void PairSender::fill_ahead(Time now) {
  const std::uint64_t due_end = std::min(pair_.blocks_due_by(now), end_block_);
  const std::size_t most_ahead = side_.crew.absent() ? 1 : std::min(kBatchesAhead, pair_.slots);
  while (next_fill_ < due_end && outgoing_.size() - blocks_issued_ < most_ahead) {
    OutgoingBlock& entry =
        outgoing_.emplace_back(Batch(pair_, next_fill_, due_end, side_.station.plan.options.check,
                                     static_cast<std::uint64_t>(side_.outbox)));
    const Batch& batch = entry.batch;
    next_fill_ = batch.end();
    entry.buffer = side_.sources.take(batch.bytes());
    side_.crew.run(entry.filling, batch.bytes(), batch.parts(), [&entry](std::size_t part) {
      for (std::uint64_t block = entry.batch.first(); block < entry.batch.end(); ++block) {
        entry.batch.fill(block, part, entry.memory_of(block));
      }
    });
  }
}

template <typename Call>
auto PairSender::timed(Call call) {
  struct Stopwatch {
    ~Stopwatch() { samples.add((std::chrono::steady_clock::now() - start).count()); }
    Histogram& samples;
    std::chrono::steady_clock::time_point start = std::chrono::steady_clock::now();
  } const stopwatch{side_.station.entry().call_ns};
  return call();
}

// The handoff itself: puts, a fence, and an add. The endpoint may refuse any
// call while its queue is full, so `progress_` keeps the place.
bool PairSender::issue_next_call(const OutgoingBlock& entry) {
  const Options& options = side_.station.plan.options;
  if (progress_.put_bytes < entry.batch.block_bytes()) return put_pieces(entry);

  if (!progress_.fenced) {
    if (options.fence && !options.release) timed([&] { endpoint_.fence(); });
    if (options.blocking_flush) timed(std::ref(side_.block_until_all_flushed));
    progress_.fenced = true;
    ++side_.station.ledger.sent[entry.batch.row().row].issued;
  }
  if (!progress_.counted) {
    if (!fetch_add(*ring_, Purpose::pair_counter)) return false;
    progress_.counted = true;
  }
  if (options.shared_counter &&
      !fetch_add({receiver_.inbox, kSharedCounterOffset}, Purpose::shared_counter)) {
    return false;
  }

  progress_ = {};
  if (++next_issue_ == entry.batch.end()) ++blocks_issued_;
  return true;
}

bool PairSender::put_pieces(const OutgoingBlock& entry) {
  const Train& train = entry.batch.row().train;
  const std::byte* block = entry.memory_of(next_issue_);
  RemoteAddress slot = *ring_ + pair_.slot_offset((next_issue_ - ring_first_block_) % pair_.slots);
  if (const DeviceMirror* const source = mirror_of(block)) {
    block = source->of({block, train.block_bytes}).data();
    slot.key = mirror_;
  }

  std::array<Put, kPutsPerCall> puts;
  std::size_t count = 0;
  std::size_t at = progress_.put_bytes;
  const std::size_t stop = std::min<std::size_t>(train.block_bytes, at + kBytesPerCall);
  while (at < stop && count < puts.size()) {
    const std::size_t bytes = std::min(train.piece_bytes, train.block_bytes - at);
    puts[count++] = {{block + at, bytes}, slot + at};
    at += bytes;
  }
  if (!accepted(timed([&] { return endpoint_.put(std::span(puts).first(count)); }))) return false;
  progress_.put_bytes = at;
  return true;
}

bool PairSender::fetch_add(RemoteAddress counter, Purpose purpose) {
  const Atomic add{
      .at = counter, .operand = 1, .fetch = true, .release = side_.station.plan.options.release};
  if (!accepted(timed([&] { return endpoint_.atomic(add, tag(purpose)); }))) return false;
  ++completions_owed_;
  return true;
}

bool PairSender::accepted(const Status& status) {
  if (status) return true;
  if (status.error().code() == Errc::try_again) return false;
  if (!endpoint_.error()) or_throw(status);  // The call made no sense, and never will.
  begin_draining();
  return false;
}

Time PairSender::nudge(Time now) {
  if (completions_owed_ > 0) return kNever;
  if (!waiting_since_) waiting_since_ = now;
  if (now < *waiting_since_ + kNudgeInterval) return *waiting_since_ + kNudgeInterval;
  waiting_since_ = now;
  if (accepted(endpoint_.add(request_field(offsetof(Request, nudges)), 1, tag(Purpose::other)))) {
    ++completions_owed_;
  }
  return now + kNudgeInterval;
}

// ---- Outcomes ----

// Completions come in the order of issue, so a counter's is for `next_outcome_`.
void PairSender::handle(const Completion& completion, Time now) {
  --completions_owed_;
  if (!completion.ok()) return begin_draining();

  const Station& station = side_.station;
  switch (static_cast<Purpose>(completion.tag & ((1U << kPurposeBits) - 1))) {
    case Purpose::pair_counter:
      // A fence or a release orders each of these adds after the last, so its value is known.
      if (completion.value != next_outcome_ - ring_first_block_) ++station.entry().wrong.fetches;
      if (!station.plan.options.shared_counter) succeed(now);
      break;
    case Purpose::shared_counter: {
      const PairRow& row = outgoing_.front().batch.row();
      if (completion.value >> kSharedCountBits ==
          shared_counter_base(receiver_.process) >> kSharedCountBits) {
        station.ledger.shared_fetches[row.first_handoff + next_outcome_ - row.first_block] =
            completion.value;
      } else {
        ++station.entry().wrong.fetches;
      }
      succeed(now);
      break;
    }
    case Purpose::other:
      break;
  }
}

void PairSender::succeed(Time now) {
  const OutgoingBlock& entry = outgoing_.front();
  Sent& sent = side_.station.ledger.sent[entry.batch.row().row];
  sent.ended = now;
  ++sent.done;
  ++side_.station.entry().handoffs_done;
  side_.station.entry().count_delivered(now, entry.batch.block_bytes());
  if (++next_outcome_ < entry.batch.end()) return;
  side_.sources.give_back(entry.buffer);
  outgoing_.pop_front();
  --blocks_issued_;
}

void PairSender::begin_draining() {
  if (state_ == State::draining) return;
  state_ = State::draining;
  or_throw(endpoint_.flush(tag(Purpose::other)));  // Speaks for puts that no add has followed.
  ++completions_owed_;
}

// A receiver that was merely replaced costs the handoffs that had begun. One
// that cannot be reached costs all that have been waiting for it.
Time PairSender::drain(Time now) {
  const auto filled = [](const OutgoingBlock& entry) { return entry.filling.finished(); };
  if (completions_owed_ > 0 || !std::ranges::all_of(outgoing_, filled)) return kNever;

  const std::optional<Error> error = endpoint_.error();
  const bool unreachable = !ring_ || (error && error->code() == Errc::peer_failed);
  fail_up_to(unreachable ? pair_.blocks_due_by(now) : next_issue_ + (progress_.put_bytes > 0), now);
  return kNever;
}

void PairSender::fail_up_to(std::uint64_t end_block, Time now) {
  end_block = std::min(end_block, end_block_);
  while (next_outcome_ < end_block) {
    const PairRow& row = pair_.row_of(next_outcome_);
    const std::uint64_t blocks = std::min(end_block, row.end_block()) - next_outcome_;
    Sent& sent = side_.station.ledger.sent[row.row];
    sent.ended = now;
    sent.failed += blocks;
    next_outcome_ += blocks;
  }
  for (const OutgoingBlock& entry : outgoing_) side_.sources.give_back(entry.buffer);
  outgoing_.clear();
  blocks_issued_ = 0;
  progress_ = {};
  next_issue_ = next_fill_ = next_outcome_;
  state_ = State::ringless;
}

// ---- Getting a fresh ring ----

Time PairSender::look_up(Time now) {
  if (const Time due = pair_.due(next_outcome_); due > now) return due;
  ring_.reset();
  // A lookup waits for the network, which this thread must not. Nor need
  // anyone wait for that one: a PairSender lasts until its process exits.
  std::promise<Result<Card>> card;
  found_card_ = card.get_future();
  std::thread([this, card = std::move(card)]() mutable {
    card.set_value(find_card(side_.station, pair_.dst, kLookupTimeout));
    side_.doorbell.ring();
  }).detach();
  state_ = State::looking_up;
  return kNever;
}

Time PairSender::request_ring(Time now) {
  if (found_card_.wait_for(0s) != std::future_status::ready) return kNever;
  const Result<Card> card = found_card_.get();
  if (!card) {
    begin_draining();
    return kNever;
  }
  receiver_ = *card;
  ring_first_block_ = next_outcome_;
  ++ring_serial_;
  waiting_since_ = now;
  state_ = State::requesting;

  const auto write = [&](std::size_t offset, std::uint64_t value) {
    if (!endpoint_.swap(request_field(offset), value, tag(Purpose::other))) return begin_draining();
    ++completions_owed_;
  };
  or_throw(endpoint_.reset());
  write(offsetof(Request, first_block), ring_first_block_);
  write(offsetof(Request, outbox_key), static_cast<std::uint64_t>(side_.outbox));
  endpoint_.fence();
  write(offsetof(Request, serial), ring_serial_);
  return kNever;
}

Time PairSender::await_ring(Time now) {
  if (!slots_returned()) return nudge(now);
  ring_ = RemoteAddress{RegionKey{read_counter(side_.grants[receiver_.process].ring_key)}, 0};
  mirror_ = RegionKey{read_counter(side_.grants[receiver_.process].mirror_key)};
  state_ = State::sending;
  return kNever;
}

bool PairSender::receiver_was_replaced() const {
  return std::ranges::any_of(side_.station.plan.nodes[pair_.dst].processes, [&](ProcessId other) {
    return other > receiver_.process && read_counter(side_.grants[other].greeting) != 0;
  });
}

// Nothing until the receiver has granted the ring that was last asked for.
std::optional<std::uint64_t> PairSender::slots_returned() const {
  const std::uint64_t credit = read_counter(side_.grants[receiver_.process].credit);
  if (credit >> kReturnedBits != ring_serial_) return std::nullopt;
  return credit - (ring_serial_ << kReturnedBits);
}

RemoteAddress PairSender::request_field(std::size_t offset) const {
  return {receiver_.inbox, request_offset(side_.station.process) + offset};
}

Tag PairSender::tag(Purpose purpose) const {
  return {index_ << kPurposeBits | static_cast<std::uint64_t>(purpose)};
}

std::size_t PairSender::pair_of(const Completion& completion) {
  return completion.tag >> kPurposeBits;
}

}  // namespace stile::bench::replay
