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

}  // namespace stile::protocol
