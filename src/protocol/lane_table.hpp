// An endpoint's lanes: which to dial, which to trust with data, which to replace.
//
// A lane has a current connection and, while that one is in doubt, a rival.
// Whichever answers first stays. So a slow peer is never hung up on for being
// slow, and a dead path is still tried afresh several times a second.
//
// A lane with a backlog may have extra streams too (lane_streams.cpp). Where this file and its
// siblings measure, share out and hedge, they take each for a lane.
#pragma once

#include <bitset>
#include <cstdint>
#include <memory>
#include <random>
#include <span>
#include <vector>

#include "protocol/cross_traffic.hpp"
#include "protocol/endpoint_queue.hpp"
#include "protocol/hedge_budget.hpp"
#include "protocol/lane_estimate.hpp"
#include "protocol/origin_channel.hpp"
#include "protocol/sequence_set.hpp"
#include "protocol/tuning.hpp"
#include "protocol/width.hpp"
#include "stile/snapshot.hpp"

namespace stile::protocol {

class LaneTable {
 public:
  struct Lane {
    bool fallback = false;
    /// The peer no longer has it. It keeps its generation, in case it returns. Of an extra stream:
    /// it is no longer wanted.
    bool gone = false;
    bool lost_connection = false;
    bool stands_by = false;        // It works, but a lane with the same route carries for both.
    std::uint8_t poor_spells = 0;  // In a row, in which it was worth little of most blocks.
    std::int32_t poor_lead = 0;    // In this spell: such blocks, less the others.
    std::uint32_t kib_before_spell = 0;  // Of `sent_bytes`. It wraps.
    OriginChannel* current = nullptr;
    OriginChannel* rival = nullptr;
    Generation generation = Generation::none;  // The last one dialled.
    unsigned failures = 0;                     // In a row, without a stable spell.
    Instant retry_at{};
    std::uint64_t sent_bytes = 0;
    LaneEstimate estimate{};  // It outlives connections: a slow path stays slow.
    Rate pull_rate{0};        // Of its latest gets, from asking to having.

    [[nodiscard]] std::uint32_t spell_kib() const {
      return static_cast<std::uint32_t>(sent_bytes >> 10U) - kib_before_spell;
    }
  };
  /// By place().
  using Lanes = std::bitset<kMaxLanes + kMaxStreams>;

  LaneTable(const std::vector<bool>& fallbacks, const Tuning& tuning, std::uint64_t seed,
            Counters& counters, HedgeBudget& budget);

  // lane_table.cpp: connections.
  /// As in Origin::handle_lanes().
  void reshape(const std::vector<bool>& fallbacks, Instant now);
  void reserve(std::size_t count) { streams_.reserve(count + extra_streams().size()); }

  /// Dials and redials. Only called while work waits: idle lanes are silent.
  void tend(Instant now, Instant waiting_since);
  void probe(OriginChannel& channel, Instant now);
  void probe_all(Instant now);
  /// How late our own timer was. Until the next call, silence is put down to that.
  void observe_lag(Duration lag) { excused_ = kLagsPerDial * lag; }

  void handle_welcome(OriginChannel& channel, wire::Verdict verdict, Instant now);
  /// Gives the connection up as failed.
  void lose(OriginChannel& channel, Instant now);
  /// Gives up all connections, and forgets their work and their failures. It takes no memory.
  void hang_up_all();
  /// For an idle endpoint, whose lanes nobody tends: gives up rivals, connections
  /// that are half made, and a fallback that is not needed.
  void hang_up_leftovers();
  /// Takes out a channel that its driver has finished with. If it is not closed, lose()
  /// must follow. It is never woken again.
  [[nodiscard]] std::unique_ptr<OriginChannel> forget(OriginChannel& channel);

  void wake(OriginChannel& channel);
  [[nodiscard]] OriginChannel* poll_wakeup();

