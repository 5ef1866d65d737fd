// What a node's other answers say of one endpoint's silence: a full queue, or an outage.
#include <algorithm>

#include "protocol/admission/admission.hpp"

namespace stile::protocol {
namespace {

/// A delay that shows a long queue.
constexpr Duration kLate = kLapse / 2;
/// Four such round trips, and the second for which TCP first waits, use up the two seconds.
constexpr Duration kTight = (kPeerDeadline - 1s) / 4;
/// TCP goes on backing off for so long after the last loss was seen.
constexpr Duration kLossesLast = 12s;
/// For so long beyond its last word a process may only have been unlucky, while its machine answers
/// from behind a queue that loses packets. It is time for TCP to retransmit four times.
constexpr Duration kUnluckyFor = 10s;
/// The same, if only other machines answer.
constexpr Duration kUnluckyMachineFor = 3s;
/// The most that a peer gets whose lanes may have come back.
constexpr Duration kLongestBacklog = 1s;

constexpr auto kIsLimited = [](const auto& intake) { return intake.window.is_limited(); };

}  // namespace

void Admission::note_sign(const Sample& sample, Duration delay, Instant now) {
  MachineSigns::Signs& signs = signs_.note_answer(sample.from.machine, now);
  if (sample.of == Sample::Of::bundle) return;
  CardSigns::Signs& card = cards_.note_answer(sample.card, now - sample.took, now);
  if (sample.took < kLate && now - card.late_at >= Witnesses::kBelievedFor)
    signs.clear_card = sample.card;
  if (delay < kLate) return;
  if (peers_behind_queues_.note(sample.from.peer, now) >= kPeersInAJam) many_were_late_at_ = now;
  if (now - late_answer_at_ >= kStableAfter) {
    earlier_late_answer_at_ = late_answer_at_;
    late_answers_since_ = now;
  }
  signs.late_at = card.late_at = late_answer_at_ = now;
  signs.delay = delay;
  // An answer may have waited for an outage to end. The kernel times only the queue.
  if (sample.of == Sample::Of::connect && delay >= kTight) signs.tight_at = now;
  signs.note_late_process(sample.from.peer, now);
  signs.late_card = sample.card;
  if (sample.of == Sample::Of::connect && delay >= kHarmful) signs.deep_at = now;
}

// The usual search would find its peers by that, however full its other lanes are.
bool Admission::has_a_clear_lane(const MachineSigns::Signs& machine, Instant now) const {
  const CardSigns::Signs card = cards_.of(machine.clear_card);
  return now - card.asked_at < Witnesses::kBelievedFor &&
         now - card.late_at >= Witnesses::kBelievedFor;
}

bool Admission::is_full(const MachineSigns::Signs& machine, Duration within, Instant now) const {
  return now - machine.deep_at < within ||
         cards_.of(machine.late_card).losses.were_frequent(within, now);
}

void Admission::observe_sign(PeerKey machine, Instant now) {
  if (!has_seen_a_queue(now)) return;
  const std::lock_guard lock(mutex_);
  signs_.note_answer(machine, now);
}

bool Admission::has_seen_a_queue(Instant now) const {
  const Instant until = is_queued_until_;
  return until != Instant{} && now < until + kQueueLasts;
}

// Both a sparing search and an excuse cost a failover time, which a few slow peers do not justify.
bool Admission::have_many_been_late(Instant now) const {
  return many_were_late_at_ != Instant{} && now - many_were_late_at_ < kQueueLasts;
}

Admission::Congestion Admission::congestion(PeerKey machine, Instant now) {
  if (!has_seen_a_queue(now)) return {};
  const std::lock_guard lock(mutex_);
  const MachineSigns::Signs signs = signs_.of(machine);
  if (!have_many_been_late(now) || has_a_clear_lane(signs, now)) return {};
  const bool is_anywhere = loses_dials(now) || std::ranges::any_of(intakes_, kIsLimited);
  // One prompt answer may have come between two bursts.
  const bool is_slow = signs.delay >= kLapse && now - signs.late_at < kQueueLasts &&
                       signs.answered_at - signs.late_at < kStableAfter;
  const bool is_ours = queued_machines_.are_all_slow(now - kQueueLasts);
  if (!is_slow && !is_ours) return {.is_anywhere = is_anywhere};
  // A queue that has outgrown the two seconds shows only as a silence.
  return {.is_anywhere = is_anywhere,
          .is_long = true,
          .is_full = is_anywhere || is_full(signs, kQueueLasts, now) ||
                     signs.silent_since != kNever ||
                     (is_ours && losses_.were_frequent(kQueueLasts, now))};
}

Instant Admission::excuse_silence(Addressee to, Instant spoke_at, Instant now) {
  if (!has_seen_a_queue(now)) return {};
  const std::lock_guard lock(mutex_);
  const MachineSigns::Signs signs = signs_.of(to.machine);
  const bool has_a_limit = std::ranges::any_of(intakes_, kIsLimited);
  // A jam begins as an outage does, and the limit then leaves few questions to be lost.
  const Losses& losses = has_a_limit ? setbacks_ : losses_;
  const bool is_losing = losses.were_frequent(kLossesLast, now) || is_full(signs, kLossesLast, now);
  // A node with few peers sees neither eight late ones nor many losses. Its backlog or the queue's
  // depth shows the overload, and another process of that machine that it is on this one's path.
  const auto is_recent = [&](Instant at) {
    return at != Instant{} && now - at < Witnesses::kBelievedFor;
  };
  const bool has_a_backlog =
      std::ranges::any_of(intakes_, [](const Intake& each) { return !each.line.empty(); });
  const bool is_overloaded =
      (has_a_backlog || is_recent(signs.tight_at)) && is_recent(signs.neighbour_late_at(to.peer));
  if (!is_overloaded && (!is_losing || !have_many_been_late(now))) return {};
  if (has_a_clear_lane(signs, now)) return {};
  Instant until{};
  // Bulk keeps a short queue full on a healthy link.
  if (now - signs.late_at < Witnesses::kBelievedFor &&
      (has_a_limit || is_overloaded || signs.delay >= kLongestDoubt))
    until = std::min(signs.answered_at, spoke_at + kUnluckyFor);
  if (has_a_limit && queued_machines_.are_all_slow(now - Witnesses::kBelievedFor))
    until = std::max(until, std::min(late_answer_at_, spoke_at + kUnluckyMachineFor));
  return until;
}

Instant Admission::excuse_return(PeerKey machine, Instant since, Instant spoke_at, Instant now) {
  if (!has_seen_a_queue(now)) return {};
  const std::lock_guard lock(mutex_);
  if (late_answers_since_ < since + kStableAfter) return {};
  const MachineSigns::Signs signs = signs_.of(machine);
  const Instant by_its_machine =
      std::min(signs.late_at - signs.delay, since + kRoundTripsPerDial * signs.delay);
  return std::min(std::max(by_its_machine, spoke_at), since + kLongestBacklog);
}

// One endpoint for each peer is enough, since the rest share its clock.
void Admission::report_silence(Addressee to, Instant since, Instant now) {
  const std::lock_guard lock(mutex_);
  const auto last_asked = [&](PeerKey peer) -> Instant& {
    return asked_in_silence_[static_cast<std::uint64_t>(peer) % asked_in_silence_.size()];
  };
  last_asked(to.peer) = now;
  if (!signs_.note_silence(to.machine, since, now)) return;
  for (Intake& own : intakes_) {
    own.line.for_each([&](Waiter& waiter) {
      auto& applicant = static_cast<Applicant&>(waiter);
      if (applicant.to_.machine != to.machine || now - applicant.asked_at_ < kLongSilence ||
          now - last_asked(applicant.to_.peer) < kLapse)
        return;
      last_asked(applicant.to_.peer) = now;
      own.line.leave(applicant);
      place(own, applicant, nullptr);
    });
  }
}

Instant Admission::silent_since(PeerKey machine, Instant now) {
  const std::lock_guard lock(mutex_);
  const MachineSigns::Signs signs = signs_.of(machine);
  return now - signs.reported_at < kPeerDeadline ? signs.silent_since : kNever;
}

}  // namespace stile::protocol
