// A long cable on one machine: a process that passes TCP streams on, late.
//
//     Relay relay(2ms);                    // before any thread starts
//     advertise_relay(config);             // in each node's process
//     relay.serve(node.address());         // before anyone dials that node
//
// It ends each TCP connection and starts another, so it delays bytes, not
// packets: congestion windows never feel the round trip.
#pragma once

#include <chrono>

#include "bench/child.hpp"
#include "stile/address.hpp"
#include "stile/config.hpp"

namespace stile::bench::relay {

/// Where the relay answers for a loopback address: the same port, and the same place
/// in the upper half of 127/8 that the address has in the lower.
[[nodiscard]] SocketAddress front_of(SocketAddress address);
[[nodiscard]] SocketAddress behind(SocketAddress front);

/// Makes a node whose lanes listen on 127.0.x.y send its peers to the relay.
void advertise_relay(Config& config);

class Relay {
 public:
  /// Forks, so call it before starting any thread. The new process calls `prepare` first.
  explicit Relay(std::chrono::microseconds round_trip, const std::function<void()>& prepare = {});

  /// Accepts connections at `front` from now on, and joins each to the address behind it.
  void serve(const SocketAddress& front, const SocketAddress& target);
  void serve(const SocketAddress& front) { serve(front, behind(front)); }
  void serve(const Address& advertised);

 private:
  Child process_;
};

}  // namespace stile::bench::relay