  // lane_health.cpp: estimates.
  void handle_report(const wire::Report& report, OriginChannel& witness, Instant now);
  /// The channel has had the replies to bundles of gets, of so many bytes.
  void observe_pull(OriginChannel& channel, std::size_t bytes, Instant since, Instant now);
  void observe_round_trip(const OriginChannel& channel, Duration sample);
  /// The shortest seen on any lane, or zero.
  [[nodiscard]] Duration round_trip() const {
    return round_trip_ == Duration::max() ? Duration::zero() : round_trip_;
  }
  /// Work waited so long for its next progress, which was so many bytes.
  void observe_progress(Duration wait, std::size_t bytes, Instant now);
  /// At which work has been settling, over all lanes, since it began to wait. Until some has, what
  /// is usual for the node when it is congested.
  [[nodiscard]] Rate pace() const { return has_pace() ? pace_ : budget_.usual_pace(); }
  [[nodiscard]] bool has_pace() const { return pace_ > Rate(0); }
  void forget_pace() { pace_ = Rate(0); }
  /// For how long a sound lane may be quiet: what a block takes, if the network is the limit.
  [[nodiscard]] std::chrono::milliseconds lull(Instant now) const;
  /// For how long no progress is no news. If either end is overloaded that is long,
  /// and probes would only add to the load.
  [[nodiscard]] Duration patience(Instant now) const {
    return std::max<Duration>(calm_patience(), lull(now));
  }

  [[nodiscard]] bool is_congested(Instant now) const {
    return budget_.is_congested(now) || now < held_at_ + kStableAfter;
  }
  /// An endpoint that is held sends nothing that could show that its path is still full.
  void note_held(Instant now) { held_at_ = now; }
  [[nodiscard]] Duration return_delay() const { return return_delay_; }
  /// So much of the channel's stream has reached the target.
  void note_arrival(OriginChannel& channel, std::uint64_t up_to_bytes);
  /// How much work has, over all lanes, since the last call.
  [[nodiscard]] std::uint64_t take_arrived_bytes() { return std::exchange(arrived_bytes_, 0); }

  // lane_hedges.cpp.
  /// Takes the channel's work away until it answers a probe, if the budget allows.
  void hedge(OriginChannel& channel, Instant now);

  // lane_streams.cpp.
  /// Whether there is more work than the lanes can have in hand at once.
  void set_backlog(bool backlog, Instant now);
  /// How many more threads each end could give this endpoint. Below zero, it should use fewer.
  void set_own_spare_threads(std::int8_t count) { own_spare_threads_ = count; }
  void set_target_spare_threads(std::int8_t count) { target_spare_threads_ = count; }
  /// After work has been settled.
  void close_spent_streams();
  /// Extra streams are carrying.
  [[nodiscard]] bool is_wide() const {
    return std::ranges::any_of(extra_streams(),
                               [&](const Lane& each) { return carries_data(each); });
  }
  /// How many streams carry for each lane that does, rounded down, and at least 1.
  [[nodiscard]] std::size_t width_factor() const {
    return is_wide() ? carriers() / carrying_lanes() : 1;
  }
  /// Its own, and the extra ones.
  [[nodiscard]] std::size_t streams_of(const Lane& lane) const;

  // lane_shares.cpp: striping.
  /// Whether one connection is enough for each route.
  void spare_routes(bool sparing);
  /// The carriers are all alike, and any will do as well as another.
  [[nodiscard]] bool are_even() const;
  /// A carrier's part of a block, if none had anything else to send.
  [[nodiscard]] std::size_t share(const Lane& taker, std::size_t block_bytes) const;
  /// How much of `bytes` a carrier would finish no later than those that are `able` to take
  /// them, which include itself, would finish the rest.
  [[nodiscard]] std::size_t allotment(const Lane& taker, std::size_t bytes,
                                      const Lanes& able) const;
  /// How many more bytes of gets a carrier may ask for, on a congested network.
  [[nodiscard]] std::size_t pull_room(const Lane& lane, Sequence next) const;
  /// How many more the faster ones would fetch, beyond a piece, while it fetched a piece.
  [[nodiscard]] std::size_t pull_lag_bytes(const Lane& lane, const Lanes& able) const;
  /// A block is about to be shared out. This is where lanes come to be called slow.
  void note_block(std::size_t bytes, Instant now);

