// When an endpoint's own silence began. Whether its peer has failed is for the Watch to say.
//
// It begins when work begins to wait, and again with each *answer*. Progress is an answer as of
// now. Other bytes may be old, since a kernel retransmits what its process wrote long ago, even
// after that has died. So they count as of the latest moment at which they prove that the peer
// heard us, and a little later for the way back. Our own delays are not held against the peer:
// `own_wait` is how long what is being read may have waited for our thread.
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
  }
  /// Work that was held begins to wait. To the watch, its silence goes on.
  void resume(Instant now) {
    const Instant held_since = unanswered_since();
    restart(now);
    backdate(held_since);
  }
  /// After restart(). Its work had been waiting in its node, and its peer silent, since then.
  void backdate(Instant since) { held_since_ = since; }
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

  /// For so long we could neither ask nor listen.
  void excuse(Duration away, Instant now) {
    const Instant before = std::exchange(since_, std::min(now, since_ + away));
    stopped_for_ += std::chrono::ceil<Span>(std::max(since_ - before, Duration::zero()));
    if (held_since_ != kNever) held_since_ = std::min(since_, held_since_ + away);
  }

  [[nodiscard]] Instant since() const { return since_; }
  /// The same, had we never been stopped. Only this compares with times at which work was issued.
  [[nodiscard]] Instant since_but_for_stops() const { return since_ - stopped_for_; }
  /// The same, with no delay of ours excused.
  [[nodiscard]] Instant unexcused_since() const { return heard_us_at_; }
  /// As since(), or earlier if its node has kept it back meanwhile.
  [[nodiscard]] Instant unanswered_since() const { return std::min(since_, held_since_); }

 private:
  using Span = std::chrono::duration<std::uint32_t, std::milli>;

  void put_off_to(Instant at) {
    if (at < since_) return;
    since_ = at;
    stopped_for_ = {};
    held_since_ = kNever;
  }
  void handle_proof(Instant heard_us_at, Instant now) {
    if (heard_us_at + kLongestWayBack >= now) return restart(now);
    heard_us_at_ = std::max(heard_us_at_, heard_us_at);
    put_off_to(heard_us_at + kLongestWayBack);
  }

  [[nodiscard]] Instant earliest_time_of(Duration boot_clock, Instant now) const;

  Instant heard_us_at_{};
  Instant since_{};  // The same, put off by the way back and by our own delays.
  Instant held_since_ = kNever;
  Instant proved_at_{};
  // The last report: what the target's clock said, and at the latest, ours.
  Duration target_clock_{};
  Instant reported_at_ = kNever;
  // The promptest welcome: what the target's boot clock said, and at the earliest, ours.
  Duration boot_clock_{};
  Instant greeted_at_ = kNever;
  Span stopped_for_{};  // How much of `since_` is owed to excuse().
};

}  // namespace stile::protocol
