#include "protocol/admission/admission.hpp"

#include <algorithm>
#include <utility>

namespace stile::protocol {
namespace {

using State = Applicant::State;

/// Losses that are further apart are those of any busy link.
constexpr int kDialsBetweenLosses = 16;
/// For each peer that says nothing on a path that loses nothing. Dead peers then leave the line
/// ever faster, and live ones that start in their place add little.
constexpr std::size_t kSpareTurns = 3;

// Other threads read these all the time, and their cache line should be left alone.
template <typename T>
void publish(std::atomic<T>& to, T value) {
  if (to.load(std::memory_order_relaxed) != value) to.store(value, std::memory_order_relaxed);
}

}  // namespace

Duration Admission::grace(Work work, PeerKey machine, Instant now) {
  const Intake& own = intake(work);
  if (now >= own.is_queued_until.load()) return 0ns;
  const std::lock_guard lock(mutex_);
  return own.machines.has_met_a_queue(machine, now - Witnesses::kBelievedFor) ? own.window.grace()
                                                                              : 0ns;
}

void Admission::ask(Applicant& applicant, Work work, Addressee to, Instant now) {
  const std::lock_guard lock(mutex_);
  Intake& own = intake(work);
  serve(own, nullptr, now);
  if (!own.window.is_limited()) return;
  if (!own.machines.is_slow(to.machine, own.window.limited_since() - Witnesses::kBelievedFor))
    return;
  applicant.work_ = work;
  applicant.state_ = State::waiting;
  own.line.join(applicant, to.peer);
  serve(own, &applicant, now);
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
  serve(intake(applicant.work_), nullptr, now);
}

void Admission::time_out(Applicant& applicant, Instant now, bool has_connected) {
  const std::lock_guard lock(mutex_);
  Intake& own = intake(applicant.work_);
  remove(applicant);
  if (!has_connected && !loses_dials(now) && now >= own.window.is_jammed_until())
    own.spare_turns += kSpareTurns;
  own.window.handle_timeout(!own.line.empty(), now);
  serve(own, nullptr, now);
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

Duration Admission::observe(const Sample& sample, Instant now) {
  using Of = Sample::Of;
  const std::lock_guard lock(mutex_);
  const std::optional<Duration> delay = delay_in(sample, now);
  if (!delay) return sample.took;
  Intake& own = intake(sample.work);
  const bool is_connect = sample.of == Of::connect;
  if ((sample.work == Work::train) != (sample.of == Of::bundle)) return *delay;
  // A connect can be prompt though the peer is far behind.
  if (!is_connect || *delay >= Window::kNoQueue)
    own.machines.note(sample.from.machine, *delay, now);
  if (is_connect && !own.window.is_late(*delay)) return *delay;
  const bool is_busy = own.demand > Window::kLittleWork;
  own.window.observe({sample.from.peer, sample.took, *delay, is_connect, is_busy, loses_dials(now)},
                     !own.line.empty(), now);
  serve(own, nullptr, now);
  return *delay;
}

void Admission::observe_dial(PeerKey card, Duration took, Duration round_trip, Instant now) {
  const std::lock_guard lock(mutex_);
  bases_.weigh_loss(card, took, now);
  if (took - round_trip < kAskAgain) {
    dials_since_loss_ = std::min(dials_since_loss_ + 1, kDialsBetweenLosses);
  } else {
    note_loss(now);
  }
}

// The dial that follows a lost one may be a second away, and by then the first contacts fail.
bool Admission::observe_silence(Work work, PeerKey machine, Instant since, Instant now) {
  const std::lock_guard lock(mutex_);
  if (!intake(work).machines.has_answered_since(machine, since + kAskAgain)) return false;
  note_loss(now);
  return true;
}

void Admission::note_loss(Instant now) {
  if (std::exchange(dials_since_loss_, 0) < kDialsBetweenLosses)
    lossy_until_ = now + Witnesses::kBelievedFor;
}

void Admission::serve(Intake& intake, const Applicant* asker, Instant now) {
  while (!intake.line.empty() && (intake.placed < intake.window.size() || intake.spare_turns > 0)) {
    if (intake.placed >= intake.window.size()) --intake.spare_turns;
    auto& applicant = static_cast<Applicant&>(intake.line.take_first());
    ++intake.placed;
    // Its owner may destroy it once it has left, for which it needs the lock.
    applicant.state_ = State::placed;
    if (&applicant != asker) applicant.handle_placed();
  }
  intake.spare_turns = 0;
  if (intake.line.empty() && asker == nullptr) intake.window.relax(now);
  const bool is_limited = intake.window.is_limited();
  publish(intake.is_limited, is_limited);
  publish(intake.is_wary, intake.window.is_wary());
  publish(intake.is_full, !intake.line.empty());
  publish(intake.timeout, intake.window.timeout());
  publish(intake.is_jammed_until, intake.window.is_jammed_until());
  publish(intake.is_queued_until, intake.window.is_queued_until());
}

}  // namespace stile::protocol