  [[nodiscard]] bool carries_data(const OriginChannel& channel) const {
    const Lane& lane = (*this)[channel];
    return works(&channel) && (lane.fallback ? fallback_carries_ : !lane.stands_by);
  }
  [[nodiscard]] bool carries_data(const Lane& lane) const {
    return lane.current != nullptr && carries_data(*lane.current);
  }
  /// The lanes that do, and whose connection passes the test.
  template <typename Test>
  [[nodiscard]] Lanes carriers_that(const Test& test) const {
    Lanes found;
    for (const Lane& lane : streams_) {
      if (carries_data(lane) && test(*lane.current)) found[place(*lane.current)] = true;
    }
    return found;
  }
  [[nodiscard]] std::size_t carriers() const {
    return carriers_that([](const OriginChannel&) { return true; }).count();
  }
  /// It is of a fabric that has lately answered probes and passed no data.
  [[nodiscard]] bool is_distrusted(const OriginChannel& channel) const {
    return fabric_distrusted_ && !(*this)[channel].fallback;
  }
  [[nodiscard]] Lanes trusted() const {
    return carriers_that([&](const OriginChannel& each) { return !is_distrusted(each); });
  }
  [[nodiscard]] bool any_up() const;
  /// The other connection on this channel's lane, if any.
  [[nodiscard]] const OriginChannel* other(const OriginChannel& channel) const;

  Lane& operator[](LaneId lane) { return streams_[raw(lane)]; }
  const Lane& operator[](LaneId lane) const { return streams_[raw(lane)]; }
  Lane& operator[](const OriginChannel& channel) { return streams_[place(channel)]; }
  const Lane& operator[](const OriginChannel& channel) const { return streams_[place(channel)]; }
  [[nodiscard]] std::span<const Lane> lanes() const {
    return std::span(streams_).first(lane_count_);
  }
  /// The lanes, and then their extra streams.
  [[nodiscard]] std::span<const Lane> streams() const { return streams_; }
  [[nodiscard]] std::size_t place(const OriginChannel& channel) const {
    return channel.is_extra() ? lane_count_ + channel.stream - 1 : raw(channel.lane);
  }
  /// Closed ones too, until they are forgotten.
  [[nodiscard]] std::span<const std::unique_ptr<OriginChannel>> channels() const {
    return channels_;
  }
  /// What lost and silent channels were carrying. Some of it may be settled by now.
  [[nodiscard]] SequenceSet& orphans() { return orphans_; }

 private:
  class Pouring;
  /// How soon a copy of a lane's work would arrive.
  struct CopyTimes {
    Duration by_carrier = Duration::max();
    Duration by_any_lane = Duration::max();
  };

  /// Apart, since most endpoints never have a train that could use it.
  struct Widening {
    Width width;
    Instant round_began_at = kNever;
    std::size_t round_bytes = 0;
    bool lasts = false;   ///< This backlog has lasted for a round.
    Instant needed_at{};  ///< When the last that did so ended.
  };

  [[nodiscard]] std::span<Lane> own_lanes() { return std::span(streams_).first(lane_count_); }
  [[nodiscard]] std::span<Lane> extra_streams() { return std::span(streams_).subspan(lane_count_); }
  [[nodiscard]] std::span<const Lane> extra_streams() const {
    return streams().subspan(lane_count_);
  }
  [[nodiscard]] std::size_t carrying_lanes() const {
    return carriers_that([](const OriginChannel& each) { return !each.is_extra(); }).count();
  }
  [[nodiscard]] static bool works(const OriginChannel* channel) {
    return channel != nullptr && channel->is_up() && !channel->is_silent();
  }

  [[nodiscard]] Duration calm_patience() const {
    return std::max(tuning_.probe_after + round_trip(), std::min(2 * usual_wait_, kLapse));
  }

  OriginChannel* dial(Lane& lane, Instant now);
  OriginChannel& add_channel(LaneId lane, Generation generation, Instant now);
  void tend_lane(Lane& lane, Duration redial_after, Instant now);
  void hang_up(OriginChannel& channel);
  void orphan_flights(OriginChannel& channel);
  void choose_carriers(Instant now);
  /// True if one of them was up.
  bool release_fallbacks();
  [[nodiscard]] bool fabric_works() const;
  [[nodiscard]] bool fabric_is_in_doubt(Instant now, Instant waiting_since) const;
  [[nodiscard]] Instant may_back_off_until(const OriginChannel& channel, Instant now) const;
  [[nodiscard]] Duration redial_interval(Instant now) const;

