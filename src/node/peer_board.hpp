// What the endpoints of one peer tell each other, so that a saturated node keeps the two seconds.
//
// An endpoint does not hold its own waits for the thread against its peer, and there each is as
// long as a round of all the others. But one of them at a time, the *speaker*, goes ahead of the
// rest. And when one has found the peer failed, and none has heard from it meanwhile, that holds
// for all whose work has waited as long.
//
// Peers that share a place are taken to have been heard whenever one was. That costs only time.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <utility>

#include "lanes/seal.hpp"
#include "node/mutex.hpp"
#include "protocol/tuning.hpp"
#include "stile/address.hpp"

namespace stile::node {

class PeerBoard {
 public:
  /// The others may have heard the peer so much later than the one that found it failed.
  static constexpr Duration kSpread = protocol::kLapse;
  /// They wait so much beyond the two seconds, in case a handshake is under way.
  static constexpr Duration kGrace = protocol::kLapse / 2;

  /// The same for endpoints that have the same lanes to try.
  enum class Key : std::uint64_t {};
  [[nodiscard]] static Key key_of(const Address& peer) {
    std::uint64_t sum = 0;
    for (const auto& lane : peer.lanes) {
      const std::array words{sum, lanes::checksum(std::as_bytes(std::span(lane.socket.ip))),
                             std::uint64_t{lane.socket.port}};
      sum = lanes::checksum(std::as_bytes(std::span(words)));
    }
    return Key{sum};
  }

  /// Bytes of any kind have been read. `age()` says how long ago they came, and is seldom asked.
  template <typename Age>
  void heard(Key key, Instant now, const Age& age) {
    Place& place = place_of(key);
    if (now - place.heard_at.load(std::memory_order_relaxed) < kGrain) return;
    const Instant arrived_at = now - age();
    const std::lock_guard lock(place.mutex);
    place.read_at = std::max(place.read_at, now);
    place.heard_at.store(std::max(place.heard_at.load(), arrived_at), std::memory_order_relaxed);
  }

  /// An endpoint has had no answer for two seconds from `since`, by its own clock. The node was
  /// `stopped` for so long besides.
  void found_failed(Key key, Instant since, Duration stopped = {}) {
    Place& place = place_of(key);
    const std::lock_guard lock(place.mutex);
    if (std::exchange(place.failed, key) != key) place.failed_since = {};
    if (since < place.failed_since) return;
    place.failed_since = since;
    place.stopped = stopped;
  }

  /// Work that has waited since this time, or longer, has failed.
  [[nodiscard]] std::optional<Instant> verdict(Key key, Instant now) {
    Place& place = place_of(key);
    const std::lock_guard lock(place.mutex);
    // While old answers are still being read, newer ones may be behind them.
    if (place.failed != key || now - place.read_at < protocol::kLapse) return std::nullopt;
    const Instant since = std::min(place.failed_since + kSpread,
                                   now - place.stopped - protocol::kPeerDeadline - kGrace);
    if (place.heard_at.load() > since) return std::nullopt;
    return since;
  }

  /// Asked by an endpoint that is overdue, at each tick. False if another has the part.
  [[nodiscard]] bool take_speakers_part(Key key, const void* endpoint, Instant now) {
    Place& place = place_of(key);
    const std::lock_guard lock(place.mutex);
    if (place.spoken_for == key && place.speaker != endpoint && now < place.speaks_until)
      return false;
    place.spoken_for = key;
    place.speaker = endpoint;
    place.speaks_until = now + kTerm;
    return true;
  }

 private:
  /// Under heavy traffic, reads then leave the place's cache line alone.
  static constexpr Duration kGrain = std::chrono::milliseconds(5);
  /// A speaker that has made progress is not overdue again for kLapse.
  static constexpr Duration kTerm = 3 * protocol::kLapse / 2;

  struct Place {
    Mutex mutex;
    std::atomic<Instant> heard_at{};  // As of arrival.
    Instant read_at{};
    Key failed{};
    Instant failed_since{};
    Duration stopped{};
    Key spoken_for{};
    const void* speaker = nullptr;
    Instant speaks_until{};
  };

  Place& place_of(Key key) { return places_.at(static_cast<std::uint64_t>(key) % places_.size()); }

  std::array<Place, 512> places_{};
};

}  // namespace stile::node
