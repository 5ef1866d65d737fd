// More connections on a lane, for as long as it has a backlog: when they open, carry and close.
//
// Each is a path of its own, since a connection can stall alone. But none is ever waited for or
// replaced. It carries only while its lane does, and whatever goes wrong with it, it is closed. So
// the promises and the deadlines rest on the lanes alone.
#pragma once

#include "protocol/multipath/path_set.hpp"
#include "protocol/multipath/width.hpp"

namespace stile::protocol {

class ExtraStreams {
 public:
  ExtraStreams(PathSet& paths, const Tuning& tuning, Counters& counters)
      : paths_(paths), tuning_(tuning), counters_(counters) {}

  /// Whether there is more work than the lanes can have in hand at once.
  void set_backlog(bool backlog, Instant now);
  /// How many more threads each end could give this endpoint. Below zero, it should use fewer.
  void set_own_spare_threads(std::int8_t count) { own_spare_threads_ = count; }
  void set_target_spare_threads(std::int8_t count) { target_spare_threads_ = count; }
  /// Of one of the endpoint's threads at each end, as in wire::Ack.
  void set_own_load(std::uint8_t load) { own_load_ = load; }
  void set_target_load(std::uint8_t load) { target_load_ = load; }
  void observe_progress(std::size_t bytes, Instant now);
  /// Those that are silent, or are no longer wanted and have finished their work.
  void close_spent();
  /// A lane's verdict is that of all its streams.
  void close_those_of(LaneId lane);
  void close_those_of_gone_lanes();
  void close_all();

  [[nodiscard]] bool carry() const {
    return std::ranges::any_of(paths_.extra_streams(),
                               [&](const Path& each) { return paths_.carries(each); });
  }
  /// Their number was set, so they stay though an end is short of cores.
  [[nodiscard]] bool are_starved() const {
    return tuning_.streams > 0 && std::min(own_spare_threads_, target_spare_threads_) < 0 &&
           carry();
  }
  /// How many streams carry for each lane that does, rounded down, and at least 1.
  [[nodiscard]] std::size_t per_lane() const {
    const PathSet::Mask all = paths_.carrying();
    const std::size_t extra = (all >> paths_.lanes().size()).count();
    return extra > 0 ? all.count() / (all.count() - extra) : 1;
  }

 private:
  struct Round {
    Instant began_at = kNever;
    std::size_t bytes = 0;
    // The loads at each end, summed over those bytes.
    std::uint64_t own_load = 0;
    std::uint64_t target_load = 0;
  };
  /// Apart, since most endpoints never have a train that could use it.
  struct Widening {
    Width width{};
    Round round{};
    bool lasts = false;   ///< This backlog has lasted for a round.
    Instant needed_at{};  ///< When the last that did so ended.
  };

  void fit(Instant now);
  [[nodiscard]] bool open(Instant now);
  [[nodiscard]] std::size_t streams_of(const Path& lane) const;
  [[nodiscard]] bool links_are_the_limit() const;

  PathSet& paths_;
  const Tuning& tuning_;
  Counters& counters_;
  std::unique_ptr<Widening> widening_;
  Generation generation_ = Generation::none;  // Of the last one, on any lane.
  std::int8_t own_spare_threads_ = 0;
  std::int8_t target_spare_threads_ = 0;
  std::uint8_t own_load_ = 0;
  std::uint8_t target_load_ = 0;
  bool has_backlog_ = false;
};

}  // namespace stile::protocol