  [[nodiscard]] bool are_all_behind() const;
  /// Now, or so lately that its rate is still believed.
  [[nodiscard]] bool have_all_fallen_behind() const;
  void look_for_cross_traffic(const OriginChannel& channel, Duration took, Instant now);
  void handle_answer(OriginChannel& channel, Instant now);
  void measure(OriginChannel& channel, const wire::LaneReport& entry, Duration elapsed,
               Instant now);
  void begin_trials(Instant now);

  void judge(OriginChannel& channel, const wire::LaneReport& entry, Instant now);
  /// For how long the target has had nothing from the channel, through no fault of ours.
  [[nodiscard]] Duration stopped_for(const OriginChannel& channel,
                                     const wire::LaneReport& entry) const;
  /// How long it will take over what it holds, if it is clearly behind. Otherwise zero.
  [[nodiscard]] Duration crawls_for(const OriginChannel& channel) const;
  [[nodiscard]] bool is_worth_a_hedge(Duration original, Duration copy, Instant now) const;
  [[nodiscard]] bool replies_crawl(const OriginChannel& channel, Instant when) const;
  [[nodiscard]] Duration pull_time(const OriginChannel& channel, std::size_t bytes, Instant when,
                                   Rate if_unknown) const;
  [[nodiscard]] CopyTimes copy_times(const OriginChannel& channel, Instant now) const;
  /// False if the budget does not allow it.
  [[nodiscard]] bool pay_for_hedge(const OriginChannel& channel, Instant now);
  [[nodiscard]] bool route_is_full(const OriginChannel& channel, Instant since, Instant now) const;
  [[nodiscard]] bool siblings_are_idle(const OriginChannel& channel) const;

  [[nodiscard]] bool backlog_lasts() const { return widening_ && widening_->lasts; }
  void count_round(std::size_t bytes, Instant now);
  void fit_streams(Instant now);
  [[nodiscard]] bool open_stream(Instant now);
  void close_streams();

  void choose_standbys(bool afresh = false);
  /// How much longer its round trip is than the best lane's.
  [[nodiscard]] Duration detour(const Lane& lane) const;
  [[nodiscard]] bool are_alike(const Lane& a, const Lane& b) const;
  [[nodiscard]] bool differ_little_beside_the_wait(const Lane& a, const Lane& b) const;
  [[nodiscard]] std::uint64_t ahead_bytes(const Lane& lane) const;

  const Tuning& tuning_;
  Counters& counters_;
  HedgeBudget& budget_;
  std::minstd_rand jitter_;
  std::vector<Lane> streams_;  // It has a place for every channel, closed ones too.
  std::unique_ptr<Widening> widening_;
  std::vector<std::unique_ptr<OriginChannel>> channels_;
  std::vector<OriginChannel*> wakeups_;  // It has room for them all.
  SequenceSet orphans_;
  Duration round_trip_ = Duration::max();
  Duration usual_wait_{};
  Instant progress_at_{};
  Rate pace_{0};
  // The latest report: what the target's clock said, and ours.
  Duration target_clock_ = Duration::min();
  Instant reported_at_{};
  Duration return_delay_{};
  std::uint64_t arrived_bytes_ = 0;
  CrossTraffic cross_traffic_;
  Instant held_at_ = Instant::min();
  Instant spell_began_{};
  Duration excused_{};
  Generation stream_generation_ = Generation::none;  // Of the last extra stream, on any lane.
  std::uint8_t lane_count_ = 0;
  std::int8_t own_spare_threads_ = 0;
  std::int8_t target_spare_threads_ = 0;
  bool has_backlog_ = false;
  bool sparing_ = false;
  bool fallback_carries_ = false;
  bool fabric_distrusted_ = false;
  bool led_by_fallback_ = false;  // A connection made for the work has turned out to be one.
  Instant fallback_needed_at_{};
  Instant fabric_distrusted_until_{};
};

}  // namespace stile::protocol
