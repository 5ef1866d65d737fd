// What a node's other answers say of one endpoint's silence: a full queue, or an outage.
#include <algorithm>

#include "protocol/admission/admission.hpp"

namespace stile::protocol {
namespace {

/// A delay that shows a long queue.
constexpr Duration kLate = kLapse / 2;
/// TCP goes on backing off for so long after the losses have ended.
constexpr Duration kLossesLast = 8s;
/// For so long beyond its last word a process may only have been unlucky, while its machine answers
/// from behind a queue that loses packets. It is time for TCP to retransmit four times.
constexpr Duration kUnluckyFor = 10s;
/// The same, if only other machines answer.
constexpr Duration kUnluckyMachineFor = 3s;

constexpr auto kIsLimited = [](const auto& intake) { return intake.window.is_limited(); };

}  // namespace

void Admission::note_sign(Addressee from, Duration delay, Instant now) {
  MachineSigns::Signs& signs = signs_.note_answer(from.machine, now);
  if (delay < kLate) return;
  if (peers_behind_queues_.note(from.peer, now) >= kPeersInAJam) many_were_late_at_ = now;
  signs.late_at = late_answer_at_ = now;
  signs.delay = delay;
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
  if (!has_seen_a_queue(now)) return Congestion::none;
  const std::lock_guard lock(mutex_);
  if (!have_many_been_late(now)) return Congestion::none;
  const MachineSigns::Signs signs = signs_.of(machine);
  const bool has_a_limit = std::ranges::any_of(intakes_, kIsLimited);
  // One prompt answer may have come between two bursts.
  const bool is_slow = signs.delay >= kLapse && now - signs.late_at < kQueueLasts &&
                       signs.answered_at - signs.late_at < kStableAfter;
  if (is_slow || queued_machines_.are_all_slow(now - kQueueLasts)) return Congestion::on_the_way;
  return loses_dials(now) || has_a_limit ? Congestion::somewhere : Congestion::none;
}

Instant Admission::excuse_silence(PeerKey machine, Instant spoke_at, Instant now) {
  if (!has_seen_a_queue(now)) return {};
  const std::lock_guard lock(mutex_);
  const bool is_lossy = lossy_until_ != Instant{} && now < lossy_until_ + kLossesLast;
  if (!is_lossy || !have_many_been_late(now)) return {};
  const MachineSigns::Signs signs = signs_.of(machine);
  const bool has_a_limit = std::ranges::any_of(intakes_, kIsLimited);
  Instant until{};
  // A lane that has failed loses dials too, and bulk keeps a short queue on a healthy link.
  if (now - signs.late_at < Witnesses::kBelievedFor &&
      (has_a_limit || signs.delay >= kLongestDoubt))
    until = std::min(signs.answered_at, spoke_at + kUnluckyFor);
  if (has_a_limit && queued_machines_.are_all_slow(now - Witnesses::kBelievedFor))
    until = std::max(until, std::min(late_answer_at_, spoke_at + kUnluckyMachineFor));
  return until;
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
