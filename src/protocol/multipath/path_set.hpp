// An endpoint's paths and their connections, and which of them carry work.
//
// A path is a lane, or an extra stream on one. The other classes in this folder decide, each about
// one thing, and this is the state that they share. docs/internals/protocol.md has it all.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/multipath/pacer.hpp"
#include "protocol/multipath/rate_estimator.hpp"
#include "protocol/multipath/rtt_estimator.hpp"
#include "protocol/origin_channel.hpp"
#include "protocol/sequence_set.hpp"
#include "protocol/wire.hpp"
#include "values/compact_vector.hpp"

namespace stile::protocol {

class RepeatBudget;
struct Congestion;

/// It outlives its connections: a slow path stays slow.
struct Path {
  OriginChannel* current = nullptr;
  OriginChannel* replacement =
      nullptr;  ///< Dialled while `current` is mute. The first to answer stays.
  RttEstimator rtt{};
  std::array<RateEstimator, 2> rates{};
  Pacer pacer{};
  std::uint64_t sent_bytes = 0;
  Instant lost_work_at{};  ///< By a hedge, or with its connection.

  // The SlowLaneAlarm's.
  std::uint64_t bytes_before_spell = 0;
  std::int32_t poor_lead = 0;  ///< In this spell: blocks of which it was worth little, less others.

  Generation generation = Generation::none;  ///< The last one dialled.
  [[no_unique_address]] Redials redials{};
  std::uint8_t poor_spells : 2 = 0;  ///< In a row, as the SlowLaneAlarm has counted them.
  bool benched : 1 = false;  ///< By Probation. It carries only if no other fabric lane will.
  bool fails_trials : 1 = false;
  bool fallback = false;
  /// The peer no longer has this lane, or this extra stream is no longer wanted.
  bool gone = false;

  RateEstimator& operator[](Direction way) { return rates[raw(way)]; }
  const RateEstimator& operator[](Direction way) const { return rates[raw(way)]; }
  [[nodiscard]] bool is_measured() const { return rtt.least_ever() > 0ns; }
  [[nodiscard]] bool is_up() const { return current != nullptr && current->is_up(); }
  [[nodiscard]] bool works() const { return is_up() && !current->is_silent(); }
  /// More than a small put is on its way to the target.
  [[nodiscard]] bool is_sending() const {
    return is_up() && current->owed_bytes(Direction::out) > wire::kMaxInlineBytes;
  }
};

class PathSet {
 public:
  /// By place().
  using Mask = std::bitset<kMaxLanes + kMaxStreams>;

  explicit PathSet(const std::vector<bool>& fallbacks);

  /// The lanes, and then the extra streams.
  [[nodiscard]] std::span<Path> all() { return paths_; }
  [[nodiscard]] std::span<const Path> all() const { return paths_; }
  [[nodiscard]] std::span<Path> lanes() { return all().first(lane_count_); }
  [[nodiscard]] std::span<const Path> lanes() const { return all().first(lane_count_); }
  [[nodiscard]] std::span<Path> extra_streams() { return all().subspan(lane_count_); }
  [[nodiscard]] std::span<const Path> extra_streams() const { return all().subspan(lane_count_); }
  [[nodiscard]] std::size_t place(const OriginChannel& channel) const {
    return channel.is_extra() ? lane_count_ + channel.stream - 1 : raw(channel.lane);
  }
  Path& operator[](LaneId lane) { return paths_[raw(lane)]; }
  const Path& operator[](LaneId lane) const { return paths_[raw(lane)]; }
  Path& operator[](const OriginChannel& channel) { return paths_[place(channel)]; }
  const Path& operator[](const OriginChannel& channel) const { return paths_[place(channel)]; }

  void reserve(std::size_t lanes) { paths_.reserve(lanes + extra_streams().size()); }
  void add_lane() { paths_.emplace(paths_.begin() + lane_count_++); }
  void add_extra_stream() { paths_.emplace_back(); }
  /// Frees the places of extra streams if no channel still has one.
  void trim();

