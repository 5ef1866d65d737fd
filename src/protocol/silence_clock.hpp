// The two seconds of promise 6: when they begin, and what puts them off.
//
// They begin when work begins to wait, and again with each *answer*. Progress is an answer as of
// now. Other bytes may be old, since a kernel retransmits what its process wrote long ago, even
// after that has died. So they count as of the latest moment at which they prove that the peer
// heard us, and a little later for the way back. Our own delays are not held against the peer:
// `own_wait` is how long what is being read may have waited for our thread.
//
// The *silence* is this endpoint's own. The deadline is also put off by what its siblings prove.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "protocol/tuning.hpp"

namespace stile::protocol {

class SilenceClock {
 public:
  /// What one connection has brought, in spells of kLapse.
  class Arrivals {
   public:
    Arrivals() = default;
    explicit Arrivals(Instant welcomed_at) : latest_(welcomed_at), earlier_(welcomed_at) {}

    /// Returns when the spell before the latest began.
    [[nodiscard]] Instant note(Instant now) {
      if (now - latest_ >= kLapse) earlier_ = std::exchange(latest_, now);
      return earlier_;
    }

   private:
    Instant latest_{};
    Instant earlier_{};
  };

  /// Work begins to wait, or has made progress.
  void restart(Instant now) {
    put_off_to(now);
    heard_us_at_ = since_;
    absent_for_ = longest_absence_ = {};
    asked_ = opening_excused_ = returns_slowly_ = return_excused_ = denied_ = false;
  }
  /// Others have been asking in this one's place `since` then.
  void backdate(Instant since) {
    since_ = std::min(since_, since);
    heard_us_at_ = std::min(heard_us_at_, since);
    asked_ = true;
  }
  /// Bytes of any kind, on a connection that has been welcomed. To a sender that hears nothing TCP
  /// allows one late burst. A second shows that the first was acknowledged.
  void handle_bytes(Arrivals& arrivals, Duration own_wait, Instant now) {
    handle_proof(arrivals.note(now) + own_wait, now);
  }
  /// The target's boot clock showed this after our hello had left.
  void handle_welcome(Duration boot_clock, Instant greeted_at, Instant now);
  /// A report, which a target writes only when it has just read something of ours. `probed_at` is
  /// when the probe that it answers was composed, or never.
  void handle_report(Duration target_clock, Duration boot_clock, Instant probed_at,
                     Duration own_wait, Instant now);
  /// The next to report may be another machine.
  void forget_target() {
    reported_at_ = greeted_at_ = kNever;
    proved_at_ = {};
  }

  /// Something that left no earlier than this has been answered.
  void handle_round_trip(Instant asked_at) {
    if (asked_at != kNever) proved_at_ = std::max(proved_at_, asked_at);
  }
  [[nodiscard]] Instant proved_at() const { return proved_at_; }
  /// The same has happened to another endpoint, with the process that this one wants.
  void handle_siblings_proof(Instant asked_at) {
    if (denied_ || asked_at <= std::max(since_, vouched_at_)) return;
    vouched_at_ = asked_at;
    absent_for_ = {};
  }
  /// The peer denies this one's key, so its siblings' luck is no reason to wait, and never was.
  void set_denied(bool denied) {
    denied_ = denied;
    if (denied) vouched_at_ = {};
  }
  [[nodiscard]] bool is_denied() const { return denied_; }

