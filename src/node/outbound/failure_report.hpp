// What an endpoint knows of its failure beyond the error, for the layers that recover it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "stile/endpoint.hpp"
#include "values/time.hpp"

namespace stile::node {

/// How many of a peer's lanes have refused or led elsewhere, since one last led to its process. A
/// reset begins the count again.
enum class Absence : std::uint8_t { from_none, from_some, from_half };

struct FailureReport {
  [[nodiscard]] static FailureReport of(const Endpoint& endpoint);
  /// Lanes at the `ignored` sockets do not count, unless there are no others. Nor then do those
  /// whose own port is down.
  [[nodiscard]] static Absence absence(const Endpoint& endpoint,
                                       std::span<const SocketAddress> ignored);
  /// They give up once `silence` is so long, and the peer is to have a last call before.
  static void set_patience(const Endpoint& endpoint, Duration silence);

  /// Its `peer_restarted` came from the same process, which no longer has the session.
  bool is_forgotten = false;
  /// Its `peer_failed` came from a peer that answered, while none of the work got any further.
  bool has_stalled = false;
  /// Since the process last spoke, every lane has refused a connection, or led to another node.
  bool is_absent = false;
  /// Its `peer_failed` came from a peer that lives, but is of a release before 0.4.
  bool is_outdated = false;
  /// Its `peer_restarted` came from a call to this process, which is only presumed to be the peer.
  std::uint64_t presumed = 0;
  /// How often payload has been acknowledged in order. It wraps.
  std::uint32_t advances = 0;
  /// While its work waits: for how long the peer's watch had had no sign, as of `made_at`.
  std::optional<Duration> silence{};
  Instant made_at{};
  /// Before a failure: it waits for nothing but room for a notification, or for admission.
  bool is_held = false;
  /// From then on no write that has failed can begin to land, even without a reset.
  Instant writes_expire_at{};
};

}  // namespace stile::node
