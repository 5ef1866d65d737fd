// Stands in for the Dialer's tending while either node is short of descriptors.
//
// Left alone, an endpoint has a connection on every fabric lane, and two on every lane while it
// hears nothing. On a ration it keeps to one lane that answers, and if none does, its lanes take
// turns with the few connections that it is allowed. That costs bandwidth, and makes a failover
// take kLongestDoubt or more.
//
// Most turns are glances, which last a round trip, so that every lane is tried often however many
// there are. Between rounds of them one lane has a full turn, in case it is longer than it seems.
#pragma once

#include "protocol/multipath/dialer.hpp"
#include "protocol/usage.hpp"

namespace stile::protocol {

class Rationer {
 public:
  /// `seed` chooses the lane that it prefers, so that many endpoints spread over all.
  Rationer(PathSet& paths, Dialer& dialer, std::uint64_t seed)
      : paths_(paths), dialer_(dialer), seed_(static_cast<std::uint8_t>(seed)) {}

  void set_ration(Ration own) { own_ = own; }
  /// As the target last said.
  void set_target_crowded(bool crowded) { target_crowded_ = crowded; }
  /// From a peer_failed until the next welcome, new work gets no benefit of the doubt.
  void set_given_up(bool given_up) { given_up_ = given_up; }

  struct Times {
    Instant now;
    Instant waiting_since;
    Instant silent_since;  ///< However long we have been stopped since.
    Instant due_at;        ///< When the two seconds are over.
    Duration late;         ///< Our timer.
  };
  /// As Dialer::tend(). Returns when the next turn ends, or nothing if it leaves all to the Dialer.
  [[nodiscard]] std::optional<Instant> tend(const Times& times);
  /// An answer has come, and no work waits.
  void handle_idle(Instant now);

  [[nodiscard]] bool keeps_to_one_lane() const { return own_.one_lane || target_crowded_; }
  [[nodiscard]] Instant unheard_from(Instant quiet_since) const;

 private:
  enum class Kind : std::uint8_t { fabric, fallback, any };
  /// Where to look for the next lane of each kind.
  struct Rota {
    std::uint8_t fabric = 0;
    std::uint8_t fallback = 0;
  };

  [[nodiscard]] static bool is_of(Kind kind, const Path& lane) {
    return kind == Kind::any || lane.fallback == (kind == Kind::fallback);
  }
  template <typename Test>
  [[nodiscard]] Path* best_lane(Kind kind, const Test& test) const;
  [[nodiscard]] const Path* heard_lane(Kind kind, Instant now) const;
  [[nodiscard]] bool waits_in_line(const Times& times);
  [[nodiscard]] std::size_t preferred_lane() const;
  [[nodiscard]] const OriginChannel* worth_keeping(std::size_t most, Kind kind) const;
  void keep_to(const Path& lane, Instant now);
  [[nodiscard]] Duration glance_time(const Path& lane) const;
  [[nodiscard]] Instant last_rounds_from(Instant due_at) const;
  [[nodiscard]] Instant end_of_turn(const OriginChannel& channel, Kind kind,
                                    const Times& times) const;
  Instant take_turns(std::size_t most, const OriginChannel* kept, Kind kind, const Times& times);
  [[nodiscard]] bool led_nowhere(const Path& lane, const Times& times) const;
  void make_way(const Times& times);
  OriginChannel* dial_for_news(const Times& times);
  void begin_round(std::size_t first_lane);
  OriginChannel* dial_any(const Times& times);
  OriginChannel* dial_either(bool fallback, Rota& rota, Instant now);
  OriginChannel* dial_next(Kind kind, std::uint8_t& next, Instant now);
  OriginChannel* dial(Path& lane, OriginChannel::Turn turn, Instant now);

  PathSet& paths_;
  Dialer& dialer_;
  std::optional<LaneId> last_heard_;
  const std::uint8_t seed_;
  Rota glances_;
  Rota turns_;
  std::uint8_t glances_left_ = 0;  // In this round.
  std::uint8_t shift_ = 0;         // Of the fallbacks' place in a round.
  std::uint8_t fabric_turns_ = 2;  // Full ones, in a row.
  bool fallback_is_next_ = false;
  Ration own_;
  bool target_crowded_ = false;
  bool given_up_ = false;
};

}  // namespace stile::protocol
