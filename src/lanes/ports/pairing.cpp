#include "lanes/ports/pairing.hpp"

#include <algorithm>
#include <array>
#include <bitset>
#include <tuple>

namespace stile::ports {
namespace {

using PortSet = std::bitset<kMaxLanes>;

/// The narrowest routes to an address.
struct Way {
  std::optional<Subnet> to;
  PortSet ports;  ///< Those that have one, but for a fallback that is no rank's fabric.
  bool suits_fallback = false;  ///< Such a fallback has one too, or may: it is a default route.
};

bool may_be_fabric(const Port& port) {
  return !port.fallback || port.either_kind;
}

Way way_to(const SocketAddress& address, std::span<const Port> ours,
           std::span<const Route> routes) {
  Way way;
  for (const Route& route : routes) {
    if (!route.to.holds(address) || (way.to && route.to.bits < way.to->bits)) continue;
    if (!way.to || route.to.bits > way.to->bits) way = {route.to, {}};
    for (std::size_t port = 0; port < ours.size(); ++port) {
      const bool has_it = ours[port].interface == route.interface;
      if (!may_be_fabric(ours[port])) {
        way.suits_fallback |= has_it || route.to.bits == 0;
      } else if (has_it && can_reach(ours[port], address)) {
        way.ports.set(port);
      }
    }
  }
  return way;
}

/// Of our addresses, it leads to those of its own ports and to no other.
bool is_one_rail(const Way& way, std::span<const Port> ours) {
  for (std::size_t port = 0; port < ours.size(); ++port) {
    const bool is_inside = ours[port].address && way.to->holds(*ours[port].address);
    if (is_inside != way.ports[port] && may_be_fabric(ours[port])) return false;
  }
  return way.to->bits > 0;
}

/// For each lane, the ports that the routes single out. Where they send more lanes one way than
/// that has ports, they tell nothing: the other cards are then routed by source address, or share
/// the route. With `spares_fallback` they leave ours the peer's, which must outlive the fabric.
std::vector<PortSet> routed_ports(std::span<const Port> ours, std::span<const LaneAddress> theirs,
                                  std::span<const Route> routes, bool spares_fallback) {
  std::vector<Way> ways;
  for (const LaneAddress& lane : theirs) ways.push_back(way_to(lane.socket, ours, routes));
  std::vector<PortSet> routed;
  for (const Way& way : ways) {
    const bool is_fallbacks =
        spares_fallback && way.suits_fallback && theirs[routed.size()].fallback;
    PortSet& ports = routed.emplace_back();
    if (way.ports.none() || is_fallbacks) continue;
    const std::size_t lanes = std::ranges::count_if(ways, [&](const Way& other) {
      return other.ports == way.ports && other.to->bits >= way.to->bits;
    });
    if (lanes <= way.ports.count() || is_one_rail(way, ours)) ports = way.ports;
  }
  return routed;
}

class Pairing {
 public:
  Pairing(std::span<const Port> ours, const Address& peer, std::span<const Route> routes)
      : ours_(ours),
        theirs_(peer.lanes),
        routed_(routed_ports(ours, theirs_, routes, true)),
        routed_if_left_(routed_ports(ours, theirs_, routes, false)),
        ports_(theirs_.size()) {}

  std::vector<Partner> run() {
    // A port that is down is paired like any other, so that the rest keep their partners.
    pair_all([&](Index port, Index lane) { return is_near(port, lane); });
    std::array<bool, 2> subnets_decide{};  // By kind.
    for (Index lane = 0; lane < theirs_.size(); ++lane) {
      subnets_decide[kind(lane)] |= ports_[lane].has_value();
    }
    pair_all([&](Index port, Index lane) {
      return routed_[lane][port] && (is_akin(port, lane) || ours_[port].either_kind);
    });
    // A peer that prefers some of its cards lists the others as fallbacks.
    const auto is_on_its_rail = [&](Index port, Index lane) {
      return !ours_[port].fallback && is_placed(port, lane);
    };
    if (has_paired_fabric())
      pair_all(
          [&](Index port, Index lane) { return is_on_its_rail(port, lane) && uses_[port] == 0; });
    pair_all([&](Index port, Index lane) { return is_akin(port, lane) && uses_[port] == 0; });
    // Where all is routed, any port may reach any lane.
    pair_all([&](Index port, Index lane) {
      return is_akin(port, lane) && (!subnets_decide[kind(lane)] || is_unplaced(port, lane));
    });
    pair_all(is_on_its_rail);
    pair_all([&](Index port, Index lane) { return routed_if_left_[lane][port]; });
    if (std::ranges::none_of(ours_, &Port::fallback)) {
      for (Index lane = 0; lane < theirs_.size(); ++lane) {
        if (theirs_[lane].fallback && !ports_[lane]) ports_[lane] = ours_.size();
      }
    }
    // A spare that the main table does not single out may still be routed by its source address.
    for (const bool only_routed : {true, false}) {
      for (Index lane = 0; lane < theirs_.size(); ++lane) {
        const Partner port = ports_[lane];
        if (port && *port < ours_.size() && !ours_[*port].is_up())
          turn_to_a_spare(lane, *port, only_routed);
      }
    }
    return std::move(ports_);
  }

