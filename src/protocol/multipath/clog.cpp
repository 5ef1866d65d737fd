#include "protocol/multipath/clog.hpp"

#include <algorithm>

namespace stile::protocol {
namespace {

const Flight* flight_of(const OriginChannel& channel, Sequence sequence) {
  for (auto at = channel.flights.head(); at != channel.flights.tail(); ++at) {
    if (channel.flights[at].range.contains(sequence)) return &channel.flights[at];
  }
  return nullptr;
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
