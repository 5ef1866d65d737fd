#include "lanes/ports/pairing.hpp"

#include <algorithm>
#include <array>
#include <bitset>
#include <tuple>
#include <utility>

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

/// Whether the main table gives the port's card a route to the peer, or to the rest of its rail.
bool is_routed(const Port& port, std::span<const LaneAddress> theirs,
               std::span<const Route> routes) {
  return std::ranges::any_of(routes, [&](const Route& route) {
    if (route.interface != port.interface) return false;
    const auto holds = [&](const SocketAddress& address) { return route.to.holds(address); };
    return std::ranges::any_of(theirs, holds, &LaneAddress::socket) ||
           (port.subnet && route.to.bits < port.subnet->bits && holds(port.subnet->member));
  });
}

/// The ports that a way singles out, if `lanes` of the peer's take it. That a card lacks a route
/// tells nothing if it is `unrouted`: it may be routed by source address, or have lost its routes.
PortSet singled_out(const Way& way, std::size_t lanes, std::span<const Port> ours,
                    PortSet unrouted) {
  PortSet ports = way.ports;
  for (std::size_t port = 0; port < ours.size(); ++port) {
    const Port& other = ours[port];
    if (!unrouted[port] || (other.address && !way.to->holds(*other.address))) continue;
    if (other.is_up()) return {};
    if (lanes > 1) ports.set(port);  // It keeps its place in their order.
  }
  // With more lanes than ports, the other cards are routed by source address, or share the route.
  return lanes <= ports.count() || is_one_rail(way, ours) ? ports : PortSet();
}

/// What the main table says of one of the peer's lanes.
struct Routing {
  PortSet ports;
  bool suits_fallback = false;
};

std::vector<Routing> routing_of(std::span<const LaneAddress> theirs, std::span<const Port> ours,
                                std::span<const Route> routes) {
  PortSet unrouted;
  for (std::size_t port = 0; port < ours.size(); ++port)
    unrouted[port] = (ours[port].may_have_own_table || !ours[port].is_up()) &&
                     may_be_fabric(ours[port]) && !is_routed(ours[port], theirs, routes);
  std::vector<Way> ways;
  for (const LaneAddress& lane : theirs) ways.push_back(way_to(lane.socket, ours, routes));
  std::vector<Routing> all;
  for (const Way& way : ways) {
    Routing& routing = all.emplace_back(Routing{{}, way.suits_fallback});
    if (way.ports.none()) continue;
    const std::size_t lanes = std::ranges::count_if(ways, [&](const Way& other) {
      return other.ports == way.ports && other.to->bits >= way.to->bits;
    });
    routing.ports = singled_out(way, lanes, ours, unrouted);
  }
  return all;
}

class Pairing {
 public:
  Pairing(std::span<const Port> ours, const Address& peer, std::span<const Route> routes)
      : ours_(ours),
        theirs_(peer.lanes),
        routing_(routing_of(theirs_, ours, routes)),
        ports_(theirs_.size()) {}

