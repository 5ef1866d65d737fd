#include "sim/mover.hpp"

#include <algorithm>
#include <bit>
#include <deque>
#include <utility>

#include "sim/markers.hpp"
#include "sim/shortage.hpp"

namespace stile::sim {
namespace {

using protocol::raw;

/// An answer that is held up lands within this time, or never. It is less than a lease's term.
constexpr Duration kLongestFlight = 1900ms;
constexpr std::byte kNextUsers{0xdd};

std::deque<MutableBytes> slices_at(std::byte* start, std::size_t size_bytes, Stride stride) {
  std::deque<MutableBytes> slices;
  for (const auto [offset, size] : slices_of(size_bytes, stride))
    slices.emplace_back(start + offset, size);
  return slices;
}

/// No more than is left of the first.
MutableBytes take_front(std::deque<MutableBytes>& slices, std::size_t most_bytes) {
  const MutableBytes taken = slices.front().first(std::min(most_bytes, slices.front().size()));
  slices.front() = slices.front().subspan(taken.size());
  if (slices.front().empty()) slices.pop_front();
  return taken;
}

}  // namespace

std::unique_ptr<Mover> Mover::for_lane(World& world, const Socket& socket, const Host& host) {
  if ((world.scenario.mover_lanes >> socket.lane() & 1U) == 0) return nullptr;
  return std::make_unique<Mover>(world, socket, host);
}

Mover::Mover(World& world, const Socket& socket, const Host& host)
    : world_(world),
      host_(host),
      lane_(socket.lane()),
      condition_(world.random.one_in(4) ? nullptr : &socket.condition()),
      key_(world.random.bits()),
      most_bytes_(world.random.spread(1, 256 << 10)) {}

bool Mover::is_exposed() {
  if (world_.random.one_in(world_.scenario.unexposed_odds)) return false;
  if (!is_open() && joined_at_ == kNever && host_.backoff->allows_joining(host_.clock->now())) {
    joined_at_ = host_.clock->now();
    has_message_ = true;
  }
  STILE_RARE_IF(!is_open() && joined_at_ == kNever, "mover: a lane backs off to bytes");
  return is_open();
}

std::optional<Reference> Mover::lend(const Place& source) {
  if (!is_exposed()) return std::nullopt;
  return Reference{std::bit_cast<std::uint64_t>(source.start), key_, source.stride};
}

bool Mover::will_pull(const Place& /*destination*/) {
  return is_exposed();
}

Bytes Mover::take_message() {
  if (!std::exchange(has_message_, false)) return {};
  return std::as_bytes(std::span(&self_, 1));
}

bool Mover::handle_message(Bytes message) {
  if (is_open()) return false;
  peer_ = std::bit_cast<const Mover*>(protocol::wire::exactly<std::uintptr_t>(message).value_or(0));
  has_message_ = host_.memory != nullptr;
  return is_open();
}

std::size_t Mover::window_bytes() const {
  return most_bytes_ - std::min(most_bytes_, pulling_bytes_);
}

void Mover::start(protocol::Pull& pull) {
  world_.trace("lane {} pulls #{}..{} in {} reads", lane_, raw(pull.operations.begin),
               raw(pull.operations.end) - 1, pull.reads.size());
  // Nobody can say any more that they have changed nothing. But nothing excuses a late write.
  host_.ledger.exposed(pull.operations);
  host_.ledger.withdrawn(pull.operations);
  pulling_bytes_ += pull.size_bytes;
  const auto job = std::make_shared<Job>(Job{.pull = &pull});
  if (world_.scenario.mover_retries != 0ns)
    job->gives_up_at = world_.now() + world_.scenario.mover_retries;
  job->lurks = world_.scenario.weather == Weather::takeover && world_.random.one_in(2);
  cut_into_packets(*job);
  job->unlanded = job->packets.size();
  draw_fault();
  for (std::size_t packet = 0; packet < job->packets.size(); ++packet)
    plan(world_.now() + draw_flight(), {Event::Kind::serve, job, packet});
  if (world_.faults_allowed && world_.random.one_in(4 * world_.scenario.mover_fault_odds)) {
    world_.trace("fault: that pull is to fail");
    world_.impair(0ns, 1U << lane_);
    const Duration trip = 2 * world_.scenario.latencies[lane_];
    plan(world_.now() + world_.random.spread(trip / 2, 2 * trip), {Event::Kind::fail, job});
  }
}

// It goes by the ledger's lengths, so that reads which are merged wrongly bring the wrong bytes.
void Mover::cut_into_packets(Job& job) {
  std::deque<MutableBytes> from;
  std::deque<MutableBytes> to;
  for (const auto& [source, place] : job.pull->reads) {
    world_.require(source.key == peer_->key_, Checker::integrity, "a read has another's key");
    std::ranges::copy(
        slices_at(std::bit_cast<std::byte*>(source.address), place.size(), source.stride),
        std::back_inserter(from));
    std::ranges::copy(slices_at(place.start, place.size(), place.stride), std::back_inserter(to));
  }
  const protocol::Range operations = job.pull->operations;
  for (auto operation = operations.begin; operation < operations.end; ++operation) {
    const std::size_t length = host_.ledger.length_of(operation);
    for (std::size_t left = length; left > 0 && !from.empty();) {
      const bool is_put = host_.memory != nullptr;
      const std::size_t most = is_put ? world_.random.between(length / 4 + 1, length) : left;
      Packet& packet =
          job.packets.emplace_back(Packet{operation, take_front(from, std::min(left, most))});
      for (std::size_t rest = packet.source.size(); rest > 0;)
        rest -= packet.destinations.emplace_back(take_front(to, rest)).size();
      left -= packet.source.size();
    }
  }
  world_.require(from.empty(), Checker::integrity, "a pull reads more than its operations have");
}

// Its stream goes on. Only this mover suffers: a new one would work at once.
void Mover::draw_fault() {
  if (!world_.faults_allowed || !world_.random.one_in(world_.scenario.mover_fault_odds)) return;
  world_.impair(0ns, 1U << lane_);
  const bool for_good = world_.random.one_in(3);
  world_.trace("fault: lane {}'s mover {}", lane_, for_good ? "goes silent for good" : "stalls");
  const Instant until =
      for_good ? kNever : world_.now() + world_.random.spread(50us, world_.scenario.longest_fault);
  stalled_until_ = std::max(stalled_until_, until);
}

Duration Mover::draw_flight() {
  const Duration latency = world_.scenario.latencies[lane_];
  return latency + Duration(world_.random.below(latency.count() / 4));
}

Instant Mover::blocked_until() const {
  if (condition_ == nullptr) return stalled_until_;
  return std::max({stalled_until_, condition_->deaf_until[0], condition_->deaf_until[1],
                   condition_->narrow_until, condition_->stalled_until});
}

void Mover::plan(Instant at, Event event) {
  if (at == kNever) return;
  if (events_.empty()) ++world_.device_work;
  events_.emplace(at, std::move(event));
  world_.clock.schedule(*this, events_.begin()->first);
}

void Mover::act() {
  while (!events_.empty() && (events_.begin()->first <= world_.now() || is_gone())) {
    const Event event = std::move(events_.extract(events_.begin()).mapped());
    if (events_.empty()) --world_.device_work;
    if (is_gone() || event.job->ended) continue;
    if (event.kind == Event::Kind::serve) {
      serve(event);
    } else if (event.kind == Event::Kind::land) {
      land(event);
    } else {
      end(*event.job, event.kind == Event::Kind::succeed && !event.job->has_outlived_its_lender);
    }
  }
  if (!events_.empty()) world_.clock.schedule(*this, events_.begin()->first);
}

void Mover::serve(const Event& event) {
  Job& job = *event.job;
  if (peer_->host_.process.dead() && world_.now() < peer_->closed_at_ && peer_->key_ % 2 == 0) {
    job.packets[event.packet].sample.assign(job.packets[event.packet].source.size(), kNextUsers);
    job.has_outlived_its_lender = true;
    return plan(world_.now() + draw_flight(), {Event::Kind::land, event.job, event.packet});
  }
  // A lender that has gone refuses, or says nothing.
  if (peer_->is_gone() && world_.random.one_in(2))
    return plan(world_.now() + draw_flight(), {Event::Kind::fail, event.job});
  if (const Instant until = peer_->is_gone() ? kNever : blocked_until(); until > world_.now()) {
    if (until < job.gives_up_at) return plan(until + draw_flight(), event);
    return plan(job.gives_up_at, {Event::Kind::fail, event.job});
  }
  // The latest that bytes can land. Nobody is there to close this end, and chance seldom finds it.
  const bool lurks = job.lurks && host_.process.paused() && world_.faults_allowed;
  if (const Instant last = std::min(peer_->closed_at_ - 1us, world_.now() + 1ms);
      lurks && last > world_.now()) {
    return plan(last, event);
  }
  Packet& packet = job.packets[event.packet];
  packet.sample.assign(packet.source.begin(), packet.source.end());
  STILE_RARE_IF(peer_->host_.process.paused(), "mover: a paused process is read");
  if (Memory* const region = peer_->host_.memory)
    host_.ledger.touched(*region, packet.operation, packet.source);

  Duration flight = draw_flight();
  if (lurks ||
      (world_.faults_allowed && world_.random.one_in(4 * world_.scenario.mover_fault_odds))) {
    flight =
        world_.random.spread(lurks || world_.random.one_in(2) ? 1500ms : flight, kLongestFlight);
    world_.trace("fault: part of #{} is held up for {} us", raw(packet.operation), flight / 1us);
    world_.impair(0ns, 1U << lane_);
  }
  plan(world_.now() + flight, {Event::Kind::land, event.job, event.packet});
}

void Mover::land(const Event& event) {
  STILE_RARE_IF(closed_at_ != kNever, "mover: bytes land while it closes");
  STILE_RARE_IF(peer_->is_gone(), "mover: bytes land after their lender has gone");
  const Packet& packet = event.job->packets[event.packet];
  if (host_.memory == nullptr) host_.ledger.landing(packet.operation);
  for (Bytes rest = packet.sample; const MutableBytes to : packet.destinations) {
    std::ranges::copy(rest.first(to.size()), to.begin());
    rest = rest.subspan(to.size());
    if (host_.memory != nullptr) host_.ledger.touched(*host_.memory, packet.operation, to);
  }
  if (--event.job->unlanded == 0)
    plan(world_.now() + world_.random.spread(1us, 10us), {Event::Kind::succeed, event.job});
}

void Mover::end(Job& job, bool ok) {
  job.ended = true;
  ended_.push_back({job.pull, ok});
  host_.driver.wake();
}

Mover::Ended Mover::take_ended() {
  std::swap(ended_[world_.random.below(ended_.size())], ended_.back());
  const Ended ended = ended_.back();
  ended_.pop_back();
  pulling_bytes_ -= ended.pull->size_bytes;
  world_.trace("lane {}'s pull of #{} {}", lane_, raw(ended.pull->operations.begin),
               ended.ok ? "is over" : "has failed");
  return ended;
}

Duration Mover::close() {
  Duration span = world_.random.spread(10us, 2ms);
  const bool may_lurk =
      world_.scenario.weather == Weather::takeover && is_open() && peer_->host_.process.paused();
  if (world_.faults_allowed &&
      world_.random.one_in(may_lurk ? 2 : 2 * world_.scenario.mover_fault_odds)) {
    span = world_.random.spread(may_lurk ? 500ms : 2ms, 1500ms);
    world_.impair(span);
  }
  world_.trace("lane {}'s mover takes {} us to close", lane_, span / 1us);
  closed_at_ = world_.now() + span;
  return span;
}

}  // namespace stile::sim
