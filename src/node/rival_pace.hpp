// A limit on how often a node dials rivals to a port that answers none of its dials.
//
// Each endpoint dials a silent lane afresh every 150 ms. With thousands of them that would take the
// whole thread, and their deadlines would wait behind it. But a few dials tell as much as all. One
// that is turned down is to the protocol a dial that was lost, and the next follows as usual.
#pragma once

#include <algorithm>
#include <array>
#include <mutex>

#include "lanes/seal.hpp"
#include "node/mutex.hpp"
#include "protocol/tuning.hpp"
#include "stile/address.hpp"

namespace stile::node {

class RivalPace {
 public:
  [[nodiscard]] bool admit(const SocketAddress& to, Instant now) {
    const std::lock_guard lock(mutex_);
    Port& port = place_of(to);
    if (port.address != to || now - port.next_at > protocol::kStableAfter) {
      port = {.address = to, .unanswered_since = now};
    }
    if (port.next_at > now && now - port.unanswered_since >= protocol::kLapse) return false;
    port.next_at = std::clamp(port.next_at, now - kBurst * kInterval, now) + kInterval;
    return true;
  }

  /// That port has spoken on a new connection.
  void heard(const SocketAddress& from) {
    const std::lock_guard lock(mutex_);
    if (Port& port = place_of(from); port.address == from) port = {};
  }

 private:
  static constexpr Duration kInterval = std::chrono::milliseconds(2);
  static constexpr int kBurst = 32;

  struct Port {
    SocketAddress address;
    Instant unanswered_since{};
    Instant next_at{};
  };

  /// Ports that share a place are forgotten, and so go unlimited.
  Port& place_of(const SocketAddress& address) {
    const std::uint64_t hash = lanes::checksum(std::as_bytes(std::span(address.ip))) + address.port;
    return ports_.at(hash % ports_.size());
  }

  Mutex mutex_;
  std::array<Port, 256> ports_{};
};

}  // namespace stile::node
