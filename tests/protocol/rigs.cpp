#include "rigs.hpp"

#include <algorithm>

namespace stile::protocol {
namespace {

constexpr unsigned kFabricLanes = 3;

template <typename Channel>
std::size_t take_in(End<Channel>& end, Bytes bytes) {
  bytes = bytes.first(std::min(bytes.size(), end.room_bytes));
  end.written.insert(end.written.end(), bytes.begin(), bytes.end());
  end.room_bytes -= bytes.size();
  return bytes.size();
}

template <typename Channel>
std::size_t give_out(End<Channel>& end, MutableBytes into) {
  const auto count =
      static_cast<std::ptrdiff_t>(std::min({into.size(), end.unread.size(), end.readable_bytes}));
  end.readable_bytes -= count;
  std::copy_n(end.unread.begin(), count, into.begin());
  end.unread.erase(end.unread.begin(), end.unread.begin() + count);
  return count;
}

void make(std::span<const Copy> copies) {
  for (const Copy& copy : copies) std::copy(copy.from.begin(), copy.from.end(), copy.to);
}

}  // namespace

OriginRig::OriginRig(const Tuning& tuning, Watch* shared)
    : settings(tuning),
      watch(shared != nullptr ? *shared : own_watch),
      origin(EndpointId{1}, {false, false, false, true}, settings, debts) {
  origin.turn_to(watch, 0, {}, now);
}

void OriginRig::answer_datagrams(Watch::Lanes on_lanes, Duration round_trip) {
  echo = [=](unsigned lane) { return on_lanes[lane] ? std::optional(round_trip) : std::nullopt; };
}

void OriginRig::keep_watch() {
  while (!answers_.empty() && answers_.begin()->first <= now)
    watch.handle_answer(answers_.extract(answers_.begin()).mapped(), now);
  const Watch::Lanes asked = now >= watch.deadline() ? watch.poll(now) : Watch::Lanes();
  questions += asked.count();
  for (unsigned lane = 0; asked.any() && lane < kMaxLanes; ++lane) {
    if (const auto trip = asked[lane] ? echo(lane) : std::nullopt)
      answers_.emplace(now + *trip, Watch::Answer{lane, answerer, now, lag});
  }
  origin.heed_watch(now);
}

void OriginRig::connect() {
  origin.reset({});
  send();
  for (unsigned index = 0; index < kFabricLanes; ++index) {
    lane(index).take();
    tell(index, forge::welcome());
  }
}

void OriginRig::put(unsigned first_slot, char fill, std::size_t length) {
  origin.issue({.opcode = wire::Opcode::put,
                .at = {kKey, slot(first_slot)},
                .length = length,
                .local = buffers.emplace_back(filled(length, fill)).data()});
}

Request OriginRig::atomic(std::uint64_t tag) {
  return {.opcode = wire::Opcode::atomic,
          .tagged = true,
          .tag = tag,
          .at = {kKey, kCounter},
          .length = sizeof(std::uint64_t),
          .operand = 1};
}

void OriginRig::release_add(std::uint64_t tag) {
  Request request = atomic(tag);
  request.release = true;
  origin.issue(request);
}

void OriginRig::fetch_add(std::uint64_t tag) {
  Request request = atomic(tag);
  request.opcode = wire::Opcode::fetch;
  origin.issue(request);
}

const Buffer& OriginRig::get(unsigned from_slot, std::size_t length, std::uint64_t tag) {
  origin.issue({.opcode = wire::Opcode::get,
                .tagged = true,
                .tag = tag,
                .at = {kKey, slot(from_slot)},
                .length = length,
                .local = buffers.emplace_back(length).data()});
  return buffers.back();
}

void OriginRig::send() {
  if (dials_every_lane) origin.widen();
  origin.handle_issued(now);
  run();
}

void OriginRig::tell(OriginEnd& end, const Buffer& bytes) {
  end.unread = std::move(end.unread) + bytes;
  run(&end);
}

void OriginRig::kill(OriginEnd& end) {
  origin.handle_closed(*std::exchange(end.channel, nullptr), now);
  run();
}

void OriginRig::advance(Duration time) {
  for (const Instant until = now + time; now < until;) {
    now += kStep;
    keep_watch();
    origin.handle_timeout(now);
    run();
  }
}

void OriginRig::run(OriginEnd* first) {
  std::deque<OriginEnd*> ready;
  const auto enqueue = [&](OriginEnd* end) {
    if (end != nullptr && std::count(ready.begin(), ready.end(), end) == 0) ready.push_back(end);
  };
  for (OriginEnd* again = first;;) {
    while (OriginChannel* channel = origin.poll_wakeup()) {
      if (channel->driver == nullptr) {
        channel->driver = &ends.emplace_back(OriginEnd{channel, raw(channel->lane)});
      }
      enqueue(static_cast<OriginEnd*>(channel->driver));
    }
    enqueue(std::exchange(again, nullptr));
    if (descriptors_) origin.set_pressure(pressure());
    for (OriginEnd& each : ends) {
      if (!descriptors_ || !ready.empty() || descriptors_in_use() >= *descriptors_) break;
      if (!each.is_closed() && each.channel->dial.is_queued() && each.channel->dial.is_in_line())
        enqueue(&each);
    }
    if (ready.empty()) return;
    OriginEnd& end = *ready.front();
    ready.pop_front();
    // One that a test has left in mid-copy belongs to that test.
    if (end.is_closed() || !end.channel->copies.empty()) continue;
    if (end.channel->is_closed()) {
      if (!end.slow_to_close) origin.handle_closed(*std::exchange(end.channel, nullptr), now);
      continue;
    }
    if (!claim(end)) continue;
    if (write(end)) again = &end;
    read(end);
  }
}

void OriginRig::limit_descriptors(std::size_t count) {
  descriptors_ = count;
  origin.set_pressure(pressure());
}

std::size_t OriginRig::descriptors_in_use() const {
  return std::ranges::count_if(
      ends, [](const OriginEnd& end) { return !end.is_closed() && end.has_descriptor; });
}

Pressure OriginRig::pressure() const {
  const auto is_queued = [](const OriginEnd& end) {
    return !end.is_closed() && end.channel->dial.is_queued();
  };
  const bool is_full = descriptors_ && descriptors_in_use() >= *descriptors_;
  const bool dials_wait = is_full && std::ranges::any_of(ends, is_queued);
  return {.one_lane = descriptors_.has_value(), .dials_wait = dials_wait, .is_full = dials_wait};
}

bool OriginRig::claim(OriginEnd& end) {
  if (end.has_descriptor) return true;
  if (!descriptors_) {
    origin.handle_claim(*end.channel, end.has_descriptor = true, now);
    return !end.channel->is_closed();
  }
  end.has_descriptor = origin.may_claim(*end.channel) && descriptors_in_use() < *descriptors_;
  origin.handle_claim(*end.channel, end.has_descriptor, now);
  origin.set_pressure(pressure());
  if (end.channel->dial.is_queued()) origin.handle_claim(*end.channel, false, now);
  return end.has_descriptor && !end.channel->is_closed();
}

// True if the socket took all that there was.
bool OriginRig::write(OriginEnd& end) {
  if (!challenged && !end.challenged && end.channel->state == OriginChannel::State::dialling)
    return false;
  const auto slices = origin.begin_write(*end.channel, now);
  if (slices.empty()) return false;
  const std::size_t offered = total_size(slices);
  std::size_t count = 0;
  for (const Bytes slice : slices) count += take_in(end, slice);
  origin.end_write(*end.channel, count, now);
  return count == offered;
}

void OriginRig::read(OriginEnd& end) {
  do {
    const std::size_t count = give_out(end, origin.begin_read(*end.channel));
    if (std::exchange(end.trickled, false)) origin.handle_activity(*end.channel, now);
    origin.end_read(*end.channel, count, now);
    if (end.slow_to_copy && !end.channel->copies.empty()) return;
    while (!end.channel->copies.empty()) end_copy(end);
  } while (!end.unread.empty() && !end.channel->is_closed());
}

void OriginRig::end_copy(OriginEnd& end) {
  make(end.channel->copies);
  origin.end_copy(*end.channel, now);
}

bool OriginRig::answer_probes(OriginEnd& witness, const Buffer& report,
                              const std::function<bool()>& done) {
  for (const Instant until = now + 10ms; now < until; advance(kStep)) {
    if (witness.channel->probe.composed_at() != kNever) tell(witness, report);
    if (done()) return true;
  }
  return false;
}

OriginEnd& OriginRig::lane(unsigned index) {
  const auto newest = std::find_if(ends.rbegin(), ends.rend(), [&](const OriginEnd& end) {
    return end.lane == index && (end.has_descriptor || !descriptors_);
  });
  if (newest == ends.rend()) throw std::runtime_error("that lane was never dialled");
  return *newest;
}

std::size_t OriginRig::dials(unsigned index) const {
  return std::count_if(ends.begin(), ends.end(), [&](const OriginEnd& end) {
    return end.lane == index && (end.has_descriptor || !descriptors_);
  });
}

std::vector<std::uint64_t> OriginRig::take_sent() {
  std::vector<std::uint64_t> sent;
  for (OriginEnd& end : ends) {
    for (const std::uint64_t sequence : end.take().sequences()) sent.push_back(sequence);
  }
  std::sort(sent.begin(), sent.end());
  return sent;
}

std::vector<std::uint64_t> OriginRig::succeeded() {
  std::vector<std::uint64_t> tags;
  for (const Completion& completion : origin.completions()) {
    if (completion.ok()) tags.push_back(completion.tag);
  }
  return tags;
}

std::vector<Errc> OriginRig::outcomes() {
  std::vector<Errc> codes;
  for (const Completion& completion : origin.completions()) codes.push_back(completion.code);
  return codes;
}

EndpointSnapshot OriginRig::state() const {
  EndpointSnapshot snapshot;
  origin.describe(snapshot);
  return snapshot;
}

TargetRig::TargetRig(const Tuning& tuning)
    : settings(tuning),
      target({kIncarnation, *this, *this, *this, calls, *this}, kSession, settings),
      words_(slot(kSlots) / sizeof(std::uint64_t)) {
  region = {.key = kKey, .memory = memory(), .rights = Rights::all};
}

wire::Hello TargetRig::hello(unsigned lane) {
  return {.start = Sequence::first,
          .era = Era{1},
          .generation = generations_[lane] = successor(generations_[lane]),
          .lane = LaneId{static_cast<std::uint8_t>(lane)}};
}

TargetEnd& TargetRig::greet(const wire::Hello& greeting) {
  TargetEnd& end = ends.emplace_back(TargetEnd{&target.handle_hello(greeting), raw(greeting.lane)});
  end.channel->driver = &end;
  run(&end);
  return end;
}

TargetEnd& TargetRig::connect(unsigned lane) {
  TargetEnd& end = greet(hello(lane));
  end.take();
  return end;
}

void TargetRig::tell(TargetEnd& end, const Buffer& bytes) {
  end.unread = std::move(end.unread) + bytes;
  run(&end);
}

void TargetRig::kill(TargetEnd& end) {
  target.handle_closed(*std::exchange(end.channel, nullptr), now);
  run();
}

void TargetRig::advance(Duration time) {
  for (const Instant until = now + time; now < until;) {
    now += kStep;
    for (TargetEnd& end : ends) {
      if (!end.is_closed() && now >= end.channel->parked_until) run(&end);
    }
  }
}

void TargetRig::run(TargetEnd* first) {
  if (asleep) return;
  if (first != nullptr) serve(*first);
  while (TargetChannel* channel = target.poll_wakeup()) {
    serve(*static_cast<TargetEnd*>(channel->driver));
  }
}

void TargetRig::serve(TargetEnd& end) {
  // One that a test has left in mid-read or mid-copy belongs to that test.
  if (end.is_closed() || end.channel->reading || end.channel->copying) return;
  for (bool more = true; more;) {
    const auto slices = begin_read(end);
    more = !slices.empty() && end_read(end, slices) > 0;
    while (!target.begin_copy(*end.channel).empty()) {
      if (end.slow_to_copy) return;
      end_copy(end);
    }
    if (const Bytes output = target.begin_write(*end.channel, now); !output.empty()) {
      target.end_write(*end.channel, take_in(end, output));
    }
  }
  if (end.channel->is_closed() && !end.slow_to_close)
    target.handle_closed(*std::exchange(end.channel, nullptr), now);
}

std::span<const MutableBytes> TargetRig::begin_read(TargetEnd& end) {
  return target.begin_read(*end.channel, now);
}

std::size_t TargetRig::end_read(TargetEnd& end, std::span<const MutableBytes> slices) {
  std::size_t count = 0;
  for (const MutableBytes slice : slices) count += give_out(end, slice);
  target.end_read(*end.channel, count, now);
  return count;
}

void TargetRig::end_copy(TargetEnd& end) {
  make(end.channel->gets->copies);
  target.end_copy(*end.channel);
}

Buffer TargetRig::contents(unsigned of_slot) {
  const Bytes bytes = memory().subspan(slot(of_slot), kPieceBytes);
  return {bytes.begin(), bytes.end()};
}

OriginSnapshot TargetRig::state() const {
  OriginSnapshot snapshot;
  target.describe(snapshot);
  return snapshot;
}

RegionView* TargetRig::pin(RegionKey key) {
  if (key != region.key) return nullptr;
  ++pins;
  return &region;
}

tl::expected<std::unique_ptr<LandingBuffer>, Errc> TargetRig::take_buffer(Device& /*device*/) {
  struct Counted : LandingBuffer {
    explicit Counted(int& count) : left(--count) { bytes = storage; }
    ~Counted() override { ++left; }
    int& left;
    Buffer storage = Buffer(2 * kPieceBytes);
  };
  if (free_buffers > 0) return std::make_unique<Counted>(free_buffers);
  return tl::unexpected(free_buffers == 0 ? Errc::try_again : Errc::device_failed);
}

bool TargetRig::borrow(std::size_t bytes) {
  if (borrowed_bytes + bytes > node_budget_bytes) return false;
  borrowed_bytes += bytes;
  return true;
}

std::size_t TargetRig::unread_bytes(const TargetChannel& channel) {
  return static_cast<const TargetEnd*>(channel.driver)->unread.size();
}

PairRig::PairRig(const Tuning& tuning, Refusals refusals) : from(tuning), to(tuning) {
  if (refusals == Refusals::soft) from.origin.make_soft();
  from.origin.reset({});
  send();
}

void PairRig::send() {
  from.send();
  carry();
}

void PairRig::advance(Duration time) {
  for (Duration passed{}; passed < time; passed += kStep) {
    from.advance(kStep);
    to.advance(kStep);
    carry();
  }
}

void PairRig::resume_all() {
  stall_new_connections = false;
  for (auto& [near, each] : paths_) each.stalled = false;
  carry();
}

void PairRig::kill(unsigned lane) {
  from.lane(lane).written.clear();
  from.kill(from.lane(lane));
  carry();
}

void PairRig::carry() {
  for (bool moved = true; std::exchange(moved, false);) {
    // Carrying may dial more.
    for (std::size_t at = 0; at < from.ends.size(); ++at) moved |= carry(from.ends[at]);
  }
}

bool PairRig::carry(OriginEnd& near) {
  auto& [far, stalled] = path(near);
  if (far == nullptr) {
    if (near.is_closed()) return false;
    far = &to.greet(near.take().hellos.at(0));
    stalled = stall_new_connections;
  }
  if (!near.is_closed() && !far->written.empty()) {
    from.tell(near, std::exchange(far->written, {}));
  } else if (stalled) {
    return false;
  } else if (!far->is_closed() && !near.written.empty()) {
    to.tell(*far, std::exchange(near.written, {}));
  } else if (near.is_closed() != far->is_closed()) {
    near.is_closed() ? to.kill(*far) : from.kill(near);
  } else {
    return false;
  }
  return true;
}

}  // namespace stile::protocol
