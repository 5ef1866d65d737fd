// Which lanes to dial, which connections to replace, and when the fallback takes over.
//
// An endpoint begins with one fabric lane, and *widens* to all of them for bulk, for a silence or a
// failure, or once it is in steady use (journal/one-lane-first.md).
//
// A lane has a current connection and, while that one is mute, a replacement. Whichever answers
// first stays. So a slow peer is never hung up on for being slow, and a dead path is still tried
// afresh several times a second.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <random>
#include <tuple>

#include "protocol/dialer/port_news.hpp"
#include "protocol/dialer/queue_gauge.hpp"
#include "protocol/dialer/saturation.hpp"
#include "protocol/dialer/target_lag.hpp"
#include "protocol/multipath/path_set.hpp"
#include "protocol/silence_clock.hpp"
#include "protocol/usage.hpp"
#include "protocol/wire.hpp"

namespace stile::protocol {

/// `least`, or what a lane with that round trip needs.
[[nodiscard]] inline Duration time_for_a_trip(Duration round_trip, Duration least) {
  return std::clamp(with_margin(round_trip) + kSlowestTick, least, kTcpRecovery);
}

class Dialer {
 public:
  /// `seed` chooses the lane that it prefers, so that many endpoints spread over all.
  Dialer(PathSet& paths, SilenceClock& clock, Counters& counters, std::uint64_t seed)
      : paths_(paths),
        clock_(clock),
        counters_(counters),
        jitter_(static_cast<std::uint32_t>(seed)),
        seed_(static_cast<std::uint8_t>(seed)) {}

  struct Times {
    Instant now;
    Instant waiting_since;
    Duration probe_timeout;
    Duration late;  ///< Our timer.
  };
  /// Dials, redials and hangs up. Only called while work waits: idle lanes are silent. Returns
  /// when it has to be called again, or never if the usual ticks will do.
  [[nodiscard]] Instant tend(const Times& times);
  /// In its place, where dials are likely to be what keeps a queue full (sparing.cpp).
  [[nodiscard]] Instant tend_sparingly(Instant now);
  /// Our own timer was so `late`. Until the next call, silence is put down to that.
  void observe_timer(Duration late, Instant now);

  // These take effect when it next tends.
  void widen() { width_ = Width::every_lane; }
  /// The same, but any one that answers will do.
  void search() { width_ = std::max(width_, Width::searching); }
  /// Only with no connection, and no work.
  void narrow() {
    width_ = Width::one_lane;
    deliveries_ = 0;
  }
  [[nodiscard]] bool is_wide() const { return width_ != Width::one_lane; }
  /// And not just until one of them answers.
  [[nodiscard]] bool needs_every_lane() const { return width_ == Width::every_lane; }
  /// As in Origin.
  [[nodiscard]] std::size_t preferred_lane() const;
  void set_queue(LaneId lane, const QueueGauge::Reading& queue);
  [[nodiscard]] bool may_only_be_longer(LaneId id, Duration round_trip) const;
  void set_saturation(const Saturation& saturation);
  void set_pressure(Pressure pressure);
  [[nodiscard]] Pressure pressure() const { return pressure_; }
  /// As the target last said.
  void set_target_crowded(bool crowded) { target_crowded_ = crowded; }
  [[nodiscard]] TargetLag& target_lag() { return target_lag_; }
  [[nodiscard]] const TargetLag& target_lag() const { return target_lag_; }
  /// As in Origin.
  void await_lanes(unsigned lanes, Instant now);
  /// Until the next welcome, new work gets no benefit of the doubt.
  void handle_peer_failed() { given_up_ = true; }

  /// As in Origin::handle_lanes().
  void reshape(const std::vector<bool>& fallbacks, Instant now);
  /// A connection that only takes a later deadline to the target.
  void dial_renewal(LaneId lane, Instant now);

