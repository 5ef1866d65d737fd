// The task that moves one of an endpoint's channels over a link.
#pragma once

#include <memory>

#include "node/connection.hpp"
#include "node/outbound/outbound.hpp"
#include "node/outbound/short_bursts.hpp"

namespace stile::node {

class OutboundConnection final : public Connection {
 public:
  OutboundConnection(std::shared_ptr<Outbound> endpoint, protocol::OriginChannel& channel)
      : Connection(endpoint->context()), endpoint_(std::move(endpoint)), channel_(channel) {
    set_lane(raw(channel.lane));  // The usual pairing, until it has dialled.
  }

  /// From any thread that holds the endpoint's lock, for a channel that is up.
  [[nodiscard]] static bool has_unread_bytes(const protocol::OriginChannel& channel) {
    return static_cast<const OutboundConnection*>(channel.driver)->link_->unread_bytes() > 0;
  }
  /// Likewise.
  [[nodiscard]] static protocol::TcpState tcp_state(const protocol::OriginChannel& channel) {
    const lanes::Socket& socket =
        static_cast<const OutboundConnection*>(channel.driver)->link_->stream().socket();
    const auto age = socket.unacknowledged_for();
    if (!age) return {.packets = socket.packets_delivered()};
    return {socket.round_trip(), *age, socket.round_trip_deviation(), socket.packets_delivered()};
  }

 private:
  enum class Step : std::uint8_t { nothing, some, all, closed };

  Turn take_turn(std::uint32_t events) override;
  void detach() override;
  void handle_closing_mover(bool is_stuck) override;
  void trim() override;
  bool is_cancelled() override;

  // Establishing it: outbound_dial.cpp.
  [[nodiscard]] Step establish(std::uint32_t events, Turn& turn);
  void note_connected();
  [[nodiscard]] bool leaves_the_machine();
  [[nodiscard]] Step claim_descriptor();
  [[nodiscard]] bool dial();
  void knock_at_fallbacks();
  [[nodiscard]] bool has_a_sure_sibling(const PortStates& own, const ports::Port& port);
  void greet_with_work(const Outbound::Access& origin, Instant now);
  [[nodiscard]] bool meet(const lanes::Answerer& answerer);
  [[nodiscard]] bool has_moved(const Outbound::Access& origin) const;

  // Carrying its bytes.
  [[nodiscard]] Step write(Turn& turn, MutableBytes& for_replies);
  [[nodiscard]] MutableBytes room_for_replies(const Outbound::Access& origin);
  [[nodiscard]] Step read(Turn& turn, MutableBytes for_replies);
  void land_replies();
  [[nodiscard]] bool pull(Turn& turn);
  [[nodiscard]] Outbound::Access access() {
    return Outbound::Access(*endpoint_, &channel_, &woken_);
  }

  const std::shared_ptr<Outbound> endpoint_;
  protocol::OriginChannel& channel_;
  ConnectionCap::Claim claim_;
  SocketAddress dialled_;
  std::uint16_t redirects_ = 0;  // The endpoint's, when it was dialled.
  bool moved_ : 1 = false;       // Its lane now runs between other ports, so its end is no failure.
  bool on_trial_ : 1 = false;    // It is bound to a card that its answers may not come in by.
  bool blocked_ : 1 = false;
  bool connecting_ : 1 = false;  // The protocol is to be told when TCP has connected.
  bool sound_ : 1 = false;       // The protocol needs no read of it that finds nothing.
  bool has_a_link_ : 1 = false;  // It leaves the machine.
  bool woken_ = false;           // By our own call into the protocol.
  ShortBursts bursts_;
};

}  // namespace stile::node
