#include "protocol/admission/turn.hpp"

#include <algorithm>
#include <utility>

namespace stile::protocol {
namespace {

using Of = Admission::Sample::Of;

/// A contact has four steps, and each may take nearly a timeout.
constexpr int kTimeoutsWithoutProgress = 4;
constexpr int kMostRetries = 2;
/// Time for TCP to retransmit three times, behind a queue that doubles its timeout.
constexpr Duration kGraceInAJam = 3s;
/// A first contact covers at most so many pieces, which is two blocks with their adds.
constexpr std::uint64_t kContactPieces = 66;
/// A train counts for its blocks, but no single one makes a node busy.
constexpr std::uint64_t kBlockBytes = 2 << 20;
constexpr std::uint64_t kMostBlocksCounted = 4;
constexpr Duration kBeyondADelayedAck = 60ms;
/// A train is timed over so much, or so long.
constexpr std::uint32_t kLapBytes = 256 << 10;
constexpr Duration kLongestLap = 500ms;

}  // namespace

bool Turn::follow(Instant now) {
  if (is_unsettled()) settle(now);
  if (!origin_.has_work()) return false;
  const bool was_released = advance(now);
  if (is_making_contact() && !origin_.is_connected())
    contact_end_ = std::min(origin_.queue().tail(), origin_.floor() + kContactPieces);
  note_first_dial();
  origin_.set_grace(grace(now));
  count_as(weigh(now));
  return was_released;
}

// A train's silences are for its loss detector to judge.
Duration Turn::grace(Instant now) const {
  if (kind_ == Work::train) return 0ns;
  if (phase_ == Phase::placed &&
      (admission_.is_limited_by_a_queue(kind_) || admission_.is_full(kind_)))
    return admission_.timeout(kind_);
  // TCP will retransmit, and dials would only join the jam.
  if (kind_ == Work::message && admission_.is_limited(kind_) &&
      admission_.is_behind_a_queue(kind_, to_.machine, now - kLastChance, now))
    return kGraceInAJam;
  return admission_.grace(to_.machine, now);
}

bool Turn::advance(Instant now) {
  if (follow_kind(now)) return ask(now);
  if (kind_ == Work::message && (phase_ != Phase::held || must_move_on()))
    return pace_messages(now);
  switch (phase_) {
    case Phase::held:
      if (state() == State::placed) return start(Phase::placed, now);
      if (!origin_.must_dial()) return false;
      admission_.leave(*this, now);
      return start(without_a_place(), now);
    case Phase::placed:
      watch_place(now);
      return false;
    case Phase::free:
      look_for_loss(now);
      return may_try_later(now) && ask(now);
    case Phase::idle:
    case Phase::established:
      break;
  }
  return origin_.release();
}

// What is issued while a flight is under way leaves with the next, so fewer packets carry more.
bool Turn::pace_messages(Instant now) {
  if (must_move_on()) {
    admission_.leave(*this, now);
    return origin_.is_connected() ? ask(now) : start(Phase::established, now);
  }
  if (phase_ == Phase::placed) watch_place(now);
  look_for_loss(now);
  if (!admission_.is_limited(kind_)) return origin_.release();
  if (origin_.unsent() > origin_.floor()) origin_.hold();
  return false;
}

void Turn::establish(Instant now) {
  if (kind_ == Work::contact) kind_ = Work::message;
  enter(Phase::established, now);
}

// True if it has to ask for a place. A block may be issued in several calls, and so begin as
// short work.
bool Turn::follow_kind(Instant now) {
  const bool is_new = phase_ == Phase::idle;
  if (!is_new && (kind_ == Work::train || !origin_.has_bulk())) return false;
  const bool may_wait =
      !origin_.is_connected() && (is_new || phase_ == Phase::held ||
                                  (is_making_contact() && now - origin_.moved_at() < kLapse));
  admission_.leave(*this, now);
  kind_ = origin_.has_bulk() ? Work::train : Work::contact;
  if (may_wait) return true;
  establish(now);
  return kind_ == Work::message;
}

bool Turn::ask(Instant now) {
  if (admission_.is_limited(kind_)) admission_.ask(*this, kind_, to_, now);
  if (state() == State::none) return start(without_a_place(), now);
  if (state() == State::placed) return start(Phase::placed, now);
  if (phase_ != Phase::held) {
    if (phase_ == Phase::free && retries_ < kMostRetries) ++retries_;
    enter(Phase::held, now);
  }
  origin_.hold();
  return false;
}

bool Turn::start(Phase phase, Instant now) {
  was_placed_ |= phase == Phase::placed;
  if (phase != phase_) enter(phase, now);
  return origin_.release();
}

// One that waits for its peer to read notifications has no use for a place either.
void Turn::watch_place(Instant now) {
  const Duration timeout = admission_.timeout(kind_);
  const Instant moved_at = std::max(since_, origin_.moved_at());
  if (now - std::max(moved_at, origin_.heard_at()) < timeout &&
      now - moved_at < kTimeoutsWithoutProgress * timeout && origin_.held_since() == kNever &&
      !origin_.is_refused())
    return;
  admission_.time_out(*this, now, origin_.heard_at() > since_ || origin_.is_refused());
  enter(without_a_place(), now);
}

void Turn::note_first_dial() {
  if (dialled_since_ != origin_.moved_at()) {
    const OriginChannel* const first = origin_.is_connected() ? nullptr : origin_.oldest_asker();
    if (first == nullptr) return;
    dialled_since_ = origin_.moved_at();
    first_card_ = card_on(first->lane);
  }
}

// The kernel of a process that is stopped still acknowledges. In a jam its answer is as likely
// lost.
void Turn::look_for_loss(Instant now) {
  const Instant since = origin_.moved_at();
  if (dials_ != Dials::unknown || !admission_.sees_a_queue(now) || !origin_.is_waiting() ||
      now - since < kAskAgain || origin_.heard_at() > (kind_ == Work::message ? since : Instant{}))
    return;
  const OriginChannel* const asker = origin_.oldest_asker();
  const bool is_up = asker != nullptr && asker->is_up();
  if (!is_up && dialled_since_ != since) return;
  if (is_up && !admission_.is_limited(kind_) &&
      tcp_state(*asker).unacknowledged_for < now - since - kFabricGrace)
    return;
  const PeerKey card = is_up ? card_on(asker->lane) : first_card_;
  if (admission_.observe_silence(kind_, to_.machine, card, since, now)) dials_ = Dials::are_lost;
}

// Behind a full queue two seconds may not hold a handshake. So a contact that began before the
// limit goes into the line, and so does one whose dials the queue has lost. But not if the peer may
// be to blame: a dead process's host refuses dials, a stopped one's takes them, and a machine that
// is cut off answers nobody.
bool Turn::may_try_later(Instant now) const {
  if (!admission_.is_limited(kind_) || retries_ == kMostRetries || dials_ == Dials::are_refused ||
      origin_.is_connected() || origin_.unsent() > origin_.floor())
    return false;
  if (was_placed_ && origin_.heard_at() != Instant{}) return false;
  const Instant since = origin_.moved_at() + (was_placed_ ? kAskAgain : 0ms);
  return admission_.is_behind_a_queue(kind_, to_.machine, since, now);
}

void Turn::settle(Instant now) noexcept {
  // Only follow() may set the origin going again.
  if (must_move_on()) return handle_placed();
  if (origin_.has_work() && !has_made_contact()) return;
  // One that fails with nothing to report says as little of a queue as one that is silent. A window
  // that heard of neither would never grow.
  if (phase_ == Phase::placed && origin_.failure() && sampled_at_ < since_)
    admission_.time_out(*this, now, /*has_connected=*/true);
  admission_.leave(*this, now);
  if (origin_.has_work()) return establish(now);
  enter(Phase::idle, now);
  retries_ = 0;
  was_placed_ = false;
  dials_ = Dials::unknown;
  count_as({});
  std::ignore = origin_.release();
}

void Turn::enter(Phase phase, Instant now) {
  phase_ = phase;
  since_ = now;
  if (is_making_contact()) return;
  lap_at_ = kNever;
  contact_end_ = Sequence::none;
}

// Nothing is counted while all is well. A search for a silent peer is no demand on any queue.
Demand Turn::weigh(Instant now) const {
  if (phase_ == Phase::established) {
    return {
        .work = kind_,
        .amount = static_cast<std::uint8_t>(kind_ == Work::message && admission_.is_wary(kind_)),
        .is_established = (admission_.is_wary(Work::contact) || admission_.is_wary(Work::train)) &&
                          (!origin_.is_waiting() || now - origin_.silent_since() < kStableAfter)};
  }
  const bool is_late = phase_ == Phase::held || now - since_ >= kSlowestTick;
  if (!admission_.is_wary(kind_) || (phase_ != Phase::held && origin_.heard_at() == Instant{}))
    return {.is_late_contact = is_late};
  return {.work = kind_,
          .amount = static_cast<std::uint8_t>(
              std::clamp<std::uint64_t>(origin_.open_bytes() / kBlockBytes, 1, kMostBlocksCounted)),
          .is_late_contact = is_late};
}

void Turn::count_as(Demand demand) {
  if (demand != demand_) admission_.change_demand(std::exchange(demand_, demand), demand);
}

void Turn::handle_connected(PeerKey card, Duration took, Duration round_trip, Instant now) {
  if (round_trip > 0ns) admission_.observe({Of::connect, kind_, to_, card, round_trip}, now);
  // The first to get through may have followed others that were lost. Another card may have failed.
  const Instant since = origin_.moved_at();
  const bool follows_a_loss = origin_.is_waiting() && origin_.heard_at() == Instant{} &&
                              (dialled_since_ != since || first_card_ == card);
  admission_.observe_dial(card, follows_a_loss ? std::max(took, now - since) : took, round_trip,
                          now);
}

// Few are reported while all is well, since that takes the node's lock.
bool Turn::is_news(Instant now) const {
  if (kind_ == Work::message) return admission_.sees_a_queue(now) || admission_.is_limited(kind_);
  if (!is_making_contact()) return false;
  return now - sampled_at_ >= kLapse || admission_.is_wary(kind_);
}

// At most one for each round trip.
std::optional<Duration> Turn::time_answer(const OriginChannel& channel) const {
  if (!channel.is_up()) return std::nullopt;
  const Instant now = channel.heard.at();
  const Instant asked_at =
      channel.heard.an_answer() ? origin_.proved_at() : channel.dial.greeted_at();
  if (asked_at <= sampled_at_ || asked_at > now || !is_news(now)) return std::nullopt;
  return now - asked_at;
}

// Connected endpoints seldom dial, so a late answer has the kernel's own round trip looked at. No
// process can lengthen that by more than a delayed acknowledgement.
std::optional<Duration> Turn::time_queue(const OriginChannel& channel) {
  if (kind_ != Work::message || !channel.is_up() || !channel.heard.an_answer()) return std::nullopt;
  const Instant now = channel.heard.at();
  const Instant asked_at = origin_.proved_at();
  if (asked_at <= sampled_at_ || now - asked_at < kLapse) return std::nullopt;
  const Duration trip = std::min(tcp_state(channel).round_trip, now - asked_at);
  if (trip > kBeyondADelayedAck) return trip;
  if (!is_news(now)) sampled_at_ = now;
  return std::nullopt;
}

// Only time in which it had a bundle to send counts, so a caller that is slow shows nothing.
std::optional<Duration> Turn::time_bundle(Instant now) {
  if (!is_making_contact()) return std::nullopt;
  const std::uint32_t bytes = origin_.settled_bytes() - lap_bytes_;
  std::optional<Duration> took;
  if (lap_at_ != kNever) {
    const bool is_long = bytes > 0 && now - lap_at_ >= kLongestLap;
    if (bytes < kLapBytes && !is_long) return std::nullopt;
    if (now > lap_at_ && is_news(now))
      took = std::min((now - lap_at_) / bytes * kLapBytes, now - lap_at_);
  }
  lap_bytes_ = origin_.settled_bytes();
  lap_at_ = origin_.open_bytes() >= kLapBytes ? now : kNever;
  return took;
}

void Turn::observe(PeerKey card, Duration took, const OriginChannel& channel) {
  const Instant now = sampled_at_ = channel.heard.at();
  admission_.observe({times_bundles(channel) ? Of::bundle : Of::answer, kind_, to_, card, took},
                     now);
}

}  // namespace stile::protocol
