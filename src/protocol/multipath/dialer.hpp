// Which lanes to dial, which connections to replace, and when the fallback takes over.
//
// A lane has a current connection and, while that one is mute, a rival. Whichever answers first
// stays. So a slow peer is never hung up on for being slow, and a dead path is still tried afresh
// several times a second.
#pragma once

#include <random>

#include "protocol/multipath/path_set.hpp"
#include "protocol/wire.hpp"

namespace stile::protocol {

class Dialer {
 public:
  Dialer(PathSet& paths, Counters& counters, std::uint64_t seed)
      : paths_(paths), counters_(counters), jitter_(static_cast<std::uint32_t>(seed)) {}

  /// As in Origin::handle_lanes().
  void reshape(const std::vector<bool>& fallbacks, Instant now);
  /// Dials and redials. Only called while work waits: idle lanes are silent.
  void tend(Instant now, Instant waiting_since, Duration probe_timeout);
  /// Our own timer was so `late`, with so long `left` until the peer is given up. Until the next
  /// call, silence is put down to that lateness.
  void observe_timer(Duration late, Duration left);

  void handle_welcome(OriginChannel& channel, const wire::Welcome& welcome, Instant now);
  /// A flight that had not been sent before has been settled.
  void handle_delivered(const OriginChannel& channel, const Flight& flight);
  /// Gives the connection up as failed.
  void lose(OriginChannel& channel, Instant now);
  /// After a lane has fallen silent, or has answered.
  void choose_carriers(Instant now);

  /// After PathSet::hang_up_all().
  void forget_failures();
  /// For an idle endpoint, whose lanes nobody tends: gives up rivals, connections
  /// that are half made, and a fallback that is not needed.
  void hang_up_leftovers();

  // For the Scouts, and for the Rationer while it tends the lanes instead.
  /// It is a scout, unless the caller makes it the lane's current connection or its rival.
  [[nodiscard]] OriginChannel* dial(Path& lane, Instant now);
  void judge_fabric(Instant now, Instant waiting_since);
  [[nodiscard]] bool distrusts_fabric(Instant now) const { return now < fabric_distrusted_until_; }

 private:
  void tend_lane(Path& lane, Instant now);
  [[nodiscard]] bool is_time_for_a_rival(const Path& lane, Instant now) const;
  [[nodiscard]] Duration longest_timeout() const;

  /// True if one of them was up.
  bool release_fallbacks();
  [[nodiscard]] bool fabric_works() const;
  [[nodiscard]] bool fabric_is_in_doubt(Instant waiting_since, Instant quiet_before) const;
  [[nodiscard]] bool hears_the_peer(Instant now) const;

  PathSet& paths_;
  Counters& counters_;
  std::minstd_rand jitter_;
  Duration excused_{};
  Instant fallback_needed_at_{};
  Instant fabric_distrusted_until_{};
  bool fabric_on_probation_ = false;  // It has delivered nothing large since it was distrusted.
  bool last_chance_ = false;
  bool led_by_fallback_ = false;  // A connection made for the work has turned out to be one.
};

}  // namespace stile::protocol
