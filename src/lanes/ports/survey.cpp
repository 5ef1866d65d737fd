#include "lanes/ports/survey.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

namespace stile::ports {
namespace {

constexpr Subnet kLoopback{{.ip = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 127}}, 8};
constexpr Subnet kLinkLocal{{.ip = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 169, 254}}, 16};

struct Place {
  const Interface* interface = nullptr;
  Subnet subnet;

  [[nodiscard]] bool is_live() const { return interface->enabled && interface->carrier; }
  [[nodiscard]] bool is_tentative() const {
    return std::ranges::count(interface->tentative, subnet) > 0;
  }
};

/// A card gets a link-local address when DHCP is late, so only a lane that asks for one takes one.
bool could_mean(const PortName& name, const SocketAddress& address) {
  if (name.address) return name.address->ip == address.ip;
  if (name.subnet && !name.subnet->holds(address)) return false;
  return !kLinkLocal.holds(address) || (name.subnet && name.subnet->bits >= kLinkLocal.bits);
}

/// The addresses that the name could mean: IPv4 first, tentative ones last, and otherwise by their
/// interfaces' names.
std::vector<Place> places_for(const PortName& name, const Host& host) {
  std::vector<Place> places;
  for (const Interface& interface : host.interfaces) {
    if (!name.interface.empty() && name.interface != interface.name) continue;
    for (const Subnet& own : interface.addresses) {
      if (could_mean(name, own.member)) places.push_back({&interface, own});
    }
  }
  // A card that is down still lists its addresses, though another may have been given one of them.
  const std::vector<Place> listed = places;
  std::erase_if(places, [&](const Place& place) {
    return !place.is_live() && std::ranges::any_of(listed, [&](const Place& other) {
      return other.is_live() && other.subnet.member.ip == place.subnet.member.ip;
    });
  });
  std::stable_partition(places.begin(), places.end(), std::not_fn(&Place::is_tentative));
  std::stable_partition(places.begin(), places.end(),
                        [](const Place& at) { return at.subnet.member.is_ipv4(); });
  return places;
}

std::string still_tentative(const Place& place) {
  return fmt::format("{} is still tentative on {}", host_of(place.subnet.member),
                     place.interface->name);
}

std::string why_nowhere(const PortName& name, const Host& host) {
  const std::string who = name.interface.empty() ? "this machine" : name.interface;
  if (!name.interface.empty() && std::ranges::count(host.interfaces, who, &Interface::name) == 0) {
    return fmt::format("there is no interface {}", who);
  }
  const std::vector<Place> places = places_for(name, host);
  if (!places.empty() && places.back().is_tentative()) return still_tentative(places.back());
  if (name.address) return fmt::format("{} has no address {}", who, host_of(*name.address));
  if (!name.subnet) return fmt::format("{} has no address", who);
  return fmt::format("{} has no {}address in {}/{}", who,
                     places.empty() ? "" : "other card with an ", host_of(name.subnet->member),
                     name.subnet->bits);
}

void settle(Port& port, const PortName& name, const Place& place) {
  const Interface& interface = *place.interface;
  port.address = {place.subnet.member.ip, name.tcp_port};
  port.subnet = place.subnet;
  port.interface = interface.name;
  port.index = interface.index;
  port.fault.clear();
  if (!interface.enabled) {
    port.fault = fmt::format("{} is set down", interface.name);
  } else if (!interface.carrier) {
    port.fault = fmt::format("{} has no carrier", interface.name);
  } else if (place.is_tentative()) {
    port.fault = still_tentative(place);
  }
}

/// A lane that is on no card has nothing to follow. It only needs a subnet, to be paired by.
void settle_on_no_card(Port& port, const PortName& name, const Host& host) {
  const SocketAddress dialled =
      name.is_wildcard() ? name.advertise.value_or(*name.address) : *name.address;
  const std::vector<Place> places = places_for({.address = dialled}, host);
  if (kLoopback.holds(dialled)) {
    port.subnet = kLoopback;
  } else if (!places.empty()) {
    port.subnet = places.front().subnet;
  }
}

