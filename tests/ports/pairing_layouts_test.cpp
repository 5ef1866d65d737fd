// The invariants of pairing.hpp, on every layout of a few rails and a management network.
//
// Rail R is 10.R.0.0/16, and the management network 192.168.0.0/16. On each we are .0.1 and the
// peer is .1.1. Nothing leads from one to another, so a lane works only from the port on its own.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <bit>

#include "lanes/ports/pairing.hpp"

namespace stile::ports {
namespace {

constexpr int kMostRails = 4;
constexpr int kManagement = kMostRails;
constexpr int kNone = -1;

/// What the main table has for the rails. What it lacks is in tables by source address.
enum class Rails : std::uint8_t {
  flat,
  route_each,
  route_to_each_peer,
  nothing,
  default_on_all,
  default_on_first,
  default_on_second,
  wide_on_all,
  wide_on_first,
  wide_on_second,
};
enum class Management : std::uint8_t { none, flat, by_default, by_route };
enum class Managed : std::uint8_t { both, only_we, only_the_peer };
enum class Outage : std::uint8_t { no_carrier, set_down, never_addressed };

struct Layout {
  Rails rails{};
  Management management{};
  Managed managed{};
  bool management_is_first = false;
  int own_rails = 0;
  unsigned peer_rails = 0;  ///< A bit for each.
  int own_choice = kNone;   ///< The rail that `cards` prefers.
  int peer_choice = kNone;
  int down = kNone;
  Outage outage{};

