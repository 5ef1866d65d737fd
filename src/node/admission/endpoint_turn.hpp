// An endpoint's turn at the node's admission, joined to its task and to its peer's addresses.
#pragma once

#include <span>

#include "lanes/record.hpp"
#include "node/peers/peer_lanes.hpp"
#include "node/threads/task.hpp"
#include "protocol/admission/turn.hpp"
#include "stile/address.hpp"

namespace stile::node {

class EndpointTurn final : public protocol::Turn {
 public:
  EndpointTurn(Task& task, protocol::Origin& origin, protocol::Admission& admission,
               const PeerLanes& peer, protocol::TcpStateOf state_of)
      : Turn(origin, admission, addressee_of(peer)),
        task_(task),
        peer_(peer),
        state_of_(state_of) {}
  EndpointTurn(const EndpointTurn&) = delete;
  EndpointTurn& operator=(const EndpointTurn&) = delete;
  ~EndpointTurn() { withdraw(); }

  /// After the endpoint has been redirected.
  void follow_peer() { redirect(addressee_of(peer_)); }

  /// A machine's ranks are equally far away. But on loopback each port may be a relay to anywhere.
  [[nodiscard]] static protocol::PeerKey card_of(const SocketAddress& lane) {
    return key_of(lane, lane.is_loopback());
  }

 private:
  /// The peer's first lane tells it from other peers, and its machine from others.
  [[nodiscard]] static protocol::Addressee addressee_of(const PeerLanes& peer) {
    return {key_of(peer.name(), true), card_of(peer.name())};
  }
  [[nodiscard]] static protocol::PeerKey key_of(const SocketAddress& socket, bool with_port) {
    constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;
    const std::uint64_t sum = lanes::checksum(std::as_bytes(std::span(socket.ip)));
    const std::uint64_t mixed = (sum + (with_port ? socket.port : 0)) * kOdd;
    return protocol::PeerKey{mixed ^ mixed >> 29U};
  }

  void handle_placed() noexcept override { task_.wake(); }
  [[nodiscard]] protocol::PeerKey card_on(protocol::LaneId lane) const override {
    return card_of(peer_.socket(lane));
  }
  [[nodiscard]] protocol::TcpState tcp_state(
      const protocol::OriginChannel& channel) const override {
    return state_of_(channel);
  }

  Task& task_;
  const PeerLanes& peer_;
  const protocol::TcpStateOf state_of_;
};

}  // namespace stile::node