  // The steps of a dial. The first three are as in Origin.
  void handle_dialling(OriginChannel& channel, bool held_back, bool work_waits, Instant now);
  void handle_connected(OriginChannel& channel, Instant now, Duration round_trip);
  void handle_news(LaneId id, const PortNews& news, Instant now);
  /// The target has spoken. False if the channel is not needed, and has been hung up.
  [[nodiscard]] bool handle_opening(OriginChannel& channel, Instant now);
  void handle_welcome(OriginChannel& channel, const wire::Welcome& welcome, Instant now);
  [[nodiscard]] bool may_claim(OriginChannel& channel);
  void handle_claim(OriginChannel& channel, bool granted, Instant now);
  /// At each tick, before the deadline is looked at.
  void await_last_tries(const Times& times);
  /// It waits for one, and has no other.
  [[nodiscard]] bool has_no_descriptor() const;
  /// The two seconds are over, and our timer is so `late`. True if only our own thread has kept us
  /// from finding out whether a lane came back in time.
  [[nodiscard]] bool has_yet_to_look(Duration late, Instant now);
  /// After handle_dialling(), on a saturated node.
  void drop_if_needless(OriginChannel& channel, const Times& times);
  void forget_news();
  /// A port has come back, and we are `late` to learn of it, or our dial to it has yet to leave.
  void excuse_delay_in_returning(Duration late, Instant now);

  /// A flight that had not been sent before has been settled.
  void handle_delivered(const OriginChannel& channel, const Flight& flight);
  /// An answer has come, and no work waits.
  void handle_idle(Instant now);
  /// Gives the connection up as failed.
  void lose(OriginChannel& channel, Instant now);
  /// After a lane has fallen silent, or has answered.
  void choose_carriers(Instant now);

  /// After PathSet::hang_up_all().
  void start_afresh();
  /// Hangs up, so that another endpoint may have the descriptors.
  void yield(Instant now);
  /// For an idle endpoint, whose lanes nobody tends: gives up replacements, connections
  /// that are half made, and a fallback that is not needed.
  void trim();

  /// Either node is short of descriptors.
  [[nodiscard]] bool keeps_to_one_lane() const { return pressure_.one_lane || target_crowded_; }
  [[nodiscard]] Instant unheard_from(Instant quiet_since) const;

 private:
  using Turn = Dial::Turn;
  enum class Width : std::uint8_t {
    one_lane,
    searching,  ///< One would do, but none is known to work.
    every_lane,
  };
  /// When a lane was last dialled, and when a dial last got through to its port.
  struct Dials {
    Instant dialled_at{};
    Instant reached_at{};
    Instant tried_at{};       ///< When a dial last left for it, from any endpoint of the node.
    Instant lengthened_at{};  ///< When it was last given a long turn.
  };
  /// A QueueGauge::Reading, in less room.
  struct Queue {
    std::chrono::duration<std::uint16_t, std::milli> delay{};
    bool is_fresh = false;
  };
  struct History {
    std::array<Dials, kMaxLanes> lanes{};
    std::array<Queue, kMaxLanes> queues{};
    Instant spoke_at{};  ///< The target, in any handshake.
    Instant lead_ends_at{};
    Instant awaited_at{};
    Instant kept_waiting_at{};       ///< With no descriptor, from one tick to the next.
    bool has_no_descriptor = false;  ///< At the last.
    unsigned awaited = 0;            ///< A bit for each lane that keeps a successor waiting.
    Saturation saturation;
  };

  enum class Kind : std::uint8_t { fabric, fallback, any };

  // dialer.cpp.
  [[nodiscard]] static bool is_of(Kind kind, const Path& lane) {
    return kind == Kind::any || lane.fallback == (kind == Kind::fallback);
  }
  template <typename Test>
  [[nodiscard]] Path* best_lane(Kind kind, const Test& test) const;
  /// The fabric lane that it has, or else the one to begin with.
  [[nodiscard]] Path* first_lane() const;
  /// We have connected by it in this silence.
  [[nodiscard]] bool led_nowhere(const Path& lane) const {
    return dials(lane).reached_at > clock_.since_but_for_stops();
  }
  void tend_freely(const Times& times);
  [[nodiscard]] bool one_lane_will_do(const Times& times) const;
  /// Returns the dial that it has made, if any.
  OriginChannel* tend_lane(Path& lane, Instant now);
  [[nodiscard]] bool is_time_for_a_replacement(const Path& lane, Instant now) const;
  void give_way_to_replacement(Path& lane, Instant now);
  [[nodiscard]] Duration longest_timeout() const;
  /// It is a parallel dial, unless the caller makes it the lane's current connection or its
  /// replacement.
  [[nodiscard]] OriginChannel* dial(Path& lane, Instant now);
  /// It is the lane's current connection, or else its replacement.
  OriginChannel& add_dial(Path& lane, Instant now);
  [[nodiscard]] Dials dials(const Path& lane) const;
  [[nodiscard]] Dials& note_dials(const Path& lane);
  [[nodiscard]] bool is_parallel_dial(const OriginChannel& channel) const;
  [[nodiscard]] bool waits_in_backlog(const Path& lane) const;
  [[nodiscard]] bool hears_the_peer(Instant now) const;