/// A lane keeps the address that it had while its name can mean that. Lanes that are named by a
/// subnet alone choose last, even so, and each take a card of their own in it.
void choose_places(std::span<const PortName> names, const Host& host, bool starting,
                   std::vector<Port>& ports) {
  const auto had = [&](std::size_t lane, const Place& place) {
    return ports[lane].address && ports[lane].address->ip == place.subnet.member.ip;
  };
  const auto place_all = [&](const auto& suits) {
    for (std::size_t lane = 0; lane < ports.size(); ++lane) {
      if (names[lane].is_loopback() || !ports[lane].interface.empty()) continue;
      for (const Place& place : places_for(names[lane], host)) {
        // It may prove to be another machine's. But a node cannot start with no address at all.
        if (place.is_tentative() && !starting && !had(lane, place)) continue;
        if (!suits(lane, place)) continue;
        settle(ports[lane], names[lane], place);
        break;
      }
    }
  };
  // An interface's IPv6 address often comes before its IPv4 one, and stays when that goes.
  const auto is_best_family = [&](std::size_t lane, const Place& place) {
    return place.subnet.member.is_ipv4() || !ports[lane].address || !ports[lane].address->is_ipv4();
  };
  const auto by_subnet_alone = [&](std::size_t lane) {
    return names[lane].subnet && names[lane].interface.empty();
  };
  const auto is_kept = [&](std::size_t lane, const Place& place) {
    if (by_subnet_alone(lane) || !had(lane, place)) return false;
    const Place first = places_for(names[lane], host).front();
    return first.subnet.member.is_ipv4() == place.subnet.member.is_ipv4();
  };
  const auto is_exact = [&](std::size_t lane, const Place& place) {
    return !by_subnet_alone(lane) && is_best_family(lane, place);
  };
  const auto is_left_to_it = [&](std::size_t lane, const Place& place) {
    const auto has_taken_it = [&](const Port& other) {
      return !other.interface.empty() && other.address->ip == place.subnet.member.ip;
    };
    return by_subnet_alone(lane) && had(lane, place) && std::ranges::none_of(ports, has_taken_it);
  };
  const auto is_free = [&](std::size_t lane, const Place& place) {
    return by_subnet_alone(lane) &&
           std::ranges::count(ports, place.interface->name, &Port::interface) == 0;
  };
  place_all(is_kept);
  place_all(is_exact);
  place_all(is_left_to_it);
  place_all(is_free);
}

void bind_or_warn(Port& port, const PortName& name, const Interface& own, const Host& host) {
  std::vector<std::string_view> neighbours;  // The other cards in its subnet.
  bool neighbour_answers = false;
  bool neighbour_asks = false;
  bool anyone_answers = false;
  const bool uses_arp = port.subnet->member.is_ipv4();
  for (const Interface& other : host.interfaces) {
    if (&other == &own || !other.is_card) continue;
    const auto overlaps = [&](const Subnet& subnet) { return subnet.overlaps(*port.subnet); };
    const bool near = std::ranges::any_of(other.addresses, overlaps);
    if (near) neighbours.push_back(other.name);
    neighbour_answers |= uses_arp && other.answers_for_others && near;
    neighbour_asks |= uses_arp && other.asks_for_others && near;
    anyone_answers |= uses_arp && other.answers_for_others && other.enabled;
  }
  if (neighbours.empty()) {
    // Routing finds the card. Cards in other subnets may still hang on the same switch.
    if (!host.may_bind) return;
    port.binding = name.is_literal() || anyone_answers ? Binding::if_contested : Binding::always;
    return;
  }
  const auto warn = [&](std::string_view why) {
    port.sharing = fmt::format("{} is in one subnet with {}, and {}", own.name,
                               fmt::join(neighbours, ", "), why);
  };
  const bool filtered = uses_arp && own.strict_reverse_path;
  if (neighbour_answers || filtered) {
    warn(fmt::format("{}: set net.ipv4.conf.all.arp_ignore=1, arp_announce=2 and rp_filter=2",
                     neighbour_answers
                         ? "ARP lets them share one card"
                         : "strict reverse path filtering leaves all but one of them deaf"));
    if (host.may_bind && !filtered) port.binding = Binding::on_trial;
  } else if (!host.may_bind) {
    warn("sockets may not be bound to a device here: use Linux 5.7, or route by source address");
  } else {
    port.binding = Binding::always;
    // Our own sockets never make it ask so, but any other program's may.
    if (neighbour_asks)
      warn("ARP lets them draw its packets: set net.ipv4.conf.all.arp_announce=2");
  }
}

/// A fallback on a fabric lane's card is no fallback, so it counts too.
void warn_of_one_card(Port& port, std::span<const Port> all) {
  std::vector<std::size_t> lanes;
  for (std::size_t lane = 0; lane < all.size(); ++lane) {
    if (all[lane].interface == port.interface) lanes.push_back(lane);
  }
  if (lanes.size() < 2) return;
  port.sharing = fmt::format("lanes {} are all on {}, and will fail together",
                             fmt::join(lanes, ", "), port.interface);
}

