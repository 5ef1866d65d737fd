// An endpoint's lanes: which to dial, which to trust with data, which to replace.
//
// A lane has a current connection and, while that one is in doubt, a rival.
// Whichever answers first stays. So a slow peer is never hung up on for being
// slow, and a dead path is still tried afresh several times a second.
#pragma once

#include <cstdint>
#include <memory>
#include <random>
#include <span>
#include <vector>

#include "protocol/endpoint_queue.hpp"
#include "protocol/origin_channel.hpp"
#include "protocol/sequence_set.hpp"
#include "protocol/tuning.hpp"
#include "stile/snapshot.hpp"

namespace stile::protocol {

class LaneTable {
 public:
  struct Lane {
    bool fallback = false;
    bool gone = false;  // The peer no longer has it. It keeps its generation, in case it returns.
    OriginChannel* current = nullptr;
    OriginChannel* rival = nullptr;
    Generation generation = Generation::none;  // The last one dialled.
    unsigned failures = 0;                     // In a row, without a stable spell.
    bool lost_connection = false;
    Instant retry_at{};
    std::uint64_t sent_bytes = 0;
  };

  LaneTable(const std::vector<bool>& fallbacks, const Tuning& tuning, std::uint64_t seed,
            Counters& counters);

  /// As in Origin::handle_lanes().
  void reshape(const std::vector<bool>& fallbacks, Instant now);
  void reserve(std::size_t count) { lanes_.reserve(count); }

  /// Dials and redials. Only called while work waits: idle lanes are silent.
  void tend(Instant now, Instant waiting_since);
  void probe_all(Instant now);
  /// How late our own timer was. Until the next call, silence is put down to that.
  void observe_lag(Duration lag) { excused_ = kLagsPerDial * lag; }

  void handle_welcome(OriginChannel& channel, bool kept_is_busy, Instant now);
  /// `witness` answered a probe, and says how long each lane has been quiet.
  void handle_report(OriginChannel& witness, std::span<const std::uint32_t, kMaxLanes> quiet_us,
                     const EndpointQueue& queue, Instant now);
  /// Takes the channel's work away until it answers a probe.
  void silence(OriginChannel& channel, Instant now);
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

  void observe_round_trip(Duration sample) {
    round_trip_ = std::min({round_trip_, sample, kLongestRoundTrip});
  }
  /// The shortest seen, or zero.
  [[nodiscard]] Duration round_trip() const {
    return round_trip_ == Duration::max() ? Duration::zero() : round_trip_;
  }
  /// Work waited so long for its next progress.
  void observe_wait(Duration wait);
  /// For how long the path's queues may keep a sound lane quiet. Zero if it has none.
  [[nodiscard]] std::chrono::milliseconds lull() const;
  /// For how long no progress is no news. If either end is overloaded that is long,
  /// and probes would only add to the load.
  [[nodiscard]] Duration patience() const {
    return std::max<Duration>({tuning_.probe_after + round_trip(), 2 * usual_wait_, lull()});
  }

  [[nodiscard]] bool carries_data(const OriginChannel& channel) const;
  /// How many lanes do.
  [[nodiscard]] std::size_t carriers() const;
  /// It is of a fabric that has lately answered probes and passed no data.
  [[nodiscard]] bool is_distrusted(const OriginChannel& channel) const;
  [[nodiscard]] bool any_up() const;
  /// The other connection on this channel's lane, if any.
  [[nodiscard]] const OriginChannel* other(const OriginChannel& channel) const;

  Lane& operator[](LaneId lane) { return lanes_[raw(lane)]; }
  [[nodiscard]] std::span<const Lane> lanes() const { return lanes_; }
  /// Closed ones too, until they are forgotten.
  [[nodiscard]] std::span<const std::unique_ptr<OriginChannel>> channels() const {
    return channels_;
  }
  /// What lost and silent channels were carrying. Some of it may be settled by now.
  [[nodiscard]] SequenceSet& orphans() { return orphans_; }

 private:
  OriginChannel* dial(Lane& lane, Instant now);
  void tend_lane(Lane& lane, Duration redial_after, Instant now);
  void probe(OriginChannel& channel, Instant now);
  void hang_up(OriginChannel& channel);
  void orphan_flights(OriginChannel& channel);
  void choose_carriers(Instant now);
  /// True if one of them was up.
  bool release_fallbacks();
  [[nodiscard]] bool fabric_works() const;
  [[nodiscard]] bool fabric_is_in_doubt(Instant now, Instant waiting_since) const;
  [[nodiscard]] Duration redial_interval(Instant now) const;

  const Tuning& tuning_;
  Counters& counters_;
  std::minstd_rand jitter_;
  std::vector<Lane> lanes_;
  std::vector<std::unique_ptr<OriginChannel>> channels_;
  std::vector<OriginChannel*> wakeups_;  // It has room for them all.
  SequenceSet orphans_;
  Duration round_trip_ = Duration::max();
  Duration usual_wait_{};
  Duration calm_wait_{};    // The same, over the waits in which no lane lost its work.
  bool disturbed_ = false;  // This wait is not one of those.
  Duration excused_{};
  bool fallback_carries_ = false;
  bool fabric_distrusted_ = false;
  bool led_by_fallback_ = false;  // A connection made for the work has turned out to be one.
  Instant fallback_needed_at_{};
  Instant fabric_distrusted_until_{};
};

}  // namespace stile::protocol
