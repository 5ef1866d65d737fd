#include "protocol/admission/admission.hpp"

#include <algorithm>
#include <utility>

namespace stile::protocol {
namespace {

using State = Applicant::State;

/// For each peer that says nothing on a path that loses nothing. Dead peers then leave the line
/// ever faster, and live ones that start in their place add little.
constexpr std::size_t kSpareTurns = 3;

/// Enough contacts to keep a thread busy while each waits for its peer.
constexpr int kLeastForCores = 12;

// Other threads read these all the time, and their cache line should be left alone.
template <typename T>
void publish(std::atomic<T>& to, T value) {
  if (to.load(std::memory_order_relaxed) != value) to.store(value, std::memory_order_relaxed);
}

// As far as the window's present limit is concerned.
bool is_held_for(PeerKey machine, const QueuedMachines& machines, const Window& window) {
  return machines.is_slow(machine, window.limited_since() - Witnesses::kBelievedFor);
}

}  // namespace

void Admission::change_demand(Demand from, Demand to) {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  if (from.amount > 0) intake(from.work).demand.fetch_sub(from.amount, kRelaxed);
  if (to.amount > 0) intake(to.work).demand.fetch_add(to.amount, kRelaxed);
  if (from.is_late_contact != to.is_late_contact)
    contacts_.fetch_add(to.is_late_contact ? 1 : -1, kRelaxed);
  if (from.is_established != to.is_established)
    established_.fetch_add(to.is_established ? 1 : -1, kRelaxed);
}

Duration Admission::grace(PeerKey machine, Instant now) {
  if (!sees_a_queue(now)) return 0ns;
  const std::lock_guard lock(mutex_);
  if (!queued_machines_.has_met_a_queue(machine, now - Witnesses::kBelievedFor)) return 0ns;
  return std::min(Window::kRoundTripsPerTimeout * queued_.median_round_trip(), kLongestDial);
}

bool Admission::is_behind_a_queue(Work work, PeerKey machine, Instant since, Instant now) {
  if (!sees_a_queue(now)) return false;
  const std::lock_guard lock(mutex_);
  return intake(work).machines.is_slow(machine, since);
}

void Admission::ask(Applicant& applicant, Work work, Addressee to, Instant now) {
  const std::lock_guard lock(mutex_);
  Intake& own = intake(work);
  serve(work, nullptr, now);
  if (!own.window.is_limited() || !is_held_for(to.machine, own.machines, own.window)) return;
  // A train uses every lane, and a short queue that it overloads may well look clear.
  if (work != Work::train && has_a_clear_lane(to.machine, now)) return;
  applicant.work_ = work;
  applicant.state_ = State::waiting;
  own.line.join(applicant, to.peer);
  serve(work, &applicant, now);
}

void Admission::remove(Applicant& applicant) {
  Intake& own = intake(applicant.work_);
  if (applicant.state() == State::waiting) own.line.leave(applicant);
  if (applicant.state() == State::placed) --own.placed;
  applicant.state_ = State::none;
}

void Admission::leave(Applicant& applicant, Instant now) {
  if (applicant.state() == State::none) return;
  const std::lock_guard lock(mutex_);
  remove(applicant);
  serve(applicant.work_, nullptr, now);
}

void Admission::time_out(Applicant& applicant, Instant now, bool has_connected) {
  const std::lock_guard lock(mutex_);
  Intake& own = intake(applicant.work_);
  remove(applicant);
  if (!has_connected && !loses_dials(now) && now >= own.window.is_jammed_until())
    own.spare_turns += kSpareTurns;
  own.window.handle_timeout(!own.line.empty(), now);
  serve(applicant.work_, nullptr, now);
}

// A card that is first met while another is behind a queue cannot be measured yet. It is presumed
// to be as far away as that one.
std::optional<Duration> Admission::delay_in(const Sample& sample, Instant now) {
  if (sample.of == Sample::Of::bundle) return bases_.delay(sample.card, sample.took, now);
  const bool is_blurred = now - queue_seen_at_ < kStableAfter && sample.took >= kFabricGrace;
  if (is_blurred && !bases_.knows(sample.card) && sample.work != Work::train)
    return bases_.delay(queued_card_, sample.took, now);
  bases_.lower(sample.card, sample.took);
  const std::optional<Duration> delay = bases_.delay(sample.card, sample.took, now);
  if (delay >= kFabricGrace) {
    queued_card_ = sample.card;
    queue_seen_at_ = now;
  }
  return delay;
}

// One slow process is its own trouble. But no process can delay a connect, so while many contacts
// are at work, each of theirs speaks for itself, though all be with one peer.
PeerKey Admission::witness_of(const Sample& sample) {
  const bool is_own = sample.of == Sample::Of::connect && contacts_ > Window::kLittleWork;
  return is_own ? PeerKey{++connects_} : sample.from.peer;
}

void Admission::observe(const Sample& sample, Instant now) {
  using Of = Sample::Of;
  const std::lock_guard lock(mutex_);
  const std::optional<Duration> delay = delay_in(sample, now);
  // A queue that overflows is as full as any, however short.
  const bool overflows = sample.of == Of::connect && sample.work != Work::train &&
                         delay >= Window::kNoQueue && contacts_ > Window::kLittleWork &&
                         loses_dials(now);
  const Duration weight = std::max(delay.value_or(0ns), overflows ? 2 * kOnset : 0ns);
  note_sign(sample, weight, now);
  if (!delay) return;
  note_network(sample, *delay, now);
  Intake& own = intake(sample.work);
  const bool is_connect = sample.of == Of::connect;
  const bool is_train = sample.work == Work::train;
  // Work waits, and a link that it waits for is idle. A link that has never shown a queue may have
  // too short a one to measure, so a prompt connect says nothing of that.
  if (is_train && is_connect && *delay < Window::kNoQueue && !own.line.empty() &&
      is_limited_by_a_queue(Work::train) &&
      is_held_for(sample.from.machine, own.machines, own.window))
    own.found_idle_at = now;
  if (is_train != (sample.of == Of::bundle)) return;
  // A connect can be prompt though the peer is far behind.
  if (!is_connect || *delay >= Window::kNoQueue)
    own.machines.note(sample.from.machine, weight, now);
  if (is_connect && !own.window.is_late(weight)) return;
  Window::Answer answer{witness_of(sample), sample.took, weight, is_connect};
  answer.is_busy = own.demand > Window::kLittleWork;
  answer.is_lossy = loses_dials(now);
  // On a slow link even a lone train is late. If a link was idle meanwhile, fewer trains would only
  // leave more of it unused (journal/bugs/admission-starves-cold-trains.md).
  if (is_train && now - own.found_idle_at < sample.took) answer.is_busy = answer.is_lossy = false;
  if (sample.work == Work::message) {
    setbacks_.note_dial();  // As a dial would.
    if (!own.window.is_limited())
      answer.is_busy = answer.is_lossy =
          *delay >= Window::kNoQueue && shows_a_jam(answer.peer, now);
  }
  own.window.observe(answer, !own.line.empty(), now);
  serve(sample.work, nullptr, now);
}

// Holding a connected peer's work delays the finding of its silence, so it takes all the evidence.
bool Admission::shows_a_jam(PeerKey late_peer, Instant now) {
  return late_peers_.note(late_peer, now) >= kPeersInAJam && loses_dials(now) &&
         queued_.median_round_trip() >= kOnset / 2;
}

void Admission::note_sign(const Sample& sample, Duration delay, Instant now) {
  constexpr Duration kLate = kLapse / 2;
  if (sample.of == Sample::Of::bundle) return;
  CardSigns::Signs& card = cards_.note_answer(sample.card, now - sample.took, now);
  if (sample.took < kLate && now - card.late_at >= Witnesses::kBelievedFor) {
    const PeerKey machine = sample.from.machine;
    clear_cards_.at(static_cast<std::uint64_t>(machine) % clear_cards_.size()) = {machine,
                                                                                  sample.card};
  }
  if (delay < kLate) return;
  if (now - late_answer_at_ >= kStableAfter) {
    earlier_late_answer_at_ = late_answer_at_;
    late_answers_since_ = now;
  }
  card.late_at = late_answer_at_ = now;
}

// The search would find its peers by that, however full its other lanes are.
bool Admission::has_a_clear_lane(PeerKey machine, Instant now) const {
  const auto& [whose, clear] =
      clear_cards_.at(static_cast<std::uint64_t>(machine) % clear_cards_.size());
  const CardSigns::Signs card = cards_.of(clear);
  return whose == machine && now - card.asked_at < Witnesses::kBelievedFor &&
         now - card.late_at >= Witnesses::kBelievedFor;
}

void Admission::note_network(const Sample& sample, Duration delay, Instant now) {
  if (sample.of == Sample::Of::bundle) return;
  if (sample.of == Sample::Of::connect) queued_machines_.note(sample.from.machine, delay, now);
  if (delay < Window::kNoQueue) {
    queued_.shorten_to(std::max(sample.took, kFabricGrace));
  } else if (sample.of == Sample::Of::connect) {
    queued_.note(witness_of(sample), sample.took, now);
    publish(is_queued_until_, queued_.agree_until());
  }
}

void Admission::observe_dial(PeerKey card, Duration took, Duration round_trip, Instant now) {
  const std::lock_guard lock(mutex_);
  bases_.weigh_loss(card, took, now);
  cards_.note_answer(card, now - round_trip, now);
  took - round_trip < kAskAgain ? setbacks_.note_dial() : note_loss(card, now - took, now);
}

// The dial that follows a lost one may be a second away, and by then the first contacts fail.
bool Admission::observe_silence(Work work, PeerKey machine, PeerKey card, Instant since,
                                Instant now) {
  const std::lock_guard lock(mutex_);
  if (!sees_a_queue(now) || !intake(work).machines.has_answered_since(machine, since + kAskAgain) ||
      cards_.of(card).asked_at < since + kAskAgain)
    return false;
  note_loss(card, since, now);
  return true;
}

void Admission::note_loss(PeerKey card, Instant asked_at, Instant now) {
  CardSigns::Signs& signs = cards_.entry_for(card);
  // A jam begins as an outage does. But no queue has stood before it with no need for a limit.
  const bool had_stood = late_answers_since_ < asked_at - kTcpRecovery
                             ? asked_at - late_answer_at_ < Witnesses::kBelievedFor
                             : asked_at - earlier_late_answer_at_ < Witnesses::kBelievedFor;
  const bool was_queued = had_stood && std::ranges::none_of(intakes_, [](const Intake& each) {
                            return each.window.is_limited();
                          });
  setbacks_.note_loss(asked_at, was_queued ? signs.resumed_at : Instant{}, now);
}

// Established endpoints take their share of a link or a thread regardless, so a window that was
// smaller than their number would only starve first contacts. And one contact at a time leaves
// cores idle, so only a queue in the network can ask for that.
std::size_t Admission::places(Work work) const {
  if (work == Work::message) return intake(work).window.size();
  const int least = work == Work::contact && !is_limited_by_a_queue(work) ? kLeastForCores : 0;
  return std::max<std::size_t>(intake(work).window.size(), std::max(established_.load(), least));
}

void Admission::place(Intake& own, Applicant& applicant, const Applicant* asker) {
  ++own.placed;
  // Its owner may destroy it once it has left, for which it needs the lock.
  applicant.state_ = State::placed;
  if (&applicant != asker) applicant.handle_placed();
}

void Admission::serve(Work work, const Applicant* asker, Instant now) {
  Intake& own = intake(work);
  publish(own.limited_since, own.window.limited_since());
  const std::size_t size = places(work);
  while (!own.line.empty() && (own.placed < size || own.spare_turns > 0)) {
    if (own.placed >= size) --own.spare_turns;
    place(own, static_cast<Applicant&>(own.line.take_first()), asker);
  }
  own.spare_turns = 0;
  if (own.line.empty() && asker == nullptr) own.window.relax(now);
  publish(own.is_limited, own.window.is_limited());
  publish(own.is_wary, own.window.is_wary() || sees_a_queue(now));
  publish(own.is_full, !own.line.empty());
  publish(own.timeout, own.window.timeout());
}

}  // namespace stile::protocol
