#include "protocol/multipath/clog.hpp"

#include <algorithm>

#include "protocol/multipath/repeat_budget.hpp"

namespace stile::protocol {
namespace {

const Flight* flight_of(const OriginChannel& channel, Sequence sequence) {
  for (auto at = channel.flights.head(); at != channel.flights.tail(); ++at) {
    if (channel.flights[at].range.contains(sequence)) return &channel.flights[at];
  }
  return nullptr;
}

// Nothing counts the replies that it still owes, but its probe's answer is behind them.
bool is_overdrawn_by(const PathSet& paths, const Path& silent, std::size_t piece_bytes,
                     Instant now) {
  const OriginChannel& channel = *silent.current;
  const bool has_more =
      channel.owed_bytes(Direction::out) >= piece_bytes || channel.heard.at() > silent.lost_work_at;
  const auto is_heard = [&](const Path& other) {
    return other.works() && now - other.current->heard.at() < kTcpRecovery;
  };
  return has_more && paths.budget() != nullptr && !paths.budget()->allows_a_repeat(now, now) &&
         std::ranges::any_of(paths.all(), is_heard);
}

}  // namespace

OriginChannel* find_clog(const PathSet& paths, Sequence oldest, std::size_t piece_bytes,
                         Instant now) {
  const auto is_crowded = [](const Path& lane) { return lane.pacer.is_crowded(); };
  if (std::ranges::none_of(paths.lanes(), is_crowded)) return nullptr;
  OriginChannel* clog = nullptr;
  bool has_oldest = false;
  for (const Path& path : paths.all()) {
    if (path.current == nullptr) continue;
    OriginChannel& channel = *path.current;
    // One at a time.
    if (!path.fallback && now - channel.dial.began_at() < kCloggedAfter) return nullptr;
    if (const Flight* const flight = flight_of(channel, oldest)) {
      const std::uint64_t begins_at = flight->end_bytes - flight->bytes;
      if (flight->pulls() || begins_at <= channel.progress.arrived_bytes() + piece_bytes)
        return nullptr;
      clog = &channel;
      has_oldest = true;
    } else if (!has_oldest && path.is_sending() && (clog == nullptr || path.works())) {
      clog = &channel;
    }
  }
  return clog;
}

OriginChannel* find_stale_backlog(const PathSet& paths, std::size_t piece_bytes, Instant now) {
  for (const Path& path : paths.all()) {
    if (!path.is_up() || path.works()) continue;
    OriginChannel& channel = *path.current;
    if (is_overdrawn_by(paths, path, piece_bytes, now)) return &channel;
    // One that delivers nothing takes nothing from the others.
    if (channel.route == 0 || channel.owed_bytes(Direction::out) < piece_bytes ||
        now - channel.delivery.advanced_at() >= kTcpRecovery)
      continue;
    const auto shares_its_link = [&](const Path& other) {
      return other.works() && other.current->route == channel.route &&
             now - other.current->heard.at() < kTcpRecovery;
    };
    if (std::ranges::any_of(paths.all(), shares_its_link)) return &channel;
  }
  return nullptr;
}

}  // namespace stile::protocol
