// What an Origin knows, and all that a driver may ask of it. Nothing here changes it: the calls
// that do are in origin.hpp.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/credit.hpp"
#include "protocol/credits/credit_link.hpp"
#include "protocol/debts.hpp"
#include "protocol/dialer/dialer.hpp"
#include "protocol/endpoint_queue.hpp"
#include "protocol/fence_timer.hpp"
#include "protocol/lease.hpp"
#include "protocol/multipath/extra_streams.hpp"
#include "protocol/multipath/loss_detector.hpp"
#include "protocol/multipath/probation.hpp"
#include "protocol/multipath/slow_lane_alarm.hpp"
#include "protocol/multipath/striper.hpp"
#include "protocol/origin_channel.hpp"
#include "protocol/silence_clock.hpp"
#include "protocol/tuning.hpp"
#include "protocol/usage.hpp"
#include "protocol/wire.hpp"
#include "stile/snapshot.hpp"

namespace stile::protocol {

class Meter;
struct Meters;

class OriginState {
 public:
  struct Failure {
    Errc code{};
    bool forgotten = false;           ///< The same process answers, but has lost the session.
    bool hung_put = false;            ///< As in wire::Header, and so a reset has failed.
    bool stalled = false;             ///< It has answered, but nothing has settled.
    bool unsent = false;              ///< `rejected` was refused here, as another process's.
    std::optional<Request> rejected;  ///< The piece that the target refused, if that is the cause.
  };

  OriginState(const OriginState&) = delete;
  OriginState& operator=(const OriginState&) = delete;

  // Whose its work is.
  [[nodiscard]] Incarnation last_met() const { return last_met_; }
  /// A process has welcomed it since the last reset, and any other that does so fails it.
  [[nodiscard]] bool is_bound() const { return incarnation_ != Incarnation::unknown; }
  /// That process, or else the owner of the first handle since the last reset, or else unknown.
  /// Whomever the driver lets answer, no work is sent to any but its owner.
  [[nodiscard]] Incarnation wanted() const { return is_bound() ? incarnation_ : owner_; }
  [[nodiscard]] bool presumes(Incarnation process) const { return process == presumed_; }
  /// From then on no write that has failed can begin to land.
  [[nodiscard]] Instant writes_expire_at() const {
    return std::max(doubt_.expires_at, all_expired_at_);
  }

  // How far that has got.
  /// Everything has completed.
  [[nodiscard]] bool idle() const { return queue_.empty(); }
  /// Some of it needs the target.
  [[nodiscard]] bool has_work() const { return queue_.waiting(); }
  [[nodiscard]] bool has_bulk() const { return unsent_bytes_ > tuning_.bundle_bytes; }
  /// More waits to be sent than a lane takes at once.
  [[nodiscard]] bool has_backlog() const { return !failure_ && has_bulk() && unsent_ < held_from_; }
  /// It is held, and all that has left is settled. So it has no timer, and dials nothing.
  [[nodiscard]] bool is_set_aside() const { return queue_.floor() >= held_from_ && has_work(); }
  /// All that has left is settled, and the rest waits for its receiver's link.
  [[nodiscard]] bool awaits_bulk_credit() const {
    return meters_ && queue_.floor() == unsent_ && lacks_bulk_credit();
  }
  /// Issued, and not settled.
  [[nodiscard]] std::uint64_t open_bytes() const { return unsent_bytes_ + flight_bytes(); }
  /// Ever, headers included. It wraps.
  [[nodiscard]] std::uint32_t settled_bytes() const { return settled_bytes_; }
  [[nodiscard]] Sequence unsent() const { return unsent_; }
  /// Small requests, and pieces that have been cut from large ones, that have yet to leave.
  [[nodiscard]] std::uint64_t unsent_pieces() const {
    return std::max(queue_.cut_end(), unsent_) - unsent_;
  }
  /// All before it has been applied, or has failed. Progress is a rise in this.
  [[nodiscard]] Sequence floor() const { return queue_.floor(); }
  /// Requests, flushes and resets that have completed, ever.
  [[nodiscard]] std::uint64_t retired() const { return queue_.retired(); }
  /// How often the floor has risen over payload. It wraps.
  [[nodiscard]] std::uint32_t advances() const { return advances_; }
  /// The oldest operation whose buffer a thread is reading or writing, or none.
  [[nodiscard]] Sequence in_use() const;
  [[nodiscard]] bool is_resetting() const { return queue_.is_resetting(); }
  [[nodiscard]] const std::optional<Failure>& failure() const { return failure_; }

