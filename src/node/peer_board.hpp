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

  /// More than a handshake has been read. `age()` says how long ago it came, and is seldom asked.
  template <typename Age>
  void heard(Key key, Instant now, const Age& age) {
    Place& place = place_of(key);
    if (place.answers.is_fresh(now)) return;
    const Instant arrived_at = now - age();
    const std::lock_guard lock(place.mutex);
    place.answers.note(arrived_at, now);
  }

  /// The same for a step of a handshake.
  template <typename Age>
  void greeted(Key key, Instant now, const Age& age) {
    Place& place = place_of(key);
    if (place.handshakes.is_fresh(now)) return;
    const Instant arrived_at = now - age();
    const std::lock_guard lock(place.mutex);
    if (arrived_at - place.handshakes.arrived_at.load() > protocol::kLongestDial)
      place.handshakes_since = arrived_at;
    place.handshakes.note(arrived_at, now);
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
    if (place.failed != key) return std::nullopt;
    const Instant since = std::min(place.failed_since + kSpread,
                                   now - place.stopped - protocol::kPeerDeadline - kGrace);
    if (place.answers.may_have_come(since, now)) return std::nullopt;
    // Handshakes may be those of a lane that has come back, unless they have long led to nothing.
    const Duration in_vain =
        place.handshakes.arrived_at.load() - std::max(place.handshakes_since, since);
    if (in_vain < protocol::kStableAfter && place.handshakes.may_have_come(since, now))
      return std::nullopt;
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

  /// The latest bytes of one kind.
  struct Latest {
    std::atomic<Instant> arrived_at{};
    Instant read_at{};

    [[nodiscard]] bool is_fresh(Instant now) const {
      return now - arrived_at.load(std::memory_order_relaxed) < kGrain;
    }
    void note(Instant arrival, Instant now) {
      read_at = std::max(read_at, now);
      arrived_at.store(std::max(arrived_at.load(), arrival), std::memory_order_relaxed);
    }
    /// While old ones are still being read, newer ones may be behind them.
    [[nodiscard]] bool may_have_come(Instant since, Instant now) const {
      return arrived_at.load() > since || now - read_at < protocol::kLapse;
    }
  };

  struct Place {
    Mutex mutex;
    Latest answers;
    Latest handshakes;
    Instant handshakes_since{};  // With no long gap.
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
