// What a lane has lately done to the work that it was given (journal/probation.md).
//
//               a strike            another
//     clean ─────────────► warned ───────────► on probation ◄──┐
//       ▲                                        │             │ a strike
//       │                    it passes every     ▼             │
//       └── 8 s without ──── trial for a term: released ───────┘
//           a strike
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/tuning.hpp"

namespace stile::protocol {

/// One thing that an endpoint has found out about a lane.
struct LaneFinding {
  enum class Kind : std::uint8_t {
    unanswered,  ///< It has left a probe or a dial unanswered, where a sibling has not.
    answered,
    stalled,  ///< A strike: its work stood still. So it is unanswered too.
    slow,     ///< A strike: its work crawled.
    passed,   ///< A trial.
  };

  Kind kind{};
  Instant since{};  ///< Of a strike: when the work had left.

  [[nodiscard]] bool is_a_strike() const { return kind == Kind::stalled || kind == Kind::slow; }
};

class LaneRecord {
 public:
  static constexpr Duration kRemembered = 4 * kPeerDeadline;

  /// It must answer something before it is given work.
  [[nodiscard]] bool is_unanswered(Instant now) const { return now - unanswered_at_ < kRemembered; }
  /// It is given only copies of puts, which nothing waits for.
  [[nodiscard]] bool is_on_probation(Instant now) const { return on_probation_ && is_warned(now); }
  [[nodiscard]] bool is_warned(Instant now) const { return now - struck_at_ < kRemembered; }
  /// It has passed no trial since its last strike.
  [[nodiscard]] bool is_failing() const { return passing_since_ == kNever; }
  [[nodiscard]] Instant struck_at() const { return struck_at_; }
  [[nodiscard]] Instant trial_at() const { return trial_at_; }
  /// When anything was last held against it.
  [[nodiscard]] Instant blamed_at() const { return std::max(struck_at_, unanswered_at_); }

  void note(const LaneFinding& finding, Instant now) {
    using enum LaneFinding::Kind;
    if (finding.kind == unanswered || finding.kind == stalled) unanswered_at_ = now;
    if (finding.kind == answered || finding.kind == passed) unanswered_at_ = kLongAgo;
    if (finding.is_a_strike()) strike(finding.since, now);
    if (finding.kind == passed && is_on_probation(now)) pass(now);
  }
  void share_silence_of(const LaneRecord& other) {
    unanswered_at_ = std::max(unanswered_at_, other.unanswered_at_);
  }

 private:
  static constexpr Instant kLongAgo = Instant{} - kRemembered;
  /// A few trials show that a lane which had failed them all is mended.
  static constexpr Duration kShortTerm = 40ms;
  /// One that fails now and then needs many. It is still back within kLongestRest of its repair,
  static constexpr Duration kLongTerm = 320ms;
  /// or within a second if that term has proved too short.
  static constexpr Duration kLongestTerm = 800ms;
  static constexpr Duration kAfterAPass = 8ms;
  static constexpr Duration kAfterAFailure = 50ms;

  // One outage is one strike, however many connections have lost their work to it.
  void strike(Instant since, Instant now) {
    if (!is_warned(now)) {
      term_ = {};
      on_probation_ = false;
    } else if (since < struck_at_) {
      return;
    } else {
      trial_at_ = on_probation_ ? now + kAfterAFailure : now;
      const bool has_served_long = !on_probation_ && term_ >= kLongTerm;
      const Duration relapse = has_served_long ? kLongestTerm : kLongTerm;
      term_ = std::max(term_, is_failing() ? kShortTerm : relapse);
      on_probation_ = true;
    }
    passing_since_ = kNever;
    struck_at_ = now;
  }

  void pass(Instant now) {
    passing_since_ = std::min(passing_since_, now);
    trial_at_ = now + kAfterAPass;
    on_probation_ = now - passing_since_ < term_;
  }

  Instant unanswered_at_ = kLongAgo;
  Instant struck_at_ = kLongAgo;
  Instant passing_since_ = kNever;
  Instant trial_at_{};
  Duration term_{};
  bool on_probation_ = false;
};

}  // namespace stile::protocol