  // What it waits for, and since when.
  [[nodiscard]] Instant deadline() const { return std::min(deadline_, queue_.held_until()); }
  /// Its two seconds are running: handle_issued() has found work that needs the target.
  [[nodiscard]] bool is_waiting() const { return deadline_ != kNever; }
  /// When a reset that waits for old writes to expire will complete, or never.
  [[nodiscard]] Instant held_until() const { return queue_.held_until(); }
  /// Since when it has waited for nothing but room for a notification, or kNever.
  [[nodiscard]] Instant held_since() const { return is_held() ? credit_.held_since() : kNever; }
  /// When its own silence began.
  [[nodiscard]] Instant silent_since() const { return clock_.since(); }
  [[nodiscard]] Instant silent_since_unexcused() const { return clock_.unexcused_since(); }
  /// The process last met has answered something that was asked then, or later.
  [[nodiscard]] Instant proved_at() const { return clock_.proved_at(); }
  /// When the floor last rose, or work began to wait.
  [[nodiscard]] Instant moved_at() const { return progress_at_; }
  /// While it is waiting: since when there has been none.
  [[nodiscard]] Instant unmoved_since() const { return std::min(progress_at_, held_since()); }
  /// When anything last came by a connection that it still has, even a step of a handshake.
  [[nodiscard]] Instant heard_at() const;
  /// The connection that has owed an answer for longest, or else the oldest dial, or null.
  [[nodiscard]] const OriginChannel* oldest_asker() const;
  /// It is held, but the watch needs it to dial.
  [[nodiscard]] bool must_dial() const { return watched_.must_dial(); }
  /// Work waits, and there is no lane or no answer. The timer then decides when to dial
  /// again, and its lateness has to show how long the handshakes are being kept waiting.
  [[nodiscard]] bool is_in_doubt(Instant now) const {
    return is_at_work() && (now - clock_.since() >= kLapse || !paths_.any_up());
  }
  /// Work has waited so long that what comes next may be a failover.
  [[nodiscard]] bool is_overdue(Instant now) const {
    return is_at_work() && now - stuck_since() >= kLapse;
  }

  // Its lanes.
  [[nodiscard]] bool has_channels() const { return !paths_.channels().empty(); }
  [[nodiscard]] bool is_connected() const { return paths_.any_up(); }
  /// Most of its lanes have ended their last dial or connection, as a dead process's host does.
  [[nodiscard]] bool is_refused() const;
  /// The lane that it dials first.
  [[nodiscard]] LaneId preferred_lane() const {
    return LaneId{static_cast<std::uint8_t>(dialer_.preferred_lane())};
  }
  [[nodiscard]] Pressure pressure() const { return dialer_.pressure(); }
  /// A later dial on its lane has said hello too. A target that hears that first hangs up on it.
  [[nodiscard]] bool may_be_overtaken(const OriginChannel& channel) const {
    const OriginChannel* const other = paths_.other(channel);
    return channel.state == OriginChannel::State::greeting && other != nullptr &&
           other->state != OriginChannel::State::dialling && other->generation > channel.generation;
  }
  /// At which this connection's path is believed to carry puts. A slow one's trials presume more.
  [[nodiscard]] Rate rate(const OriginChannel& channel) const {
    return paths_[channel][Direction::out].sober_rate(tuning_.piece_bytes);
  }
  [[nodiscard]] Usage usage() const;

  // For reports.
  [[nodiscard]] const Counters& counters() const { return counters_; }
  [[nodiscard]] std::uint64_t sent_bytes(LaneId lane) const {
    return paths_.lanes()[raw(lane)].sent_bytes;
  }
  /// Of those, what went by lanes that were the peer's fallbacks at the time.
  [[nodiscard]] std::uint64_t fallback_bytes() const { return fallback_bytes_; }
  void describe(EndpointSnapshot& snapshot) const;
  /// Adds to the totals, but for those of the lanes, which its driver numbers.
  void add_to(Snapshot& totals) const;

 protected:
  /// Writes had left for that process when their era failed, and no reset has been answered since.
  struct Doubt {
    Incarnation process = Incarnation::unknown;
    Instant expires_at{};
  };
  struct Stripe {
    Range range;
    std::size_t bytes = 0;
    std::size_t left_bytes = 0;
    PathSet::Mask takers{};
    bool by_reference = false;
    bool behind_a_fence = false;  ///< That had yet to be passed when it began to leave.
  };
  struct MetersDeleter {
    void operator()(Meters* meters) const;
  };

  OriginState(EndpointId id, const std::vector<bool>& fallbacks, const Tuning& tuning,
              Debts& debts);
  ~OriginState() = default;