  // schedule.cpp: when a lane may be dialled.
  /// But for its last calls.
  [[nodiscard]] Instant next_dial_at(const Path& lane, Instant now) const;
  /// When a lane that keeps a successor waiting gets its next parallel dial, or never.
  [[nodiscard]] Instant next_awaited_dial_at(const Path& lane, Instant now) const;
  [[nodiscard]] Queue network_queue(const Path& lane) const;
  /// In the network, or at the target.
  [[nodiscard]] Duration queue_delay(const Path& lane) const;
  [[nodiscard]] bool is_behind_a_queue(const Path& lane) const { return queue_delay(lane) > 0ns; }
  /// The least that an answer by that lane is waited for.
  [[nodiscard]] Duration handshake_timeout(const Path& lane) const;
  /// That of the quickest fabric lane.
  [[nodiscard]] Duration least_handshake_timeout() const;
  /// What a handshake needs of our own thread.
  [[nodiscard]] Duration own_delay() const { return kLagsPerDial * own_lag_; }
  /// When the search for the peer last got further. Zero if it has no connection.
  [[nodiscard]] Instant last_advance() const;
  [[nodiscard]] Instant next_advance_due(const Path& lane, Instant advanced_at) const;
  [[nodiscard]] Instant is_queued_until(const Path& lane, Instant now) const;
  /// It would not get through the queue before the deadline.
  [[nodiscard]] bool is_too_late(const Path& lane, Instant to_dial_at) const;
  /// Its handshake has taken a step. `is_first` if none had got so far in this silence.
  void note_step(OriginChannel& channel, Duration took, bool is_first, Instant now);
  void follow(const OriginChannel& leader, Instant now);
  [[nodiscard]] bool may_lead(const OriginChannel& channel) const;
  [[nodiscard]] OriginChannel* leader() const;
  [[nodiscard]] bool follows(const Path& lane, const OriginChannel& leader) const;
  [[nodiscard]] Instant next_step_due(const OriginChannel& channel) const;
  /// Until then a handshake on that lane is keeping its pace, and another would gain nothing.
  [[nodiscard]] Instant advances_until(const Path& lane) const;
  /// The same of the leader, whichever lane it is on.
  [[nodiscard]] Instant is_led_until(const Path& lane) const;
  /// From then on that lane is dialled whatever the leader does, since the deadline is near.
  [[nodiscard]] Instant may_wait_until(const Path& lane) const;
  void end_search_if_led();
  [[nodiscard]] Instant next_turn_at(const Path& lane, Instant now) const;
  [[nodiscard]] unsigned awaited_lanes() const;
  [[nodiscard]] bool is_awaited(const Path& lane) const;
  /// At which a dial can still succeed.
  [[nodiscard]] Instant last_moment(const Path& lane) const;
  [[nodiscard]] Instant in_time_for_the_queue(const Path& lane) const;
  [[nodiscard]] Instant last_call_behind_a_queue(const Path& lane) const;
  [[nodiscard]] Instant next_last_call_at(const Path& lane) const;

  // fallback.cpp: when the fabric will not do.
  [[nodiscard]] bool needs_fallback(const Times& times) const;
  void judge_fabric(Instant now, Instant waiting_since);
  /// True if one of them was up.
  bool release_fallbacks();
  [[nodiscard]] bool fabric_works() const;
  [[nodiscard]] bool fabric_is_in_doubt(Instant waiting_since, Instant quiet_before) const;