  // Connections.
  [[nodiscard]] OriginChannel& add_channel(LaneId lane, Generation generation, Instant now);
  /// Its replacement, if any, takes its place, and its work becomes orphans.
  void hang_up(OriginChannel& channel);
  /// Forgets their work too. It takes no memory.
  void hang_up_all();
  /// Takes out a channel that its driver has finished with. It is never woken again.
  [[nodiscard]] std::unique_ptr<OriginChannel> forget(OriginChannel& channel);
  /// Closed ones too, until they are forgotten.
  [[nodiscard]] std::span<const std::unique_ptr<OriginChannel>> channels() const {
    return channels_;
  }
  /// The other connection on this channel's lane, if any.
  [[nodiscard]] const OriginChannel* other(const OriginChannel& channel) const;
  [[nodiscard]] bool any_up() const;
  void wake(OriginChannel& channel);
  [[nodiscard]] OriginChannel* poll_wakeup();
  void probe(OriginChannel& channel, Instant now);
  void probe_all(Instant now);

  /// What lost and silent channels were carrying. Some of it may be settled by now.
  [[nodiscard]] SequenceSet& orphans() { return orphans_; }
  void orphan_flights(OriginChannel& channel);

  // What the node knows. Both are null for an endpoint that stands alone.
  void share(Congestion& congestion) { congestion_ = &congestion; }
  [[nodiscard]] Congestion* congestion() const { return congestion_; }
  [[nodiscard]] RepeatBudget* budget() const;
  /// Whether work may be taken from a path that has been late `since` then.
  [[nodiscard]] bool can_afford_to_leave(const Path& path, Instant since, Instant now) const;

  // Carriers: the paths that may take work.
  void use_fallback(bool carries) { fallback_carries_ = carries; }
  void use_extra_streams(bool carry) { extra_streams_carry_ = carry; }
  /// For as long as that lane works, no other carries.
  void keep_to(std::optional<LaneId> lane) { only_lane_ = lane; }
  [[nodiscard]] bool fallback_carries() const { return fallback_carries_; }
  [[nodiscard]] bool carries(const Path& path) const {
    if (!path.works()) return false;
    if (only_lane_ && (*this)[*only_lane_].works()) return &path == &(*this)[*only_lane_];
    if (path.benched && has_a_stand_in()) return false;
    if (!path.current->is_extra()) return !path.fallback || fallback_carries_;
    return extra_streams_carry_ && !path.gone && carries((*this)[path.current->lane]);
  }
  template <typename Test>
  [[nodiscard]] Mask carriers_that(const Test& test) const {
    return those_that(carrying(), test);
  }
  /// As carries() would say of each, in one pass. With many streams such passes are most of what
  /// is done under the endpoint's lock, so a caller that needs several keeps this.
  [[nodiscard]] Mask carrying() const;
  template <typename Test>
  [[nodiscard]] Mask those_that(const Mask& among, const Test& test) const {
    std::uint64_t found = 0;
    for (std::uint64_t rest = among.to_ullong(); rest != 0; rest &= rest - 1) {
      const int at = std::countr_zero(rest);
      if (test(paths_[at])) found |= std::uint64_t{1} << at;
    }
    return found;
  }
  [[nodiscard]] std::size_t carriers() const { return carrying().count(); }
  [[nodiscard]] std::size_t carrying_lanes() const {
    return std::ranges::count_if(lanes(), [&](const Path& lane) { return carries(lane); });
  }
  /// It is a lane's own connection, and the lane's extra streams take its early puts.
  [[nodiscard]] bool is_kept_clear(const OriginChannel& channel) const;
  /// What the slowest of the other fabric lanes has proved for puts. Zero if none has, or if one
  /// crosses the same links.
  [[nodiscard]] Rate others_rate(const OriginChannel& channel) const;
  /// Those of `able` that have lost no work `since` then, or else the one that was first.
  [[nodiscard]] Mask least_lately_tried(const Mask& able, Instant since) const;

  void observe_rtt(Path& path, Duration sample);
  /// The shortest ever seen on any path, or zero.
  [[nodiscard]] Duration min_rtt() const { return min_rtt_ == Duration::max() ? 0ns : min_rtt_; }

 private:
  [[nodiscard]] bool has_a_stand_in() const;
  [[nodiscard]] bool waits_out_a_crawl(Instant now) const;

  std::vector<Path> paths_;  // It has a place for every channel, closed ones too.
  std::vector<std::unique_ptr<OriginChannel>> channels_;
  CompactVector<OriginChannel*> wakeups_;  // It has room for them all.
  SequenceSet orphans_;
  Congestion* congestion_ = nullptr;
  Duration min_rtt_ = Duration::max();
  std::uint8_t lane_count_ = 0;
  std::optional<LaneId> only_lane_;
  bool fallback_carries_ = false;
  bool extra_streams_carry_ = false;
};

}  // namespace stile::protocol
