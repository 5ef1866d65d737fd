// Which lanes to dial, which connections to replace, and when the fallback takes over.
//
// An endpoint begins with one fabric lane, and *widens* to all of them for bulk, for a silence or a
// failure, or once it is in steady use (journal/one-lane-first.md).
//
// A lane has a current connection and, while that one is mute, a replacement. Whichever answers
// first stays, so a slow peer is never hung up on for being slow.
//
// While the peer answers on some lane, the way is clear, and the others are dialled freely. While
// it does not, dials have to be earned (search.cpp).
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <random>
#include <tuple>

#include "protocol/dialer/target_lag.hpp"
#include "protocol/multipath/path_set.hpp"
#include "protocol/silence_clock.hpp"
#include "protocol/usage.hpp"
#include "protocol/watch/watched.hpp"
#include "protocol/wire.hpp"

namespace stile::protocol {

/// `least`, or what a lane with that round trip needs.
[[nodiscard]] inline Duration time_for_a_trip(Duration round_trip, Duration least) {
  return std::clamp(with_margin(round_trip) + kSlowestTick, least, kTcpRecovery);
}

class Dialer {
 public:
  /// `seed` chooses the lane that it prefers, so that many endpoints spread over all.
  Dialer(PathSet& paths, const SilenceClock& clock, Watched& watched, Counters& counters,
         std::uint64_t seed)
      : paths_(paths),
        clock_(clock),
        watched_(watched),
        counters_(counters),
        jitter_(static_cast<std::uint32_t>(seed)),
        seed_(static_cast<std::uint8_t>(seed)) {}

  struct Times {
    Instant now;
    Instant waiting_since;
    Duration probe_timeout;
    Duration late;                     ///< Our timer.
    Watch::Member::Standing standing;  ///< With which it joins the watch, once it needs that.
  };
  /// Dials, redials and hangs up. Only called while work waits: idle lanes are silent. Returns
  /// when it has to be called again, or never if the usual ticks will do.
  [[nodiscard]] Instant tend(const Times& times);
  /// Our own timer was so `late`. For a while, silence is put down to that.
  void observe_timer(Duration late);

  // These take effect when it next tends.
  void widen() { width_ = Width::every_lane; }
  /// Only with no connection, and no work.
  void narrow() {
    width_ = Width::one_lane;
    deliveries_ = 0;
  }
  [[nodiscard]] bool is_wide() const { return width_ != Width::one_lane; }
  /// And not just in place of one that has failed.
  [[nodiscard]] bool needs_every_lane() const { return width_ == Width::every_lane; }
  /// As in Origin.
  [[nodiscard]] std::size_t preferred_lane() const;
  void set_pressure(Pressure pressure) { pressure_ = pressure; }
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

