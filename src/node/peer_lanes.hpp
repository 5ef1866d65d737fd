// What an endpoint knows of its peer: the address that it was given, and what
// handshakes have told it since.
//
// An endpoint that was given one lane, or all that its peer has or once had, follows what the
// peer says its lanes are. Any other address is a choice of lanes, or of relays, and is kept to.
#pragma once

#include <optional>
#include <vector>

#include "lanes/handshake.hpp"
#include "protocol/ids.hpp"
#include "stile/address.hpp"

namespace stile::node {

/// A peer's lanes, and the protocol's labels for them. LaneId 0 is always the first lane that
/// was given, since its hello leaves before the peer has said which lane that is. It trades
/// places with the peer's first. Every other LaneId is the peer's own number for the lane.
struct Layout {
  Address address;
  unsigned first_given = 0;  ///< Its place in `address`.

  /// From a LaneId to a place in `address`, or back.
  [[nodiscard]] unsigned trade(unsigned at) const {
    if (at == 0) return first_given;
    return at == first_given ? 0 : at;
  }
  /// By LaneId.
  [[nodiscard]] std::vector<bool> fallbacks() const;
};

/// Under the endpoint's lock, except given().
class PeerLanes {
 public:
  /// Who may answer at the address's ports.
  enum class Answerers : std::uint8_t { named, anyone };

  explicit PeerLanes(Address given, Answerers answerers = Answerers::named);

  /// Never changes. It is what says who the peer is.
  [[nodiscard]] const Address& given() const { return given_; }
  /// The lanes that are in use: as given, until the peer has said otherwise.
  [[nodiscard]] const Address& address() const { return layout_.address; }
  [[nodiscard]] const SocketAddress& name() const { return address().lanes.front().socket; }

  /// The lane's place in address(), and the lane at a place.
  [[nodiscard]] unsigned number(protocol::LaneId lane) const { return layout_.trade(raw(lane)); }
  [[nodiscard]] protocol::LaneId lane(unsigned number) const {
    return protocol::LaneId{static_cast<std::uint8_t>(layout_.trade(number))};
  }
  [[nodiscard]] std::vector<bool> fallbacks() const { return layout_.fallbacks(); }
  [[nodiscard]] const SocketAddress& socket(protocol::LaneId lane) const;
  [[nodiscard]] lanes::Sought sought(protocol::LaneId lane) const;

  /// A node has admitted a connection of this lane. Gives the layout to adopt, if it is new.
  [[nodiscard]] std::optional<Layout> hear(protocol::LaneId lane, const lanes::Answerer& answerer);
  void adopt(Layout&& layout) noexcept { layout_ = std::move(layout); }

 private:
  const Address given_;
  const Answerers answerers_;
  bool follows_;
  SocketAddress alias_;  // Who last answered at the first given lane, if that is not its own.
  Layout layout_;
};

}  // namespace stile::node