  /// Since the last answer, nothing has been asked: it all waits for our own thread.
  [[nodiscard]] bool is_yet_to_ask() const { return !asked_; }
  /// `chosen` is how long we would have waited before asking in any case.
  void excuse_delay_in_asking(Duration chosen, Instant now) {
    const Instant before = since_ - slow_to_ask_for_;
    put_off_to(now - std::max(chosen, kLapse));
    slow_to_ask_for_ = std::chrono::floor<decltype(slow_to_ask_for_)>(
        std::min(since_ - before, kProgressDeadline));
  }
  void handle_asked() { asked_ = true; }
  /// A port has come back, and our own thread keeps us from dialling it. Until a dial has left,
  /// time for a handshake remains. Once in a silence, since it may lead to nothing.
  void begin_slow_return(Instant now) {
    if (return_excused_) return;
    returns_slowly_ = true;
    continue_slow_return(now);
  }
  void continue_slow_return(Instant now) {
    if (!returns_slowly_ || due_at() >= now + kUsualOvertime) return;
    since_ = now + kUsualOvertime - kPeerDeadline;
    return_excused_ = true;
  }
  void end_slow_return(Instant now) {
    continue_slow_return(now);
    returns_slowly_ = false;
  }
  /// We were stopped or starved for so long. Returns how much of that is to be excused: a node that
  /// keeps losing its core gets the turns that it needs to ask and to listen, and no more.
  [[nodiscard]] Duration note_absence(Duration away) {
    longest_absence_ = std::max(longest_absence_, std::chrono::ceil<Span>(away));
    away = std::min<Duration>(away, kTurnsToAsk * Duration(longest_absence_) - absent_for_);
    absent_for_ += std::chrono::floor<Span>(away);
    return away;
  }
  /// For so long we could neither ask nor listen.
  void excuse(Duration away, Instant now) {
    if (vouched_at_ > since_) vouched_at_ = std::min(now, vouched_at_ + away);
    // If a connection ran before the timer, the same stop has been excused as a delay in asking.
    // But that left us kLapse behind, and any more time may have been a later stop.
    away = std::max({away - std::exchange(slow_to_ask_for_, {}),
                     std::min(away, now - since_ - kLapse), Duration::zero()});
    const Instant before = std::exchange(since_, std::min(now, since_ + away));
    stopped_for_ += std::chrono::ceil<Span>(std::max(since_ - before, Duration::zero()));
  }
  /// A handshake is no answer, since a path can pass handshakes and nothing else. But one may
  /// follow `by` then, and is waited for, for at most `overtime` from now or from the deadline.
  void wait_for_handshake(Instant by, Duration overtime, Instant now) {
    expected_by_ = std::max(expected_by_, std::min(by, std::min(now, due_at()) + overtime));
  }
  /// The peer answered another endpoint then, so a lane worked, and our thread is far behind.
  void wait_for_own_turn(Instant answered_at) {
    if (answered_at != Instant{})
      expected_by_ = std::max(expected_by_, answered_at + kPeerDeadline);
  }
  /// Our own node has kept us from asking, and will have let us by then.
  void wait_for_own_node(Instant until) { expected_by_ = std::max(expected_by_, until); }
  /// The peer has spoken in a handshake.
  void handle_opening(Duration own_wait, Instant now) {
    if (own_wait > kLapse && !opening_excused_) {
      opening_excused_ = true;
      since_ = std::min(now, since_ + own_wait - kLapse);
    }
  }

  [[nodiscard]] Instant since() const { return since_; }
  /// The same, had we never been stopped. Only this compares with times at which work was issued.
  [[nodiscard]] Instant since_but_for_stops() const { return since_ - stopped_for_; }
  /// The same, with no delay of ours excused.
  [[nodiscard]] Instant unexcused_since() const { return heard_us_at_; }
  /// When the two seconds are over.
  [[nodiscard]] Instant due_at() const { return std::max(since_, vouched_at_) + kPeerDeadline; }
  /// When the peer has failed.
  [[nodiscard]] Instant expires_at() const { return std::max(expected_by_, due_at()); }

 private:
  using Span = std::chrono::duration<std::uint32_t, std::milli>;

  /// Six make a dial, its handshake, a probe and its answer. Each may wait for the timer's turn,
  /// and the first dial may have been too early.
  static constexpr int kTurnsToAsk = 24;

  void put_off_to(Instant at) {
    if (at < since_) return;
    since_ = at;
    stopped_for_ = slow_to_ask_for_ = {};
  }
  void handle_proof(Instant heard_us_at, Instant now) {
    if (heard_us_at + kLongestWayBack >= now) return restart(now);
    if (heard_us_at > heard_us_at_) absent_for_ = {};
    heard_us_at_ = std::max(heard_us_at_, heard_us_at);
    put_off_to(heard_us_at + kLongestWayBack);
  }

  [[nodiscard]] Instant earliest_time_of(Duration boot_clock, Instant now) const;

  Instant heard_us_at_{};
  Instant since_{};  // The same, put off by the way back and by our own delays.
  Instant expected_by_{};
  Instant proved_at_{};
  Instant vouched_at_{};  // By a sibling.
  // The last report: what the target's clock said, and at the latest, ours.
  Duration target_clock_{};
  Instant reported_at_ = kNever;
  // The promptest welcome: what the target's boot clock said, and at the earliest, ours.
  Duration boot_clock_{};
  Instant greeted_at_ = kNever;
  Span absent_for_{};  // Excused since the last answer.
  Span longest_absence_{};
  Span stopped_for_{};  // How much of `since_` is owed to excuse().
  std::chrono::duration<std::uint16_t, std::milli>
      slow_to_ask_for_{};  // And to a later delay in asking.
  bool asked_ : 1 = false;
  bool opening_excused_ : 1 = false;  // Once in a silence, or handshakes alone could keep it going.
  bool return_excused_ : 1 = false;   // Likewise.
  bool returns_slowly_ : 1 = false;
  bool denied_ : 1 = false;
};

}  // namespace stile::protocol