/// Whether another table may lead by the port's card to more than its subnet.
bool may_have_own_table(const Port& port, const Host& host) {
  return !host.other_routes || std::ranges::any_of(*host.other_routes, [&](const Route& route) {
    if (!route.interface.empty() && route.interface != port.interface) return false;
    const bool is_within =
        port.subnet && route.to.bits >= port.subnet->bits && port.subnet->holds(route.to.member);
    return can_reach(port, route.to.member) && !is_within;
  });
}

bool is_beside_no_port(std::span<const Port> ports, const Host& host, const SocketAddress& to) {
  const auto holds = [&](const std::optional<Subnet>& subnet) {
    return subnet && subnet->holds(to);
  };
  return std::ranges::none_of(ports, holds, &Port::subnet) &&
         std::ranges::any_of(host.interfaces, [&](const Interface& card) {
           return card.is_card && card.enabled && card.carrier &&
                  std::ranges::any_of(card.addresses, holds);
         });
}

}  // namespace

std::vector<Port> survey(std::span<const PortName> names, const Host& host,
                         std::span<const Port> before, bool (*is_ours)(const SocketAddress&)) {
  std::vector<Port> ports;
  for (const PortName& name : names) {
    Port& port = ports.emplace_back(Port{name.fallback, name.address, name.subnet});
    port.either_kind = name.either_kind;
    if (!before.empty()) {
      port.address = before[ports.size() - 1].address;
      port.subnet = before[ports.size() - 1].subnet;
    }
    if (name.is_loopback() || name.is_wildcard() ||
        (name.is_literal() && !host.has(*name.address) && is_ours(*name.address))) {
      settle_on_no_card(port, name, host);
    } else {
      port.fault = why_nowhere(name, host);
    }
  }
  choose_places(names, host, before.empty(), ports);

  for (std::size_t lane = 0; lane < ports.size(); ++lane) {
    ports[lane].may_have_own_table = may_have_own_table(ports[lane], host);
    const auto own = std::ranges::find(host.interfaces, ports[lane].interface, &Interface::name);
    if (own == host.interfaces.end() || !own->is_card) continue;
    bind_or_warn(ports[lane], names[lane], *own, host);
    warn_of_one_card(ports[lane], ports);
  }
  return ports;
}

bool can_reach(const Port& port, const SocketAddress& to) {
  // Until it has an address, its subnet may tell the family.
  const auto from = port.address || !port.subnet ? port.address : port.subnet->member;
  return !from || (from->is_ipv4() == to.is_ipv4() && (!from->is_loopback() || to.is_loopback()));
}

bool crosses(const Port& port, const Host& host, const SocketAddress& peer) {
  if (port.address && (port.address->is_wildcard() || port.address->is_loopback())) return false;
  return can_reach(port, peer) && !peer.is_loopback() && !host.has(peer);
}

Departure depart(const Port& port, std::span<const Port> all, const Host& host,
                 const SocketAddress& to) {
  if (port.address && port.address->is_loopback() && can_reach(port, to)) return {port.address};
  // Within this machine the kernel uses `to` for both ends. An answer could not come to
  // one card's address from a socket that is bound to another.
  if (!crosses(port, host, to) || is_beside_no_port(all, host, to)) return {};
  if (port.binding == Binding::never) return {port.address};

  unsigned best_bits = 0;
  for (const Route& route : host.routes) {
    if (route.to.holds(to)) best_bits = std::max(best_bits, route.to.bits);
  }
  bool ours = port.subnet && port.subnet->holds(to) && port.subnet->bits >= best_bits;
  bool contested = false;
  const auto is_best = [&](const Route& route) {
    return route.to.bits == best_bits && route.to.holds(to);
  };
  for (const Route& route : host.routes) {
    if (is_best(route)) (route.interface == port.interface ? ours : contested) = true;
  }
  if (port.binding == Binding::on_trial) {
    // The kernel takes the first of equal routes. That card's lane gains nothing by the risk.
    const auto usual = std::ranges::find_if(host.routes, is_best);
    if (!ours || !contested || usual->interface == port.interface) return {port.address};
    return {.from = port.address, .device = port.interface, .on_trial = true};
  }
  const bool bound = ours && (contested || port.binding == Binding::always);
  return {.from = port.address, .device = bound ? port.interface : ""};
}

}  // namespace stile::ports