  [[nodiscard]] bool peer_has(int rail) const { return (peer_rails >> rail & 1U) != 0; }
  [[nodiscard]] bool shows_rails() const { return rails <= Rails::route_to_each_peer; }
  [[nodiscard]] bool can_use(int rail) const {
    return rail < own_rails && peer_has(rail) && rail != down;
  }
  /// Either end may lack the last rails.
  [[nodiscard]] bool is_listed_alike() const {
    return std::has_single_bit(peer_rails + 1) && managed == Managed::both;
  }
  /// In the order of the file.
  [[nodiscard]] std::vector<int> networks(unsigned rail_bits, Managed left_out) const {
    std::vector<int> all;
    for (int rail = 0; rail < kMostRails; ++rail) {
      if ((rail_bits >> rail & 1U) != 0) all.push_back(rail);
    }
    if (management != Management::none && managed != left_out)
      all.insert(management_is_first ? all.begin() : all.end(), kManagement);
    return all;
  }
};

std::ostream& operator<<(std::ostream& out, const Layout& it) {
  return out << fmt::format(
             "rails={} management={},{},{} own={} peer={:04b} choices={},{} down={} outage={}",
             int(it.rails), int(it.management), int(it.managed), it.management_is_first,
             it.own_rails, it.peer_rails, it.own_choice, it.peer_choice, it.down, int(it.outage));
}

std::vector<Layout> all_layouts() {
  std::vector<Layout> all(1);
  const auto vary = [&]<typename Value>(Value Layout::*member, int first, auto last) {
    std::vector<Layout> more;
    for (const Layout& layout : all) {
      for (int value = first; value <= static_cast<int>(last); ++value)
        more.emplace_back(layout).*member = static_cast<Value>(value);
    }
    all = std::move(more);
  };
  vary(&Layout::own_rails, 1, kMostRails);
  vary(&Layout::peer_rails, 1, (1 << kMostRails) - 1);
  for (const auto rail : {&Layout::own_choice, &Layout::peer_choice, &Layout::down})
    vary(rail, kNone, 2);
  vary(&Layout::outage, 0, Outage::never_addressed);
  std::erase_if(all, [](const Layout& it) {
    return it.own_choice >= it.own_rails || it.down >= it.own_rails ||
           (it.peer_choice != kNone && !it.peer_has(it.peer_choice)) ||
           (it.down == kNone && it.outage != Outage{}) ||
           (it.down == it.own_choice && it.outage == Outage::never_addressed);
  });
  vary(&Layout::management, 0, Management::by_route);
  vary(&Layout::management_is_first, 0, 1);
  vary(&Layout::managed, 0, Managed::only_the_peer);
  std::erase_if(all, [](const Layout& it) {
    return it.management == Management::none &&
           (it.management_is_first || it.managed != Managed::both);
  });
  vary(&Layout::rails, 0, Rails::wide_on_second);
  return all;
}

SocketAddress address_on(int network, int host) {
  static const auto all = [] {
    std::array<std::array<SocketAddress, 2>, kManagement + 1> table;
    for (int each = 0; each <= kManagement; ++each) {
      const std::string prefix = each == kManagement ? "192.168" : fmt::format("10.{}", each);
      for (const int end : {0, 1})
        table[each][end] = SocketAddress::parse(fmt::format("{}.{}.1:7000", prefix, end)).value();
    }
    return table;
  }();
  return all[network][host];
}

/// The length of the prefix by which our card on the network has a route to the peer.
std::optional<unsigned> route_bits(const Layout& layout, int network) {
  if (network == kManagement) return layout.management == Management::by_default ? 0 : 16;
  const auto is_on_it = [&](Rails all, Rails first, Rails second) {
    return layout.rails == all || (layout.rails == first && network == 0) ||
           (layout.rails == second && network == 1);
  };
  if (layout.shows_rails()) return layout.rails == Rails::route_to_each_peer ? 24 : 16;
  if (is_on_it(Rails::default_on_all, Rails::default_on_first, Rails::default_on_second)) return 0;
  if (is_on_it(Rails::wide_on_all, Rails::wide_on_first, Rails::wide_on_second)) return 8;
  return std::nullopt;
}

Port port_on(const Layout& layout, int network, std::vector<Route>& routes) {
  const bool is_rail = network != kManagement;
  Port port;
  port.either_kind = is_rail && layout.own_choice != kNone;
  port.fallback = !is_rail || (port.either_kind && network != layout.own_choice);
  if (network == layout.down) port.fault = "down";
  if (!port.is_up() && layout.outage == Outage::never_addressed) return port;
  const bool is_flat =
      is_rail ? layout.rails == Rails::flat : layout.management == Management::flat;
  port.interface = std::to_string(network);
  port.address = address_on(network, 0);
  port.subnet = {*port.address, is_flat ? 16U : 24U};
  if (!port.is_up() && layout.outage == Outage::set_down) return port;
  routes.push_back({*port.subnet, port.interface});
  if (const auto bits = route_bits(layout, network); bits && !is_flat)
    routes.push_back({{address_on(network, 1), *bits}, port.interface});
  return port;
}

/// For each network, the one from which the peer's lane there is dialled.
std::array<int, kManagement + 1> sources(const Layout& layout) {
  const std::vector<int> ours =
      layout.networks((1U << layout.own_rails) - 1, Managed::only_the_peer);
  const std::vector<int> theirs = layout.networks(layout.peer_rails, Managed::only_we);
  std::vector<Port> ports;
  std::vector<Route> routes;
  ports.reserve(ours.size());
  for (const int network : ours) ports.push_back(port_on(layout, network, routes));
  Address peer;
  for (const int network : theirs) {
    const bool is_passed_over = layout.peer_choice != kNone && network != layout.peer_choice;
    peer.lanes.push_back({address_on(network, 1), network == kManagement || is_passed_over});
  }
  const std::vector<Partner> partners = pair_lanes(ports, peer, routes);
  std::array<int, kManagement + 1> from{};
  from.fill(kNone);
  for (std::size_t lane = 0; lane < theirs.size(); ++lane) {
    const Partner port = partners[lane];
    if (port && *port < ours.size()) from[theirs[lane]] = ours[*port];
  }
  return from;
}

bool uses_every_rail(const Layout& layout) {
  const auto from = sources(layout);
  for (int rail = 0; rail < kMostRails; ++rail) {
    if (layout.can_use(rail) && from[rail] != rail) return false;
  }
  return true;
}

template <typename Holds>
void expect_of_all(const Holds& holds) {
  std::vector<Layout> broken = all_layouts();
  std::erase_if(broken, holds);
  EXPECT_EQ(broken.size(), 0U) << testing::PrintToString(broken);
}

TEST(EveryLayout, PairsTheManagementNetwork) {
  expect_of_all([](const Layout& it) {
    return it.management == Management::none || it.managed != Managed::both ||
           sources(it)[kManagement] == kManagement;
  });
}

TEST(EveryLayout, PairsTheRailsThatSubnetsOrRoutesShow) {
  expect_of_all([](const Layout& it) {
    const bool is_left_to_our_fallback = it.own_rails == 1 && it.managed == Managed::only_we &&
                                         std::popcount(it.peer_rails) == 2 && it.peer_choice > 0;
    return !it.shows_rails() || is_left_to_our_fallback || uses_every_rail(it);
  });
}

// That is right if routers join the networks, and an open bug if not:
// journal/bugs/lone-rail-is-unused-beside-a-routed-fallback.md
TEST(PairingKnownIssue, ALoneRailLeavesThePeersOnlyFallbackToOurs) {
  const Layout layout{.rails = Rails::route_each,
                      .management = Management::by_default,
                      .managed = Managed::only_we,
                      .own_rails = 1,
                      .peer_rails = 0b11,
                      .peer_choice = 1};
  EXPECT_EQ(sources(layout)[0], kManagement);
}

TEST(EveryLayout, PairsOtherRailsIfBothEndsListThemAlike) {
  expect_of_all([](const Layout& it) {
    return !it.is_listed_alike() || it.own_choice != it.peer_choice || uses_every_rail(it);
  });
}

TEST(EveryLayout, PairsOurPreferredRailWithAPeerThatPrefersNone) {
  expect_of_all([](const Layout& it) {
    return it.own_choice == kNone || it.peer_choice != kNone || !it.can_use(it.own_choice) ||
           sources(it)[it.own_choice] == it.own_choice;
  });
}

// Routers may join rails that nothing shows to be apart.
TEST(EveryLayout, TriesThePeersFabricFromALiveRailUnlessRailsAreShown) {
  expect_of_all([](const Layout& it) {
    if (it.shows_rails() || (it.own_rails == 1 && it.down == 0)) return true;
    const auto from = sources(it);
    for (int rail = 0; rail < kMostRails; ++rail) {
      if (it.peer_choice != kNone && rail != it.peer_choice) continue;
      if (from[rail] != kNone && from[rail] != kManagement && from[rail] != it.down) return true;
    }
    return false;
  });
}

// An open bug, so this passes only if it sees it:
// journal/bugs/rails-routed-by-source-are-crossed.md
TEST(PairingKnownIssue, RailsThatOnlySourceRoutingShowsAreCrossedIfTheEndsPreferDifferently) {
  Layout layout{.rails = Rails::nothing, .own_rails = 2, .peer_rails = 0b11, .own_choice = 0};
  EXPECT_FALSE(uses_every_rail(layout));
  layout.peer_choice = 1;
  EXPECT_FALSE(uses_every_rail(layout));
}

}  // namespace
}  // namespace stile::ports