  // parallel_dials.cpp: while the two seconds run out.
  /// Those that are due. Returns when the next will be, or never.
  [[nodiscard]] Instant send_parallel_dials(Instant now);
  void recall_parallel_dials(Instant now);
  [[nodiscard]] bool is_first_sign(const Path& lane, Instant now) const;
  [[nodiscard]] bool any_beckons() const;
  [[nodiscard]] bool find_place(OriginChannel& parallel_dial);
  void wait_for(const OriginChannel& channel, Instant until, Duration round_trip, Instant now);

  // saturated.cpp: short of thread time.
  [[nodiscard]] bool is_saturated() const { return history_ && history_->saturation.lag > 0ns; }
  /// False if the usual rules will do.
  [[nodiscard]] bool tend_while_saturated(const Times& times);
  [[nodiscard]] bool is_worth_a_dial(const Path& lane, const Times& times) const;
  [[nodiscard]] bool may_yet_answer(const OriginChannel& channel, const Times& times) const;
  [[nodiscard]] bool dial_one(const Times& times);

  // one_lane.cpp: while the cache at either end has room for no more.
  /// Each is false if the usual rules will do.
  [[nodiscard]] bool waits_at_the_target(const Times& times);
  [[nodiscard]] bool tend_one_lane(const Times& times);
  [[nodiscard]] const Path* heard_lane(Kind kind, Instant now) const;
  void keep_to(const Path& lane, Instant now);
  void look_for(Kind kind, Instant now);

  // cache_line.cpp: while dials wait for descriptors.
  [[nodiscard]] bool is_waiting(const OriginChannel& channel) const;
  void call_next();
  [[nodiscard]] bool waits_for_a_descriptor(const Path& lane) const;
  /// Those that are over. Returns when the next will be, or never.
  [[nodiscard]] Instant end_turns(const Times& times);
  [[nodiscard]] static Duration least_time_to_connect(const Path& lane);
  [[nodiscard]] Duration short_turn(const Path& lane) const;
  [[nodiscard]] bool is_back(const OriginChannel& channel) const;
  [[nodiscard]] bool deserves_a_long_turn(const OriginChannel& channel, Instant now) const;
  [[nodiscard]] Instant end_of_turn(const OriginChannel& channel, const Times& times) const;
  [[nodiscard]] bool was_kept_waiting() const;
  [[nodiscard]] bool is_untried(const Path& lane) const;

  PathSet& paths_;
  SilenceClock& clock_;
  Counters& counters_;
  std::unique_ptr<History> history_;  // Apart, since most endpoints are idle.
  std::minstd_rand jitter_;
  Duration own_lag_{};
  Instant fallback_needed_at_{};
  Instant fabric_distrusted_until_{};
  TargetLag target_lag_;
  const std::uint8_t seed_;
  std::uint8_t deliveries_ = 0;  // By its one lane.
  Width width_ = Width::one_lane;
  bool fabric_on_probation_ = false;  // It has delivered nothing large since it was distrusted.
  bool led_by_fallback_ = false;      // A connection made for the work has turned out to be one.
  bool given_up_ = false;
  bool target_crowded_ = false;
  Pressure pressure_;
  std::optional<LaneId> last_heard_;  // While it keeps to one lane.
};

// Of the kind that is wanted if there is one, not slow if there is one, and then in our own order.
// But while the fabric is distrusted, answers do not tell which lane passes work. Each has a turn.
template <typename Test>
Path* Dialer::best_lane(Kind kind, const Test& test) const {
  const std::span<Path> lanes = paths_.lanes();
  const auto demerits = [&](const Path& lane) {
    const Instant tried_at = kind == Kind::fallback ? lane.lost_work_at : Instant{};
    return std::tuple(!is_of(kind, lane), tried_at, lane.benched || lane.poor_spells == 2);
  };
  Path* best = nullptr;
  for (std::size_t step = 0; step < lanes.size(); ++step) {
    Path& lane = lanes[(preferred_lane() + step) % lanes.size()];
    if (lane.gone || !test(lane)) continue;
    if (best == nullptr || demerits(lane) < demerits(*best)) best = &lane;
  }
  return best;
}

}  // namespace stile::protocol
