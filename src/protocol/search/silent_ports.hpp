// Those ports of one peer that its endpoints have been dialling in vain.
//
// Each endpoint dials a silent lane afresh every 400 ms. With thousands of them that would take the
// whole thread, and their deadlines would wait behind it. But a few dials tell as much as all. So
// only a few go, and what one of them finds is news for every endpoint.
//
// The kernel of a process that is stopped goes on connecting, and keeps each dial for that process
// to find, even once it has been given up. So the longer a port is *mute*, the fewer go.
#pragma once

#include <algorithm>
#include <mutex>
#include <utility>
#include <vector>

#include "protocol/dialer/port_news.hpp"
#include "protocol/tuning.hpp"
#include "stile/address.hpp"

namespace stile::protocol {

class SilentPorts {
 public:
  /// Whether a dial may go that follows others which were not answered.
  [[nodiscard]] bool admit(const SocketAddress& to, Instant now) {
    const std::lock_guard lock(mutex_);
    Port* const known = find(to);
    Port& port = known != nullptr ? *known : ports_.emplace_back(Port{.address = to});
    if (is_mute(port, now)) return admit_to_mute(port, now);
    if (now - port.next_at > kStableAfter) port.unanswered_since = now;
    if (port.next_at > now && now - port.unanswered_since >= kLapse) return false;
    port.next_at = std::clamp(port.next_at, now - kBurst * kInterval, now) + kInterval;
    return true;
  }

  /// The same for any other dial.
  [[nodiscard]] bool admit_first(const SocketAddress& to, Instant now) {
    const std::lock_guard lock(mutex_);
    Port* const port = find(to);
    return port == nullptr || !is_mute(*port, now) || admit_to_mute(*port, now);
  }

  /// An endpoint waits for news of that port, and does not dial it.
  void watch(const SocketAddress& address) {
    const std::lock_guard lock(mutex_);
    if (find(address) == nullptr) ports_.push_back({.address = address});
  }

  /// A dial has its descriptor, and leaves.
  void tried(const SocketAddress& to, Instant now) {
    const std::lock_guard lock(mutex_);
    if (Port* const port = find(to)) port->news.tried_at = now;
  }

  /// TCP has connected, so long after the dial.
  void connected(const SocketAddress& to, Duration took, Instant now) {
    const std::lock_guard lock(mutex_);
    Port* const port = find(to);
    if (port == nullptr) return;
    const bool was_mute = is_mute(*port, now);
    const Duration gap = now - std::exchange(port->connected_at, now);
    if (port->mute_since == kNever || gap > kStableAfter) port->mute_since = now;
    if (was_mute || gap <= kLongestDoubt) return;
    port->next_at = {};
    port->news.back_at = now;
    port->news.round_trip = took;
  }

  /// The kernel has found its round trip, or zero.
  void measured(const SocketAddress& to, Duration round_trip) {
    const std::lock_guard lock(mutex_);
    Port* const port = find(to);
    if (port == nullptr || round_trip <= 0ns) return;
    Duration& least = port->news.least_round_trip;
    least = least > 0ns ? std::min(least, round_trip) : round_trip;
  }

  /// Some process has answered at that port, though perhaps not the one that is wanted.
  void answered(const SocketAddress& from) {
    const std::lock_guard lock(mutex_);
    if (Port* const port = find(from)) port->mute_since = kNever;
  }

  /// That port has spoken on a new connection, so long after the dial.
  void heard(const SocketAddress& from, Duration took, Instant now) {
    const std::lock_guard lock(mutex_);
    Port* const port = find(from);
    if (port == nullptr) return;
    port->next_at = {};
    port->mute_since = kNever;
    port->news.spoke_at = now;
    port->news.time_to_speak = took;
    // The dial may have been lost at first.
    Duration& trip = port->news.round_trip;
    if (took > trip) trip = std::min(trip, took - trip);
  }

  [[nodiscard]] PortNews news_of(const SocketAddress& address) {
    const std::lock_guard lock(mutex_);
    const Port* const port = find(address);
    return port != nullptr ? port->news : PortNews{};
  }

 private:
  static constexpr Duration kInterval = std::chrono::milliseconds(2);
  static constexpr int kBurst = 32;
  /// Dials to a mute port are this part of its silence apart, but one endpoint's all go.
  static constexpr int kSilencePerInterval = 32;
  static constexpr Duration kLongestInterval = kAskAgain;
  static constexpr int kMuteBurst = 8;

  struct Port {
    SocketAddress address;
    Instant unanswered_since{};
    Instant next_at{};
    Instant connected_at{};
    Instant mute_since = kNever;
    PortNews news{};
  };

  static bool is_mute(const Port& port, Instant now) {
    return port.mute_since <= now - kPeerDeadline && now - port.connected_at <= kStableAfter;
  }
  static bool admit_to_mute(Port& port, Instant now) {
    if (port.next_at > now) return false;
    const Duration interval =
        std::min((now - port.mute_since) / kSilencePerInterval, kLongestInterval);
    port.next_at = std::max(port.next_at, now - kMuteBurst * interval) + interval;
    return true;
  }

  Port* find(const SocketAddress& address) {
    const auto found = std::ranges::find(ports_, address, &Port::address);
    return found != ports_.end() ? &*found : nullptr;
  }

  std::mutex mutex_;
  std::vector<Port> ports_;  // Empty for a peer that has always answered.
};

}  // namespace stile::protocol
