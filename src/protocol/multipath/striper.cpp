#include "protocol/multipath/striper.hpp"

#include "protocol/multipath/put_limit.hpp"

namespace stile::protocol {
namespace {

/// The paths as vessels of different widths, some of them part full, and a block poured over them.
class Pouring {
 public:
  void add(Rate rate, std::uint64_t ahead_bytes) {
    vessels_[count_++] = {rate, ahead_bytes, rate.time_for(ahead_bytes)};
  }

  /// When they would finish `bytes` more, shared out as well as can be.
  [[nodiscard]] Duration level(std::uint64_t bytes) const {
    Duration level = Duration::max();
    // A path that is busy until after that gets none, which lowers the level for the rest.
    for (std::size_t round = 0; round < count_; ++round) {
      Rate rate(0);
      std::uint64_t total_bytes = bytes;
      for (const Vessel& vessel : std::span(vessels_).first(count_)) {
        if (vessel.level > level) continue;
        rate = rate + vessel.rate;
        total_bytes += vessel.ahead_bytes;
      }
      const Duration lower = rate.time_for(total_bytes);
      if (lower >= level) break;
      level = lower;
    }
    return level;
  }

 private:
  struct Vessel {
    Rate rate{0};
    std::uint64_t ahead_bytes = 0;
    Duration level{};
  };

  std::array<Vessel, kMaxLanes + kMaxStreams> vessels_;
  std::size_t count_ = 0;
};

}  // namespace

// A path that is presumed fast needs many reports to come down to a trickle. Until then it would
// take the whole window, and leave idle those that have been measured and are just as good.
Striper::Striper(const PathSet& paths, const Tuning& tuning, Direction way)
    : paths_(paths), tuning_(tuning), way_(way), carriers_(paths.carrying()) {
  if (way == Direction::in) return;
  Rate best(0);
  for_each_carrier([&](const Path& path) {
    best = std::max(best, path[way].proven());
    puts_queue_ |= path[way].queues();
  });
  if (puts_queue_ && best > Rate(0) && best.time_for(tuning.piece_bytes) > kTrickleTime)
    ceiling_ = best * 2;
}

// Beside a slow path it may be slower still, so it shows what it can do with one piece.
// Retransmissions and small puts may prove nothing however many arrive, and must not keep it to
// that.
bool Striper::is_untried(const Path& path) const {
  return puts_queue_ && path[way_].proven() == Rate(0) &&
         path.current->progress.arrived_bytes() < tuning_.piece_bytes;
}

// Less than the time that it takes to notice a stall is noise. So is what is small beside the wait
// for a thread: a path that was a little nearer would win every piece, and leave the endpoint one
// connection's share of that thread.
Duration Striper::detour(const Path& path) const {
  const Duration longer = path.rtt.minimum() - paths_.min_rtt();
  const Duration queueing = path.rtt.smoothed() - path.rtt.minimum();
  return longer < std::max(tuning_.retransmit_after, queueing / 2) ? 0ns : longer;
}

/// What a path is compared by, worked out once for all the comparisons.
struct Striper::Outlook {
  // One with a queue is not like one without. Its socket would take the whole window, and the
  // window would then shrink to that one path's rate.
  [[nodiscard]] bool is_like(const Outlook& other, Duration noise) const {
    return std::min(rate, other.rate) * 4 >= std::max(rate, other.rate) * 3 &&
           detour == other.detour && rest == other.rest &&
           std::chrono::abs(queue - other.queue) < noise;
  }

  std::size_t place = 0;
  Rate rate{0};
  Duration detour{};
  Duration rest{};
  Duration queue{};
  /// A round trip that is longer, or a pacing delay, counts as the bytes that could be sent
  /// meanwhile.
  std::uint64_t ahead_bytes = 0;
  Duration finish{};  ///< Of one more piece.
};

struct Striper::Outlooks {
  Outlooks(const Striper& striper, const PathSet::Mask& able) {
    for (std::size_t at = 0; const Path& path : striper.paths_.all()) {
      if (able[at++]) storage[count++] = striper.outlook(path);
    }
  }
  [[nodiscard]] std::span<const Outlook> all() const { return std::span(storage).first(count); }