  // The steps of a dial, as in Origin.
  [[nodiscard]] bool may_claim(OriginChannel& channel);
  void handle_claim(OriginChannel& channel, bool granted, Instant now);
  void handle_connected(OriginChannel& channel, Instant now, Duration round_trip);
  /// The target has spoken.
  void handle_opening(const OriginChannel& channel, Instant now);
  void handle_welcome(OriginChannel& channel, const wire::Welcome& welcome, Instant now);
  /// It waits for one, and has no other.
  [[nodiscard]] bool has_no_descriptor() const;
  /// It has withdrawn its dials from a full link, and has yet to make another.
  [[nodiscard]] bool is_resting() const { return search_ && search_->is_resting; }
  /// The two seconds were over when `due`, but an answer is about to follow a handshake.
  [[nodiscard]] bool awaits_a_handshake(Instant due, Instant now) const;
  [[nodiscard]] Watch::Lanes all_lanes() const;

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
  enum class Width : std::uint8_t {
    one_lane,
    fabric,  ///< One would do, but one has failed.
    every_lane,
  };
  struct Search {
    std::array<Instant, kMaxLanes> lanes{};  ///< When each was last dialled,
    Instant dialled_at{};                    ///< and any.
    Instant reached_at{};  ///< When the dial left that was the first to connect in its silence.
    Duration connected_in{};
    Instant overtaken_step_at{};  ///< The last step that an answer has overtaken,
    Instant overtaken_at{};       ///< and when.
    Instant expected_by{};        ///< The end of a handshake,
    Duration overtime{};          ///< which may be waited for for so long beyond the deadline.
    Instant awaited_at{};
    Instant answered_at{};        ///< The first answer, since work last moved.
    unsigned awaited = 0;         ///< A bit for each lane that keeps a successor waiting.
    bool has_given_back = false;  ///< A descriptor, at the end of its turn, since the last dial.
    bool is_resting = false;
    bool is_turned_away = false;  ///< The last dial.
    std::uint8_t earned = 0;      ///< Dials, in this silence.
  };
  /// The last thing that was asked of the peer.
  struct Step {
    const OriginChannel* channel = nullptr;  ///< Null if it has gone.
    Instant at{};
    Instant sure_at{};     ///< The same, but for blind dials that have not connected.
    Instant owed_since{};  ///< The same, or for a probe, when the work left that it asks about.
    Watch::Lanes in_use;   ///< Those on which TCP has connected.
  };

  enum class Kind : std::uint8_t { fabric, fallback, any };

  // dialer.cpp.
  [[nodiscard]] static bool is_of(Kind kind, const Path& lane) {
    return kind == Kind::any || lane.fallback == (kind == Kind::fallback);
  }
  [[nodiscard]] std::size_t index_of(const Path& lane) const {
    return static_cast<std::size_t>(&lane - paths_.lanes().data());
  }
  /// Among equals, in our own order.
  template <typename Test, typename Demerits>
  [[nodiscard]] Path* least_lane(const Test& test, const Demerits& demerits) const;
  template <typename Test>
  [[nodiscard]] Path* best_lane(Kind kind, const Test& test) const;
  void widen_to_fabric() { width_ = std::max(width_, Width::fabric); }
  [[nodiscard]] bool is_answered(const Times& times) const;
  void tend_freely(const Times& times);
  [[nodiscard]] bool one_lane_will_do(const Times& times) const;
  /// Returns the dial that it has made, if any.
  OriginChannel* tend_lane(Path& lane, Instant now);
  [[nodiscard]] bool is_time_for_a_replacement(const Path& lane, Instant now) const;
  [[nodiscard]] static bool has_overtaken(const OriginChannel& replacement,
                                          const OriginChannel& current, Instant now);
  [[nodiscard]] static Instant may_recover_until(const Path& lane, Duration rtt, Instant now);
  void give_way_to_replacement(Path& lane, Instant now);
  [[nodiscard]] Duration longest_timeout() const;
  /// It is the lane's current connection, or else its replacement. It must not have both.
  OriginChannel& add_dial(Path& lane, Instant now);
  [[nodiscard]] bool hears_the_peer(Instant now) const;
  /// What a handshake needs of our own thread.
  [[nodiscard]] Duration own_delay() const { return kLagsPerDial * own_lag_; }

