#include "protocol/admission/turn.hpp"

#include <algorithm>
#include <utility>

namespace stile::protocol {
namespace {

using Of = Admission::Sample::Of;

/// While others wait, an endpoint keeps its place for so long, and to the end of a block,
constexpr Duration kTurn = 1s;
/// unless that takes as long as this.
constexpr Duration kLongestTurn = 4s;
/// A contact has four steps, and each may take nearly a timeout.
constexpr int kTimeoutsWithoutProgress = 4;
/// An answer that has met no queue is believed for so long.
constexpr Duration kClearFor = kStableAfter;
constexpr int kMostRetries = 2;
/// A train counts for its blocks, but no single one makes a node busy.
constexpr std::uint64_t kBlockBytes = 2 << 20;
constexpr std::uint64_t kMostBlocksCounted = 4;
/// A train is timed over so much, or so long.
constexpr std::uint32_t kLapBytes = 256 << 10;
constexpr Duration kLongestLap = 500ms;

}  // namespace

bool Turn::follow(Instant now) {
  const bool was_released = advance(now);
  weigh();
  if (phase_ == Phase::free && suspects_loss_ && admission_.is_wary(kind_) &&
      origin_.is_waiting() && now - origin_.moved_at() >= kAskAgain &&
      origin_.heard_at() == Instant{})
    suspects_loss_ = !admission_.observe_silence(kind_, to_.machine, origin_.moved_at(), now);
  return was_released;
}

// Nothing is counted while all is well. A search for a silent peer is no demand on any queue.
void Turn::weigh() {
  std::uint8_t demand = 0;
  if (phase_ != Phase::idle && admission_.is_wary(kind_) &&
      (phase_ == Phase::held || origin_.heard_at() != Instant{})) {
    demand = static_cast<std::uint8_t>(
        std::clamp<std::uint64_t>(origin_.open_bytes() / kBlockBytes, 1, kMostBlocksCounted));
  }
  if (demand == demand_ && (demand == 0 || kind_ == demand_kind_)) return;
  admission_.add_demand(std::exchange(demand_kind_, kind_), -std::exchange(demand_, demand));
  admission_.add_demand(kind_, demand);
}

bool Turn::advance(Instant now) {
  if (!origin_.has_work()) {
    settle(now);
    return false;
  }
  const bool was_train = phase_ != Phase::idle && kind_ == Work::train;
  const bool is_train = was_train || origin_.has_bulk();
  if (phase_ == Phase::idle || is_train != was_train) {
    admission_.leave(*this, now);
    kind_ = is_train ? Work::train : origin_.is_connected() ? Work::message : Work::contact;
    if (phase_ != Phase::searching) return ask(now);
  }
  switch (phase_) {
    case Phase::idle:
    case Phase::free:
      return ask(now);
    case Phase::held:
      return state() == State::placed && take_place(now);
    case Phase::placed:
    case Phase::finishing:
      watch_place(now);
      return false;
    case Phase::searching:
      if (origin_.release()) return true;
      return origin_.moved_at() > since_ && origin_.held_since() == kNever && ask(now);
  }
  return false;
}

// An endpoint with no queue in its way adds to none, so slow peers do not delay it.
bool Turn::ask(Instant now) {
  if (!admission_.is_limited(kind_) || now < clear_until_) return go_free(now);
  if (kind_ != Work::train) kind_ = origin_.is_connected() ? Work::message : Work::contact;
  admission_.ask(*this, kind_, to_, now);
  if (state() == State::none) return go_free(now);
  if (state() == State::placed) return take_place(now);
  enter(Phase::held, now);
  origin_.hold();
  // What has left cannot be held. It is in the overload that the limit is about to end.
  if (!origin_.is_set_aside()) origin_.handle_siblings_proof(now);
  return false;
}

bool Turn::go_free(Instant now) {
  enter(Phase::free, now);
  return origin_.release();
}

bool Turn::take_place(Instant now) {
  enter(Phase::placed, now);
  return origin_.release();
}

// Behind so long a queue, what is left of two seconds would not hold a handshake, and a live peer
// would be failed for one lost packet.
bool Turn::may_try_later(Instant now) const {
  return retries_ < kMostRetries && kind_ == Work::contact && !origin_.is_connected() &&
         admission_.is_jammed(kind_, now);
}

void Turn::watch_place(Instant now) {
  const Duration timeout = admission_.timeout(kind_);
  const Instant moved_at = std::max(since_, origin_.moved_at());
  // One that waits for its peer to read notifications has no use for a place either.
  const bool is_stuck = now - std::max(moved_at, origin_.heard_at()) >= timeout ||
                        now - moved_at >= kTimeoutsWithoutProgress * timeout ||
                        origin_.held_since() != kNever;
  const bool is_over = now - since_ >= kTurn && moved_at > since_;
  if (!is_stuck && now - since_ < kLongestTurn && phase_ == Phase::finishing) return;
  if (is_stuck || (is_over && phase_ == Phase::finishing)) {
    is_stuck ? admission_.time_out(*this, now, origin_.heard_at() > since_)
             : admission_.leave(*this, now);
    if (is_stuck && may_try_later(now)) {
      ++retries_;
      origin_.hold();
      return settle(now);
    }
    // What it may still send is bounded, so it can just as well wait in line.
    if (phase_ == Phase::finishing) return settle(now);
    enter(Phase::searching, now);
  } else if (is_over && admission_.is_full(kind_)) {
    phase_ = Phase::finishing;
    origin_.hold();
  } else if (is_over) {
    since_ = now;
    if (admission_.is_limited(kind_)) return;
    admission_.leave(*this, now);
    enter(Phase::free, now);
  }
}

void Turn::settle(Instant now) noexcept {
  admission_.leave(*this, now);
  if (origin_.has_work() && has_lost_its_peer()) {
    enter(Phase::searching, now);
    return handle_placed();
  }
  if (!origin_.has_work()) {
    enter(Phase::idle, now);
    retries_ = 0;
    was_welcomed_ = false;
    suspects_loss_ = true;
    weigh();
    std::ignore = origin_.release();
    return;
  }
  // Only follow() may set the origin going again.
  admission_.ask(*this, kind_, to_, now);
  enter(state() == State::none ? Phase::free : Phase::held, now);
  if (state() != State::waiting) handle_placed();
}

// A train's silences are for its loss detector to judge.
void Turn::enter(Phase phase, Instant now) {
  phase_ = phase;
  was_connected_ = phase == Phase::held && origin_.is_connected();
  since_ = now;
  Duration grace{};
  if (phase == Phase::placed || phase == Phase::held) grace = admission_.timeout(kind_);
  if (phase == Phase::free && now >= clear_until_)
    grace = admission_.grace(kind_, to_.machine, now);
  origin_.set_grace(kind_ != Work::train ? grace : 0ns);
  if (phase == Phase::idle || phase == Phase::held) lap_at_ = kNever;
}

void Turn::handle_connected(PeerKey card, Duration took, Duration round_trip, Instant now) {
  if (round_trip > 0ns) admission_.observe({Of::connect, kind_, to_, card, round_trip}, now);
  // The first to get through may have followed others that were lost.
  const bool is_first = origin_.is_waiting() && origin_.heard_at() == Instant{};
  admission_.observe_dial(card, is_first ? std::max(took, now - origin_.moved_at()) : took,
                          round_trip, now);
}

// Few are reported while all is well, since that takes the node's lock.
bool Turn::is_news(Instant now) const {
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

// Only time in which it had a bundle to send counts, so a caller that is slow shows nothing.
std::optional<Duration> Turn::time_bundle(Instant now) {
  const std::uint32_t bytes = origin_.settled_bytes() - lap_bytes_;
  std::optional<Duration> took;
  if (lap_at_ != kNever) {
    const bool is_long = bytes > 0 && now - lap_at_ >= kLongestLap;
    if (bytes < kLapBytes && !is_long) return std::nullopt;
    if (now > lap_at_ && is_news(now))
      took = std::min((now - lap_at_) / bytes * kLapBytes, now - lap_at_);
  }
  lap_bytes_ = origin_.settled_bytes();
  lap_at_ = origin_.open_bytes() >= kLapBytes && phase_ != Phase::held ? now : kNever;
  return took;
}

void Turn::observe(PeerKey card, Duration took, const OriginChannel& channel) {
  const Instant now = sampled_at_ = channel.heard.at();
  const Of of = kind_ == Work::train && channel.heard.an_answer() ? Of::bundle : Of::answer;
  const Duration delay = admission_.observe({of, kind_, to_, card, took}, now);
  // A queue that has used up most of the two seconds leaves no time for a lost packet. Only the
  // first welcome counts, since a path can pass handshakes and nothing else.
  if (!channel.heard.an_answer() && !std::exchange(was_welcomed_, true) && delay >= kLapse)
    origin_.handle_siblings_proof(now);
  // A train's welcome says nothing of its pace.
  if (kind_ != Work::train || of == Of::bundle)
    clear_until_ = delay < Window::kNoQueue ? now + kClearFor : Instant{};
}

}  // namespace stile::protocol