  [[nodiscard]] bool is_at_work() const { return has_work() && !is_set_aside(); }
  /// A pacing delay that the target has asked for is no sign of trouble.
  [[nodiscard]] Instant stuck_since() const { return std::max(progress_at_, rested_at_); }
  [[nodiscard]] std::size_t flight_bytes() const;
  [[nodiscard]] bool lacks_credit() const;
  [[nodiscard]] bool is_held() const { return credit_.is_known() && lacks_credit(); }
  /// How much payload a bundle may have ahead of that operation. It may not leave if this is zero.
  [[nodiscard]] std::uint64_t credit_for(Sequence sequence) const;
  [[nodiscard]] bool lacks_bulk_credit() const;

  const Tuning& tuning_;
  Debts& debts_;
  Counters counters_;
  EndpointQueue queue_;
  PathSet paths_;
  SilenceClock clock_;
  mutable Watched watched_;  // To look at the watch catches up with it.
  Dialer dialer_;
  LossDetector detector_{paths_, tuning_};
  Probation::State probation_;
  [[no_unique_address]] ExtraStreams streams_{paths_, tuning_, counters_};
  Direction way_ = Direction::out;  // Of the next block to leave, or else the last.
  LaneId last_lane_{};
  std::chrono::duration<std::uint32_t, std::micro> usual_delay_{};
  SlowLaneAlarm alarm_;
  std::vector<Completion> completions_;  // It has room for those that are owed.
  FenceTimer fence_timer_;
  [[no_unique_address]] Credit credit_;
  bool has_news_ = false;  // More than a reply's bytes has been read, and not followed up.
  bool oldest_is_pressing_ = false;  // The piece at the floor waits for no pacing delay.
  std::uint32_t questions_ = 0;      // Hellos, probes, copies of operations and ticks. It wraps.

  // The session.
  const EndpointId id_;
  Incarnation incarnation_ = Incarnation::unknown;
  Incarnation last_met_ = Incarnation::unknown;  // The same, but a reset does not forget it.
  SessionId session_ = SessionId::unknown;
  Instant known_at_{};  // Once all is settled: the target had the session then, or later.
  Sequence era_start_ = Sequence::first;
  Era era_ = Era::none;
  bool session_in_doubt_ = false;  // Since `known_at_`. All that has ever left is settled.
  bool has_work_ = false;          // Since the last reset.
  bool successor_answered_ : 1 = false;
  bool last_met_takes_lists_ : 1 = false;
  bool has_said_hello_ : 1 = false;  // Ever.
  Errc rejection_ = Errc::ok;
  Sequence rejected_ = Sequence::none;  // It fails once all before it are settled.
  std::optional<Failure> failure_;
  Incarnation owner_ = Incarnation::unknown;  // The first that a handle has named since the reset,
  Sequence owned_from_{};                     // and where.
  Sequence first_call_ = Sequence::none;      // Since the reset.
  Incarnation named_ = Incarnation::unknown;
  Incarnation presumed_ = Incarnation::unknown;
  Incarnation sole_owner_ = Incarnation::unknown;  // With one, all work counts as calls do.
  LeaseGrantor lease_;
  Doubt doubt_;
  Instant all_expired_at_{};  // The writes that any reset has left in doubt.

  // Sending.
  Sequence unsent_ = Sequence::first;  // Nothing from here on has ever left.
  Sequence held_from_ = Sequence::none;
  std::uint64_t unsent_bytes_ = 0;
  std::uint64_t fallback_bytes_ = 0;
  std::uint32_t completions_owed_ = 0;
  std::uint32_t unflushed_bytes_ = 0;    // Sent since we last asked for an acknowledgement.
  wire::Room room_;                      // As the target last had it.
  Sequence cautious_until_{};            // Nothing is sent ahead while the floor is below this.
  [[no_unique_address]] Stripe stripe_;  // The block that the lanes are sharing out.
  std::chrono::duration<std::uint16_t, std::milli> grace_{};
  std::uint16_t refused_ = 0;       // As in Watch::Member::Standing.
  bool names_awaited_ : 1 = false;  // The driver does, in place of wanted().
  bool was_set_aside_ = false;      // And has not been at work since.
  Incarnation awaited_ = Incarnation::unknown;
  std::uint32_t advances_ = 0;
  std::uint32_t settled_bytes_ = 0;
  Rate pace_{0};  // At which work has been settling since it began to wait.

  std::unique_ptr<Meters, MetersDeleter> meters_;  // Once it has met a contested link.

  Instant progress_at_{};  // Or when work began to wait.
  Instant rested_at_{};    // When it last had nothing in flight, and nothing unanswered.
  Instant put_off_at_{};   // By a successor that could complete its reset, or an earlier sign.
  Instant deadline_ = kNever;
};

}  // namespace stile::protocol