  // search.cpp: while the peer does not answer. Each returns when it has more to do, or never.
  using View = Watch::Member::View;
  [[nodiscard]] Instant search(const Times& times);
  void dial_first(Instant now);
  [[nodiscard]] Instant dial_next(const Times& times);
  [[nodiscard]] Instant dial_awaited(Instant now);
  [[nodiscard]] Instant dial_earned(const Step& step, Watch::Lanes answered, const View& view,
                                    Instant now);
  /// As a dial is earned. `is_dark` if the step's own lane has not answered.
  void give_up_on(const Step& step, bool is_dark, Watch::Lanes answered, const View& way,
                  Instant now);
  bool dial_hidden(Watch::Lanes answered, Watch::Lanes in_use, Instant now);
  [[nodiscard]] Instant dial_blind(const Step& step, const View& view, const Times& times);
  [[nodiscard]] Instant call_last(const View& view, Instant now);
  [[nodiscard]] Step last_step(Instant now) const;
  [[nodiscard]] Instant overdue_at(const Step& step, const Times& times) const;
  /// By this endpoint, in this silence.
  [[nodiscard]] bool is_untried(const Path& lane) const;
  [[nodiscard]] Path* next_lane(Watch::Lanes among, Watch::Lanes in_use) const;
  /// Makes room for the dial first.
  OriginChannel& redial(Path& lane, Instant now);
  [[nodiscard]] Watch::Lanes answered_since(const Step& step, const View& view) const;
  [[nodiscard]] Instant ask_about(const Step& step, const View& view, const Times& times);
  /// The answer that the watch has had took no longer than the step's lane always has.
  [[nodiscard]] bool is_only_long(const Step& step, const View& view) const;
  [[nodiscard]] Duration patience(int doublings, const Step& step, const View& view) const;
  /// Dials that nothing has earned may be too young to be called lost.
  void cancel_lost_dials(bool spares_the_young, Instant now);
  [[nodiscard]] Instant withdraw_lost_dials(const View& view, Instant now);
  void await_handshake(int round_trips, Duration each, Duration least, Instant now);

  // fallback.cpp: when the fabric will not do.
  [[nodiscard]] bool needs_fallback(const Times& times) const;
  void judge_fabric(Instant now, Instant waiting_since);
  /// True if one of them was up.
  bool release_fallbacks();
  [[nodiscard]] bool fabric_works() const;
  [[nodiscard]] bool fabric_is_in_doubt(Instant waiting_since, Instant quiet_before) const;

  // one_lane.cpp: while the cache at either end has room for no more.
  void tend_one_lane(const Times& times);
  [[nodiscard]] const Path* heard_lane(Kind kind, Instant now) const;
  void keep_to(const Path& lane, Instant now);
  void look_for(Kind kind, Instant now);

  // descriptor_line.cpp: while dials wait for descriptors.
  void call_next();
  /// It has a dial that has yet to leave.
  [[nodiscard]] bool waits_for_its_node(const Path& lane) const;
  /// Those that are over. Returns when the next will be, or never.
  [[nodiscard]] Instant end_turns(const Times& times);
  [[nodiscard]] Instant end_of_turn(const OriginChannel& channel, const Times& times) const;

  PathSet& paths_;
  const SilenceClock& clock_;
  Watched& watched_;
  Counters& counters_;
  std::unique_ptr<Search> search_;  // Apart, since most endpoints are idle.
  Duration own_lag_{};
  Instant fallback_needed_at_{};
  Instant fabric_distrusted_until_{};
  std::linear_congruential_engine<std::uint32_t, 48271, 0, 2147483647> jitter_;  // minstd_rand.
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

template <typename Test, typename Demerits>
Path* Dialer::least_lane(const Test& test, const Demerits& demerits) const {
  const std::span<Path> lanes = paths_.lanes();
  Path* best = nullptr;
  for (std::size_t step = 0; step < lanes.size(); ++step) {
    Path& lane = lanes[(preferred_lane() + step) % lanes.size()];
    if (lane.gone || !test(lane)) continue;
    if (best == nullptr || demerits(lane) < demerits(*best)) best = &lane;
  }
  return best;
}

// Of the kind that is wanted if there is one, and not slow if there is one. But while the fabric is
// distrusted, answers do not tell which lane passes work. Each has a turn.
template <typename Test>
Path* Dialer::best_lane(Kind kind, const Test& test) const {
  return least_lane(test, [&](const Path& lane) {
    const Instant tried_at = kind == Kind::fallback ? lane.lost_work_at : Instant{};
    return std::tuple(!is_of(kind, lane), tried_at, lane.benched || lane.poor_spells == 2);
  });
}

}  // namespace stile::protocol