 private:
  using Index = unsigned;

  [[nodiscard]] std::size_t kind(Index lane) const { return theirs_[lane].fallback ? 1 : 0; }
  [[nodiscard]] bool is_akin(Index port, Index lane) const {
    return ours_[port].fallback == theirs_[lane].fallback;
  }
  [[nodiscard]] bool holds(Index port, Index lane) const {
    return ours_[port].subnet && ours_[port].subnet->holds(theirs_[lane].socket);
  }
  [[nodiscard]] bool is_placed(Index port, Index lane) const {
    return holds(port, lane) || routed_[lane][port];
  }
  [[nodiscard]] bool has_paired_fabric() const {
    for (Index lane = 0; lane < theirs_.size(); ++lane) {
      if (ports_[lane] && !theirs_[lane].fallback) return true;
    }
    return false;
  }
  /// A lane that is given alone, as in "host:port", may be of either kind.
  [[nodiscard]] bool is_near(Index port, Index lane) const {
    return holds(port, lane) &&
           (is_akin(port, lane) || ours_[port].either_kind || theirs_.size() == 1);
  }
  /// It would not dial from an address of its own, so its subnet rules nothing out.
  [[nodiscard]] bool is_unplaced(Index port, Index lane) const {
    const Port& own = ours_[port];
    return own.address && (own.address->is_wildcard() || own.address->is_loopback() ||
                           theirs_[lane].socket.is_loopback());
  }

  /// Of the ports that suit: the narrowest subnet, the same kind and family, the least used.
  template <typename Suits>
  [[nodiscard]] std::optional<Index> best(Index lane, const Suits& suits) const {
    const auto rank = [&](Index port) {
      return std::tuple(holds(port, lane) ? ~ours_[port].subnet->bits : ~0U, !is_akin(port, lane),
                        !can_reach(ours_[port], theirs_[lane].socket), uses_[port]);
    };
    std::optional<Index> found;
    for (Index port = 0; port < ours_.size(); ++port) {
      if (suits(port, lane) && (!found || rank(port) < rank(*found))) found = port;
    }
    return found;
  }

  template <typename Suits>
  void pair_all(const Suits& suits) {
    for (Index lane = 0; lane < theirs_.size(); ++lane) {
      if (ports_[lane]) continue;
      ports_[lane] = best(lane, suits);
      if (ports_[lane]) ++uses_[*ports_[lane]];
    }
  }

  void turn_to_a_spare(Index lane, Index down, bool only_routed) {
    const bool near = holds(down, lane);
    const auto spare = best(lane, [&](Index port, Index /*lane*/) {
      return is_akin(port, lane) && uses_[port] == 0 && ours_[port].is_up() &&
             holds(port, lane) == near && (near || !only_routed || routed_[lane][port]);
    });
    if (!spare) return;
    ports_[lane] = spare;
    ++uses_[*spare];
  }

  const std::span<const Port> ours_;
  const std::span<const LaneAddress> theirs_;
  const std::vector<PortSet> routed_;          // By the peer's lane.
  const std::vector<PortSet> routed_if_left_;  // The same, once our fallback has had its choice.
  std::vector<Partner> ports_;                 // By the peer's lane.
  std::array<unsigned, kMaxLanes> uses_{};     // By port: for how many lanes it has been chosen.
};

}  // namespace

std::vector<Partner> pair_lanes(std::span<const Port> ours, const Address& peer,
                                std::span<const Route> routes) {
  return Pairing(ours, peer, routes).run();
}

}  // namespace stile::ports
