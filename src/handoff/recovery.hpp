// What a sender makes of its endpoint's failure, for transfers and outboxes alike.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "node/outbound/failure_report.hpp"
#include "stile/error.hpp"
#include "values/time.hpp"

namespace stile::handoff {

/// An *outage* lasts from an endpoint's failure until its peer answers again. Outages use up the
/// deadlines of the work that waits, and only progress gives them back. A reset that succeeds is no
/// progress, or a path that passes only handshakes would be tried for ever.
class Recovery {
 public:
  /// How often silence is counted during an outage.
  static constexpr Duration kTick = std::chrono::milliseconds(20);
  /// A longer tick means that this process was stopped or starved, which is not the peer's silence.
  static constexpr Duration kLongestTick = std::chrono::milliseconds(100);

  /// What one failure means.
  struct Failure {
    /// With peer_failed, work goes on after a reset for as long as its deadline allows.
    Errc code{};
    std::string_view detail{};  ///< If the endpoint's own story would mislead.
    Duration silence{};         ///< How long it has lasted already.
    bool has_moved = false;     ///< Payload has landed since the last, so earlier silence is void.
    bool has_stalled = false;   ///< The peer answered all that time, and nothing landed.
    /// The endpoint is to be redirected to its own address, and so judge the peer as a new one
    /// would.
    bool starts_afresh = false;
  };

  /// Once for each failure.
  [[nodiscard]] Failure assess(Errc code, const node::FailureReport& report) noexcept;
  /// Something has landed that will not be sent again, or all work has ended.
  void forget_attempts() noexcept { attempts_ = 0; }

  [[nodiscard]] bool is_in_outage() const { return counted_to_.has_value(); }
  void begin_outage(Instant now) noexcept;
  void end_outage() noexcept { counted_to_.reset(); }

  // During an outage.
  /// Gives the silence since the last call, which is for the peer's watch to tell. Other time, as
  /// when a living peer is slow or its own node holds the reset back, counts only if that fails.
  Duration count(Instant now, const node::FailureReport& report) noexcept;
  /// The silence since the outage began, as of the last count.
  [[nodiscard]] Duration counted() const { return counted_; }
  /// And the most that count() may add for the time so far.
  [[nodiscard]] Duration uncounted(Instant now) const;
  /// After count(), for FailureReport::set_patience(). The first deadline has so much `left`.
  [[nodiscard]] Duration patience(Duration left, const node::FailureReport& report) noexcept;
  [[nodiscard]] Instant counted_to() const { return counted_to_.value_or(kNever); }

 private:
  [[nodiscard]] Duration tick(Instant now) const;

  std::optional<Instant> counted_to_;
  Duration counted_{};
  Duration silent_{};                     // Since the last failure: what has been counted,
  Duration excused_{};                    // and what has not.
  Duration owed_{};                       // From before it, and yet to be counted.
  Duration patience_ = Duration::max();   // As last given,
  Duration least_patience_{};             // and what keeps the next call apart from the last.
  std::uint64_t started_afresh_for_ = 0;  // A process.
  std::uint32_t advances_ = 0;            // As in the last FailureReport.
  unsigned attempts_ = 0;                 // That have moved payload, since forget_attempts().
};

}  // namespace stile::handoff
