#include "protocol/watch/question_budget.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

namespace stile::protocol {
namespace {

using Seconds = std::chrono::duration<double>;

/// A node that carries nothing has a routine question in a queue for one part in so many of the
/// time, since hundreds of such nodes may share that queue.
constexpr int kQueuesPerQuestion = 20;
/// And on a clear way it asks no more often than this.
constexpr Duration kShortestFloor = 1ms;
constexpr double kRoutinePerPacket = 1.0 / 6;
constexpr Duration kCarriedOver = 500ms;

/// Enough for a few dead peers, whose questions give nothing back.
constexpr double kTokensPerSecond = 32;
constexpr double kTokensPerPacket = 0.5;
constexpr double kMostTokens = 64;

constexpr Duration kShortestQueue = kFabricGrace / 2;
constexpr int kFabricSpread = 4;
/// Losses that are further apart are those of any busy link.
constexpr int kTripsBetweenLosses = 16;
constexpr Duration kTripsOver = 4s;
constexpr int kLossesOfAFullQueue = 3;
/// More were lost to an outage.
constexpr int kMostLosses = 15;
/// With each answer.
constexpr float kLossesKept = 15.0F / 16;
/// A queue is taken to stand for so long after it was last timed.
constexpr Duration kQueueLasts = 10s;
/// A dial costs eight. So a round of them adds a fortieth to what the way has lately carried.
constexpr float kPacketsForADial = 320;

}  // namespace

QuestionBudget::Machine* QuestionBudget::find(PeerKey key) {
  Set& set = set_of(key);
  auto* const found = std::ranges::find(set, key, &Machine::key);
  return found != set.end() ? found : nullptr;
}

QuestionBudget::Machine& QuestionBudget::entry_for(PeerKey key, Instant now) {
  Machine* machine = find(key);
  if (machine == nullptr) {
    machine = std::ranges::min_element(set_of(key), {}, &Machine::used_at);
    *machine = {.key = key};
  }
  machine->used_at = now;
  return *machine;
}

// A lane may first be met behind a queue. A machine's ports are about equally far away, but its
// fallback may be any longer, and a datagram does not say which it has come by.
std::optional<Duration> QuestionBudget::distance(Machine& machine, const Trip& trip, Instant now) {
  if (trip.took <= 0ns) return std::nullopt;
  Duration took = std::min(trip.took, kPeerDeadline);
  Ticks& least = machine.least.at(trip.lane);
  if (least == Ticks()) {
    Duration alike = took;
    for (const Ticks each : machine.least) {
      if (each != Ticks()) alike = std::min<Duration>(alike, kFabricSpread * each);
    }
    if (trip.of == Trip::Of::fabric_connect) {
      took = alike;
    } else if (alike < took && trip.of == Trip::Of::datagram) {
      return std::nullopt;
    } else if (now - machine.timed_at < kQueueLasts) {
      took = std::max(took - machine.queue, alike);
    }
    least = Ticks::max();
  }
  return least = std::min(least, std::chrono::ceil<Ticks>(took));
}

void QuestionBudget::note_trip(PeerKey machine, const Trip& trip, Instant now) {
  const std::lock_guard lock(mutex_);
  Machine& record = entry_for(machine, now);
  if (record.trips_to_forget_loss > 0) --record.trips_to_forget_loss;
  book(now);
  ++trips_;
  const bool is_datagram = trip.of == Trip::Of::datagram;
  if (is_datagram) {
    record.answers = true;
    record.heard_at = now;
    record.silent_since = kNever;
    tokens_ = std::min(tokens_ + 1, kMostTokens);
  }
  const std::optional<Duration> least = distance(record, trip, now);
  if (!least) return;
  const Duration queue = std::max<Duration>(trip.took - 2 * *least, 0ns);
  record.late_lanes[trip.lane] = queue >= kShortestQueue;
  if (queue < kUsualLag && record.late_lanes.any()) {
    record.clear_lane = trip.lane;
    record.clear_at = now;
  } else if (trip.lane == record.clear_lane) {
    record.clear_at = {};
  }
  record.late_since = queue < kUsualLag ? kNever : std::min(record.late_since, now);
  // A pause at either end makes late only what had been asked before its end.
  // But two machines are seldom paused together. If they were, later questions show it, since they
  // are answered along with the first.
  const bool corrects = record.timed_at >= record.late_since && trip.took < record.round_trip;
  const bool is_shared =
      queue >= kLapse && late_machine_ != machine && now - late_at_ < kStableAfter;
  if (queue >= kLapse) std::tie(late_machine_, late_at_) = std::pair(machine, now);
  if (record.late_since != kNever && is_datagram && !is_shared && !corrects &&
      now - trip.took < record.late_since)
    return;
  record.round_trip = trip.took;
  record.queue = queue;
  record.is_in_the_network = queue >= kShortestQueue && (record.is_in_the_network || !is_datagram);
  record.timed_at = now;
}

// It is remembered for as long as a queue is, so an outage does not make a wide way seem narrow.
float QuestionBudget::load_of(const Machine& machine, Instant now) {
  const Seconds age = now - std::min(now, machine.loaded_at);
  return machine.load * static_cast<float>(std::exp(-age / kQueueLasts));
}

void QuestionBudget::note_load(PeerKey machine, std::uint32_t packets, Instant now) {
  const std::lock_guard lock(mutex_);
  Machine* const record = find(machine);
  if (record == nullptr) return;
  record->load = load_of(*record, now) + static_cast<float>(packets);
  record->loaded_at = std::max(record->loaded_at, now);
}

// All that an outage has lost was sent before any of it was missed.
void QuestionBudget::note_loss(PeerKey machine, Instant sent_at, Instant now) {
  const std::lock_guard lock(mutex_);
  Machine& record = entry_for(machine, now);
  if (record.trips_to_forget_loss == 0) {
    record.loss_seen_at = now;
    record.keeps_losing = false;
  }
  record.keeps_losing |= sent_at > record.loss_seen_at;
  record.trips_to_forget_loss = kTripsBetweenLosses;
}

void QuestionBudget::note_losses(PeerKey machine, int losses, Instant now) {
  const std::lock_guard lock(mutex_);
  Machine& record = entry_for(machine, now);
  record.losses =
      std::max(static_cast<float>(std::min(losses, kMostLosses)), record.losses * kLossesKept);
}

void QuestionBudget::note_sign(PeerKey machine, Instant asked_at) {
  if (!has_watches()) return;
  const std::lock_guard lock(mutex_);
  Machine* const record = find(machine);
  if (record == nullptr) return;
  record->heard_at = std::max(record->heard_at, asked_at);
  record->silent_since = kNever;
}

void QuestionBudget::note_silence(PeerKey machine, Instant since, Instant now, bool asks_again) {
  const std::lock_guard lock(mutex_);
  Machine& record = entry_for(machine, now);
  if (now - record.reported_at >= kStableAfter) record.silent_since = kNever;
  if (record.silent_since == kNever) record.unanswered = 0;
  if (asks_again && record.unanswered < INT16_MAX) ++record.unanswered;
  record.silent_since = std::min(record.silent_since, since > record.heard_at ? since : now);
  record.reported_at = now;
}

QuestionBudget::Way QuestionBudget::way_to(PeerKey machine, Instant now) {
  const std::lock_guard lock(mutex_);
  const Machine* const record = find(machine);
  if (record == nullptr) return {};
  Way way{.silent_since = now - record->reported_at < kStableAfter ? record->silent_since : kNever};
  way.unanswered = record->unanswered;
  way.heard_at = record->heard_at;
  way.answers = record->answers;
  if (record->timed_at == Instant{} || now - record->timed_at >= kQueueLasts) return way;
  // Work can go by that, however full the other lanes are.
  if (record->clear_at != Instant{} && now - record->clear_at < kPeerDeadline) {
    way.round_trip = {};
    return way;
  }
  way.round_trip = record->round_trip;
  way.queue = record->queue;
  // A node has to assume the worst if it makes too few trips to have seen a loss, or fewer than it
  // has peers waiting.
  book(now);
  const int needed = std::max(kTripsBetweenLosses, watches_.load(std::memory_order_relaxed));
  way.loses = record->is_in_the_network && record->keeps_losing && record->trips_to_forget_loss > 0;
  way.overflows = way.loses || (record->is_in_the_network && trips_ < needed);
  // The first that have to be sure of a silence have yet to see how long a run of losses can be.
  const int least_losses = !way.overflows ? 0 : record->keeps_losing ? kLossesOfAFullQueue : 1;
  way.losses = std::max(static_cast<int>(record->losses), least_losses);
  const auto watches = static_cast<float>(std::max(watches_.load(std::memory_order_relaxed), 1));
  way.room_for_dials = static_cast<int>(load_of(*record, now) / kPacketsForADial / watches);
  return way;
}

void QuestionBudget::book(Instant now) {
  if (now <= booked_at_) return;
  const Seconds time = now - std::exchange(booked_at_, now);
  const double packets = unbooked_.exchange(0, std::memory_order_relaxed);
  carried_ = carried_ * std::exp(-time / kCarriedOver) + packets / Seconds(kCarriedOver).count();
  trips_ *= std::exp(-time / kTripsOver);
  tokens_ =
      std::min(tokens_ + kTokensPerSecond * time.count() + kTokensPerPacket * packets, kMostTokens);
}

Duration QuestionBudget::gap(Duration queue, Instant now) {
  const std::lock_guard lock(mutex_);
  book(now);
  const Seconds floor =
      std::clamp(kQueuesPerQuestion * queue, kShortestFloor, kQueuesPerQuestion * kFullQueue);
  const double per_second = 1 / floor.count() + kRoutinePerPacket * carried_;
  const Seconds gap(watches_.load(std::memory_order_relaxed) / per_second);
  return std::max(std::chrono::duration_cast<Duration>(gap), kLapse);
}

bool QuestionBudget::allows(bool is_routine, Instant now) {
  const std::lock_guard lock(mutex_);
  book(now);
  return tokens_ > (is_routine ? kMostTokens / 2 : 0);
}

void QuestionBudget::spend(std::size_t questions) {
  const std::lock_guard lock(mutex_);
  tokens_ -= static_cast<double>(questions);
}

}  // namespace stile::protocol
