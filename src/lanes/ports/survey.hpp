// Where each of a node's lanes is on its machine, whether it works, and how its packets are
// kept to its own card. All of it is a pure function of the lanes' names and the Host.
//
// Linux picks a card by destination alone, so of three in one subnet it uses one. A socket
// that is bound to a device leaves by that device, but is also deaf to every other. So a
// socket is bound for good only where its packets are sure to come back the way that they went.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "lanes/ports/host.hpp"
#include "lanes/ports/port_name.hpp"

namespace stile::ports {

enum class Binding : std::uint8_t {
  never,
  on_trial,      ///< For dials, as long as ARP happens to bring their answers to the same card.
  if_contested,  ///< For a dial to which another card has as good a route.
  always,        ///< For every dial that the card has the route for, and for accepting too.
};

/// The machine's end of one lane.
struct Port {
  bool fallback = false;
  /// These two stay as they were when the address goes, since it usually comes back.
  std::optional<SocketAddress> address{};
  std::optional<Subnet> subnet{};
  std::string interface {};  ///< Empty if that is not known, as for a wildcard.
  unsigned index = 0;        ///< The interface's.
  Binding binding = Binding::never;
  std::string fault{};    ///< Why it is down, if it is.
  std::string sharing{};  ///< Why its bytes may take another lane's card, if they may.
  /// It is on a rail, which is fabric for ranks that prefer its card and a fallback for others.
  bool either_kind = false;
  bool may_have_own_table = true;  ///< Of routes, which a rule picks by source address.

  [[nodiscard]] bool is_up() const { return fault.empty(); }

  friend bool operator==(const Port&, const Port&) = default;
};

/// A port for each name. `before` is the last survey's, or has none. `is_ours` is asked of a
/// literal address that no interface lists, as with a local route or without netlink.
[[nodiscard]] std::vector<Port> survey(std::span<const PortName> names, const Host& host,
                                       std::span<const Port> before,
                                       bool (*is_ours)(const SocketAddress&));

/// How to dial.
struct Departure {
  std::optional<SocketAddress> from{};
  std::string device{};
  bool on_trial = false;  ///< If no answer is heard on `device`, the next dial must do without it.

  friend bool operator==(const Departure&, const Departure&) = default;
};

/// Whether a connection to `to` can have the port's address as its source.
[[nodiscard]] bool can_reach(const Port& port, const SocketAddress& to);

/// Whether a connection between the port and `peer` cannot work while the port is down.
[[nodiscard]] bool crosses(const Port& port, const Host& host, const SocketAddress& peer);

/// `all` are the node's ports. A network that the machine is on, and none of them, is dialled as
/// any other program would: a peer there may have no way back to the port's address.
[[nodiscard]] Departure depart(const Port& port, std::span<const Port> all, const Host& host,
                               const SocketAddress& to);

}  // namespace stile::ports