  std::vector<Partner> run() {
    // A port that is down is paired like any other, so that the rest keep their partners.
    pair_all([&](Index port, Index lane) { return is_near(port, lane); });
    std::array<bool, 2> subnets_decide{};  // By kind.
    for (Index lane = 0; lane < theirs_.size(); ++lane) {
      subnets_decide[kind(lane)] |= ports_[lane].has_value();
    }
    const PortSet routed_fallbacks = unused_true_fallbacks();
    pair_all([&](Index port, Index lane) {
      return is_routed_by(port, lane) && (is_akin(port, lane) || ours_[port].either_kind);
    });
    // A peer that prefers some of its cards lists the others as fallbacks.
    const auto is_on_its_rail = [&](Index port, Index lane) {
      return !ours_[port].fallback && is_placed(port, lane);
    };
    // A lone rail must leave a lane to our fallback, or all would fail together.
    const bool has_enough = std::ranges::count(ours_, false, &Port::fallback) > 1 ||
                            std::ranges::count_if(theirs_, &LaneAddress::fallback) >
                                std::ranges::count_if(ours_, &Port::fallback);
    if (has_paired_fabric() || (has_enough && !are_kinds_crossed()))
      pair_all(
          [&](Index port, Index lane) { return is_on_its_rail(port, lane) && uses_[port] == 0; });
    if (std::ranges::any_of(ours_, &Port::either_kind)) reserve_for(routed_fallbacks);
    pair_all([&](Index port, Index lane) { return is_akin(port, lane) && uses_[port] == 0; });
    // Any fallback that is left may be the peer's true one.
    pair_all([&](Index port, Index lane) { return is_akin(port, lane) && routed_fallbacks[port]; });
    // Where all is routed, any port may reach any lane.
    pair_all([&](Index port, Index lane) {
      return is_akin(port, lane) && (!subnets_decide[kind(lane)] || is_unplaced(port, lane));
    });
    pair_all(is_on_its_rail);
    pair_all([&](Index port, Index lane) { return routing_[lane].ports[port]; });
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
  /// No route that our fallback may share takes the peer's from it: that must outlive the fabric.
  [[nodiscard]] bool is_routed_by(Index port, Index lane) const {
    return routing_[lane].ports[port] && !(theirs_[lane].fallback && routing_[lane].suits_fallback);
  }
  [[nodiscard]] bool is_placed(Index port, Index lane) const {
    return holds(port, lane) || is_routed_by(port, lane);
  }
  [[nodiscard]] bool has_paired_fabric() const {
    for (Index lane = 0; lane < theirs_.size(); ++lane) {
      if (ports_[lane] && !theirs_[lane].fallback) return true;
    }
    return false;
  }
  /// What is the peer's fabric is our fallback's network.
  [[nodiscard]] bool are_kinds_crossed() const {
    for (Index lane = 0; lane < theirs_.size(); ++lane) {
      for (Index port = 0; port < ours_.size(); ++port) {
        if (ours_[port].fallback && !theirs_[lane].fallback && holds(port, lane)) return true;
      }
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

  /// Those that the configuration calls fallbacks, as against rails that the rank does not prefer.
  [[nodiscard]] PortSet unused_true_fallbacks() const {
    PortSet found;
    for (Index port = 0; port < ours_.size(); ++port)
      found[port] = !may_be_fabric(ours_[port]) && uses_[port] == 0;
    return found;
  }

  /// Gives each of our true fallbacks a lane, before order can give that to a rail. An address does
  /// not say which of its fallbacks are true ones, so they are sought where ours are in our list.
  void reserve_for(PortSet fallbacks) {
    std::vector<Index> left;
    for (Index lane = 0; lane < theirs_.size(); ++lane) {
      if (theirs_[lane].fallback && !ports_[lane]) left.push_back(lane);
    }
    const auto is_elsewhere = [&](Index lane) { return !routing_[lane].suits_fallback; };
    if (!std::ranges::all_of(left, is_elsewhere)) {
      std::erase_if(left, is_elsewhere);
    } else if (!has_paired_fabric() &&
               std::ssize(theirs_) <= std::ranges::count_if(ours_, may_be_fabric)) {
      return;  // Nothing suggests that the peer has any but rails.
    }
    auto next = left.begin();
    for (Index port = 0; port < ours_.size() && next != left.end(); ++port) {
      if (!fallbacks[port]) continue;
      const bool follows_our_rails = fallbacks.count() == ours_.size() - port;
      while (std::cmp_greater(left.end() - next, fallbacks.count()) &&
             (follows_our_rails || *next < port))
        ++next;
      if (can_reach(ours_[port], theirs_[*next].socket)) {
        ports_[*next++] = port;
        ++uses_[port];
      }
      fallbacks.reset(port);
    }
  }

  /// Any rail may stand in for a fabric lane's, unless it has a fabric lane already.
  [[nodiscard]] bool is_spare(Index port, Index lane) const {
    if (theirs_[lane].fallback) return is_akin(port, lane) && uses_[port] == 0;
    for (Index other = 0; other < theirs_.size(); ++other) {
      if (ports_[other] == port && !theirs_[other].fallback) return false;
    }
    return may_be_fabric(ours_[port]);
  }

  void turn_to_a_spare(Index lane, Index down, bool only_routed) {
    const bool near = holds(down, lane);
    const auto spare = best(lane, [&](Index port, Index /*lane*/) {
      return is_spare(port, lane) && ours_[port].is_up() && holds(port, lane) == near &&
             (near || !only_routed || is_routed_by(port, lane));
    });
    if (!spare) return;
    ports_[lane] = spare;
    ++uses_[*spare];
  }

  const std::span<const Port> ours_;
  const std::span<const LaneAddress> theirs_;
  const std::vector<Routing> routing_;      // By the peer's lane.
  std::vector<Partner> ports_;              // By the peer's lane.
  std::array<unsigned, kMaxLanes> uses_{};  // By port: for how many lanes it has been chosen.
};

}  // namespace

std::vector<Partner> pair_lanes(std::span<const Port> ours, const Address& peer,
                                std::span<const Route> routes) {
  return Pairing(ours, peer, routes).run();
}

}  // namespace stile::ports
