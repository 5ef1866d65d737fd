// What an endpoint knows of its peer: the address that it was given, and what
// handshakes have told it since.
#pragma once

#include "lanes/handshake.hpp"
#include "protocol/ids.hpp"
#include "stile/address.hpp"

namespace stile::node {

/// Under the endpoint's lock, except given().
class PeerLanes {
 public:
  /// Who may answer at the address's ports.
  enum class Answerers : std::uint8_t { named, anyone };

  explicit PeerLanes(Address given, Answerers answerers = Answerers::named)
      : given_(std::move(given)), answerers_(answerers) {}

  /// Never changes. It is what says who the peer is.
  [[nodiscard]] const Address& given() const { return given_; }

  [[nodiscard]] lanes::Sought sought(protocol::LaneId lane) const;
  /// A node has admitted the connection that was dialled at `dialled`.
  void learn(const SocketAddress& dialled, const lanes::Answerer& answerer);

 private:
  const Address given_;
  const Answerers answerers_;
  SocketAddress alias_;  // Who last answered at the first given lane, if that is not its own.
};

}  // namespace stile::node