  std::array<Outlook, kMaxLanes + kMaxStreams> storage;
  std::size_t count = 0;
};

// Enough to tell whether it is like another.
Striper::Outlook Striper::bare_outlook(const Path& path) const {
  Outlook its{.place = paths_.place(*path.current),
              .rate = rate(path),
              .detour = detour(path),
              .rest = pacing_delay(path)};
  if (path[way_].is_measured()) its.queue = its.rate.time_for(path.current->owed_bytes(way_));
  return its;
}

Striper::Outlook Striper::outlook(const Path& path) const {
  Outlook its = bare_outlook(path);
  its.ahead_bytes = path.current->owed_bytes(way_) + its.rate.bytes_in(its.detour + its.rest);
  its.finish = its.rate.time_for(its.ahead_bytes + tuning_.piece_bytes);
  return its;
}

bool Striper::are_even() const {
  std::optional<Outlook> first;
  bool even = true;
  for_each_carrier([&](const Path& path) {
    if (!even) return;
    const Outlook its = bare_outlook(path);
    if (!first) first = its;
    even = first->is_like(its, tuning_.retransmit_after);
  });
  return even;
}

Rate Striper::capacity() const {
  Rate sum(0);
  for_each_carrier([&](const Path& path) { sum = sum + rate(path); });
  return sum;
}

Rate Striper::proven() const {
  Rate sum(0);
  for (const Path& path : paths_.all()) sum = sum + path[way_].proven();
  return sum;
}

// Replies come the other way, so the gets that are in flight take no room from puts.
std::size_t Striper::queue_limit() const {
  std::size_t bytes = way_ == Direction::in ? SIZE_MAX : put_limit(paths_, tuning_);
  if (bytes == SIZE_MAX) return bytes;
  for (const auto& channel : paths_.channels()) bytes += channel->flights.reply_bytes();
  return bytes;
}

// Connections that meet the same queues carry no more than one would. But they lose more packets,
// and wake the target for smaller reads, only to wait at the fence for each other.
PathSet::Mask Striper::redundant(const Path& used_last) const {
  // Rates are noisy there, and the one in use has the congestion window.
  const auto merit = [&](const Path& path) {
    return std::pair(&path == &used_last ? rate(path) * 4 : rate(path), &path);
  };
  const auto is_slow = [&](const Path& path) {
    return path[way_].queues() && paths_.carries(path) &&
           rate(path).bytes_in(kLongestQueueTime) < tuning_.window_bytes;
  };
  if (std::ranges::none_of(paths_.all(), is_slow)) return {};
  const auto replaces = [&](const Path& other, const Path& path) {
    return &other != &path && is_slow(other) && other.current->route == path.current->route &&
           merit(other) > merit(path);
  };
  return paths_.carriers_that([&](const Path& path) {
    return path.current->route != 0 && std::ranges::any_of(paths_.all(), [&](const Path& other) {
             return replaces(other, path);
           });
  });
}

// It is what the path has been seen to deliver in the time that work may queue. At first a socket
// that fills holds puts back, but gets have only their replies to go by.
std::size_t Striper::headroom(const Path& path) const {
  if (is_untried(path)) return tuning_.piece_bytes;
  const std::size_t bytes = std::max(
      tuning_.bundle_bytes, path[way_].proven().bytes_in(kLongestQueueTime + path.rtt.minimum()));
  if (way_ == Direction::in) return bytes - std::min(bytes, path.current->flights.reply_bytes());
  const auto fabric = std::ranges::count(paths_.lanes(), false, &Path::fallback);
  return std::max(bytes, tuning_.opening_bytes / std::max<std::size_t>(fabric, 1));
}

// Its socket may take seconds' worth. But then the oldest piece, if it had to be sent again, would
// wait behind them all, and so would copies that their originals had overtaken.
bool Striper::is_full(const Path& path, std::size_t more_bytes) const {
  if (is_untried(path)) return path.is_sending() || more_bytes > wire::kMaxInlineBytes;
  const std::size_t bytes = rate(path).bytes_in(kLongestQueueTime + path.rtt.minimum());
  return path.current->owed_bytes(way_) + more_bytes >= std::max(tuning_.bundle_bytes, bytes) &&
         path[way_].queues();
}

// A target reads one share ahead on each stream, so a stream's shares must be some blocks apart. If
// the order were strict, each would wait for the thread before it to wake.
PathSet::Mask Striper::next_in_turn(const PathSet::Mask& free) const {
  const auto latest = [](const Path& path) {
    const Flights& flights = path.current->flights;
    return flights.empty() ? Sequence{} : flights.back().range.end;
  };
  std::array<Sequence, kMaxLanes + kMaxStreams> storage{};
  std::size_t count = 0;
  for (std::size_t at = 0; const Path& path : paths_.all()) {
    if (free[at++]) storage[count++] = latest(path);
  }
  const auto ends = std::span(storage).first(count);
  std::ranges::sort(ends);
  return paths_.carriers_that(
      [&](const Path& path) { return latest(path) <= ends[(count - 1) / 3]; });
}

PathSet::Mask Striper::starved() const {
  if (ceiling_ == kFastestLane) return {};
  return paths_.carriers_that([&](const Path& path) {
    return path.current->flights.empty() && path[way_].proven() * kLagFactor > ceiling_;
  });
}

std::size_t Striper::share(const Path& taker, std::size_t block_bytes) const {
  if (are_even()) return (block_bytes + carriers_.count() - 1) / carriers_.count();
  Pouring pouring;
  for (const Path& path : paths_.all()) {
    if (paths_.carries(path)) pouring.add(rate(path), rate(path).bytes_in(detour(path)));
  }
  return rate(taker).bytes_in(pouring.level(block_bytes) - detour(taker));
}

std::size_t Striper::allotment(const Path& taker, std::size_t bytes,
                               const PathSet::Mask& able) const {
  return allotment(outlook(taker), bytes, Outlooks(*this, able));
}

PathSet::Mask Striper::allotted(std::size_t bytes, const PathSet::Mask& able) const {
  const Outlooks outlooks(*this, able);
  PathSet::Mask takers;
  for (const Outlook& each : outlooks.all())
    takers[each.place] = allotment(each, bytes, outlooks) > 0;
  return takers;
}

// Paths that are alike go as one, so that whichever has a thread first can take the work.
std::size_t Striper::allotment(const Outlook& taker, std::size_t bytes,
                               const Outlooks& able) const {
  const std::size_t piece_bytes = tuning_.piece_bytes;
  Pouring pouring;
  Rate pooled_rate(0);
  std::uint64_t pooled_bytes = 0;
  Duration own_finish = Duration::max();
  Duration others_finish = Duration::max();
  for (const Outlook& each : able.all()) {
    if (each.is_like(taker, tuning_.retransmit_after)) {
      pooled_rate = pooled_rate + each.rate;
      pooled_bytes += each.ahead_bytes;
      own_finish = std::min(own_finish, each.finish);
    } else {
      pouring.add(each.rate, each.ahead_bytes);
      others_finish = std::min(others_finish, each.finish);
    }
  }
  if (others_finish == Duration::max()) return SIZE_MAX;
  pouring.add(pooled_rate, pooled_bytes);
  const std::uint64_t room = pooled_rate.bytes_in(pouring.level(bytes));
  const std::size_t pieces = (room - std::min(room, pooled_bytes)) / piece_bytes;
  // The path that would finish a piece first always takes it, so work never waits for nobody.
  return piece_bytes * std::max<std::size_t>(pieces, own_finish <= others_finish ? 1 : 0);
}

void begin_trials(PathSet& paths, const Tuning& tuning, Direction way, Instant now) {
  Rate best(0);
  for (const Path& path : paths.all()) {
    if (paths.carries(path)) best = std::max(best, path[way].rate());
  }
  for (Path& path : paths.all()) {
    if (!paths.carries(path) || !path[way].is_due_for_trial(now)) continue;
    // A slow one may only have become longer, which a probe can show if nothing is ahead of it.
    const bool in_doubt = path.current->slow && path.current->flights.empty();
    if (in_doubt || Striper(paths, tuning, way).detour(path) > 0ns) paths.probe(*path.current, now);
    path[way].begin_trial(best, path.rtt.minimum(), now);
    if (in_doubt) path.rtt.forget_minimum();
  }
}

}  // namespace stile::protocol
