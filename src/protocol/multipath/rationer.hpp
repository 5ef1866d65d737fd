// Stands in for the Dialer's tending while either node is short of descriptors.
//
// Left alone, an endpoint has a connection on every fabric lane, and two on every lane while it
// hears nothing. On a ration it keeps to one lane that answers, and if none does, its lanes take
// turns with the few connections that it is allowed. That costs bandwidth, and makes a failover
// take kLongestDoubt or more.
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

  /// As Dialer::tend(). False if it leaves that to the Dialer.
  [[nodiscard]] bool tend(Instant now, Instant waiting_since);
  /// An answer has come, and no work waits.
  void handle_idle(Instant now);

  [[nodiscard]] bool keeps_to_one_lane() const { return own_.one_lane || target_crowded_; }
  [[nodiscard]] Instant unheard_from(Instant quiet_since) const {
    return given_up_ ? quiet_since : quiet_since + kLongestDoubt;
  }

 private:
  enum class Kind : std::uint8_t { fabric, fallback, any };

  [[nodiscard]] static bool is_of(Kind kind, const Path& lane) {
    return kind == Kind::any || lane.fallback == (kind == Kind::fallback);
  }
  template <typename Test>
  [[nodiscard]] Path* best_lane(Kind kind, const Test& test) const;
  [[nodiscard]] const Path* heard_lane(Kind kind, Instant now) const;
  [[nodiscard]] std::size_t preferred_lane() const;
  [[nodiscard]] const OriginChannel* worth_keeping(std::size_t most, Kind kind) const;
  void keep_to(const Path& lane, Instant now);
  void take_turns(std::size_t most, const OriginChannel* kept, Kind kind, Instant now);
  OriginChannel* dial_either(Instant now);
  OriginChannel* dial_next(Kind kind, Instant now);

  PathSet& paths_;
  Dialer& dialer_;
  std::size_t next_lane_ = 0;  // To be dialled.
  std::optional<LaneId> last_heard_;
  const std::uint8_t seed_;
  std::uint8_t fabric_dials_ = 0;  // In a row.
  Ration own_;
  bool target_crowded_ = false;
  bool given_up_ = false;
};

}  // namespace stile::protocol
