#include "bench/star/outbox.hpp"

#include <algorithm>
#include <array>
#include <thread>

#include "bench/or_throw.hpp"

namespace stile::bench::star {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kPurposeBits = 2;
constexpr Duration kTimeout = 10s;

bool fabric_is_up(const EndpointSnapshot& endpoint) {
  return std::ranges::all_of(
      endpoint.lanes, [](const LaneSnapshot& lane) { return lane.fallback || works(lane.state); });
}

}  // namespace

void Outbox::open(NodeId peer, const Shape& shape, std::size_t ring) {
  const Address& address = member_.address_of(peer);
  const RegionHandle handle =
      or_throw(member_.node().lookup(address, shape.name).and_then(RegionHandle::parse));
  Buffer source(shape.ring_bytes());
  const Ring ours{shape, source.data(), derive_seed(static_cast<std::uint64_t>(handle.key), ring)};
  streams_.push_back({std::move(source), ours, handle.at(ring * shape.ring_bytes()),
                      member_.node().connect(address, completions_),
                      std::vector<Clock::time_point>(shape.slots)});
}

void Outbox::reconnect(StreamId id) {
  drain();
  Endpoint& endpoint = streams_[id].endpoint;
  endpoint = member_.node().connect(endpoint.peer(), completions_);
}

void Outbox::warm_up() {
  const auto is_warm = [&](const EndpointSnapshot& endpoint) {
    return fabric_is_up(endpoint) || std::ranges::none_of(streams_, [&](const Stream& stream) {
             return stream.endpoint.peer() == endpoint.peer;
           });
  };
  for (const auto give_up = Clock::now() + kTimeout;; std::this_thread::sleep_for(1ms)) {
    for (StreamId id = 0; id < streams(); ++id) {
      prepare(id, 1);
      hand_off(id, Clock::now());
    }
    drain();
    if (std::ranges::all_of(member_.node().snapshot().endpoints, is_warm)) break;
    if (Clock::now() > give_up) throw std::runtime_error("a fabric lane does not come up");
  }
  tally_.totals.handoffs = 0;
  tally_.call_ns = {};
}

std::uint64_t Outbox::room(StreamId id) {
  const Stream& stream = streams_[id];
  const std::uint64_t slots = stream.ring.shape.slots;
  if (stream.issued - stream.checked > slots / 2) ask_for_slots(id);
  return std::min(stream.checked, stream.done) + slots - stream.issued;
}

void Outbox::ask_for_slots(StreamId id) {
  Stream& stream = streams_[id];
  if (std::exchange(stream.asking, true)) return;
  const Tag tag = owe(id, Purpose::slots);
  issue(stream,
        [&] { return stream.endpoint.fetch_add(stream.remote + Shape::kCheckedOffset, 0, tag); });
}

void Outbox::prepare(StreamId id, std::uint64_t blocks) {
  while (room(id) < blocks) {
    ask_for_slots(id);
    collect(Clock::time_point::max());
  }
  Stream& stream = streams_[id];
  while (stream.filled < stream.issued + blocks) stream.ring.write(stream.filled++, Stage::sent);
}

void Outbox::hand_off(StreamId id, Clock::time_point due, Fence fence) {
  Stream& stream = streams_[id];
  const Shape& shape = stream.ring.shape;
  if (stream.filled == stream.issued) stream.ring.write(stream.filled++, Stage::sent);
  const std::size_t offset = shape.offset_of(stream.issued);
  const std::size_t piece_bytes = shape.piece_bytes();
  puts_.clear();
  for (std::size_t at = offset; at < offset + shape.block_bytes; at += piece_bytes) {
    puts_.push_back({{stream.ring.memory + at, piece_bytes}, stream.remote + at});
  }
  issue(stream, [&] { return stream.endpoint.put(puts_); });

  stream.endpoint.fence();
  if (fence == Fence::blocking) {
    for (StreamId each = 0; each < streams(); ++each) {
      or_throw(streams_[each].endpoint.flush(owe(each, Purpose::flush)));
    }
    drain();
  }

  stream.due[stream.issued++ % shape.slots] = due;
  const Atomic add{.at = stream.remote, .operand = 1, .fetch = shape.fetch};
  const Tag tag = owe(id, Purpose::handoff);
  issue(stream, [&] { return stream.endpoint.atomic(add, tag); });
}

void Outbox::top_up(StreamId id, std::uint64_t depth) {
  while (outstanding(id) < depth && room(id) > 0) hand_off(id, Clock::now());
}

template <typename Call>
void Outbox::issue(const Stream& stream, Call call) {
  // Reading the clock would cost a one-word handoff more than its calls do.
  const bool timed = !stream.ring.shape.is_one_word();
  const Clock::time_point start = timed ? Clock::now() : Clock::time_point();
  for (Status status = call(); !status; status = call()) {
    if (status.error().code() != Errc::try_again) or_throw(status);
    collect(Clock::now() + 1ms);
  }
  if (timed) tally_.call_ns.add((Clock::now() - start).count());
}

Tag Outbox::owe(StreamId id, Purpose purpose) {
  if (owed_++ == 0) progress_at_ = Clock::now();
  return {id << kPurposeBits | static_cast<std::uint64_t>(purpose)};
}

void Outbox::collect(Clock::time_point limit) {
  std::array<Completion, 256> completions;
  const Clock::time_point start = Clock::now();
  std::size_t count = completions_.wait(completions, std::min(limit, start + kTimeout) - start);
  if (count == 0 && owed_ > 0 && Clock::now() - progress_at_ > kTimeout) {
    throw std::runtime_error("a handoff has had no outcome for ten seconds");
  }
  for (; count > 0; count = completions_.poll(completions)) {
    progress_at_ = Clock::now();
    for (const Completion& each : std::span(completions).first(count)) handle(each, progress_at_);
  }
}

void Outbox::handle(const Completion& completion, Clock::time_point now) {
  --owed_;
  const StreamId id = completion.tag >> kPurposeBits;
  Stream& stream = streams_[id];
  if (!completion.ok()) throw_failure(stream.endpoint, completion);
  const Shape& shape = stream.ring.shape;
  switch (static_cast<Purpose>(completion.tag & ((1U << kPurposeBits) - 1))) {
    case Purpose::handoff:
      // The next block's fence separates this add from the next, so its value is known.
      if (shape.fetch && completion.value != stream.done) ++tally_.totals.wrong.fetches;
      if (on_done) on_done(id, stream.due[stream.done % shape.slots], now);
      ++stream.done;
      ++tally_.totals.handoffs;
      break;
    case Purpose::slots:
      stream.checked = completion.value;
      stream.asking = false;
      break;
    case Purpose::counter:
      if (completion.value != stream.issued) ++tally_.totals.wrong.counters;
      break;
    case Purpose::flush:
      break;
  }
}

void Outbox::drain() {
  while (owed_ > 0) collect(Clock::time_point::max());
}

void Outbox::audit(Tally& tally) {
  drain();
  on_done = {};
  for (StreamId id = 0; id < streams(); ++id) {
    Stream& stream = streams_[id];
    or_throw(stream.endpoint.fetch_add(stream.remote, 0, owe(id, Purpose::counter)));
  }
  drain();
  tally += std::exchange(tally_, {});
}

}  // namespace stile::bench::star
