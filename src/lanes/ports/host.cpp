#include "lanes/ports/host.hpp"

#include <fmt/core.h>
#include <ifaddrs.h>
#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/route.h>
#include <netinet/in.h>
#include <netpacket/packet.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <fstream>
#include <map>
#include <memory>
#include <sstream>

#include "lanes/ports/other_tables.hpp"
#include "values/text.hpp"

namespace stile::ports {
namespace {

SocketAddress from_ipv4(std::uint32_t network_order) {
  SocketAddress address{.ip = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff}};
  std::memcpy(&address.ip[12], &network_order, sizeof network_order);
  return address;
}

/// A link-local address is left out: it means nothing without a scope, which we cannot advertise.
std::optional<Subnet> subnet_of(const ifaddrs& entry) {
  if (entry.ifa_netmask == nullptr) return std::nullopt;
  if (entry.ifa_addr->sa_family == AF_INET) {
    const auto bits_of = [](const sockaddr* any) {
      return reinterpret_cast<const sockaddr_in*>(any)->sin_addr.s_addr;
    };
    return Subnet{from_ipv4(bits_of(entry.ifa_addr)),
                  static_cast<unsigned>(std::popcount(bits_of(entry.ifa_netmask)))};
  }
  if (entry.ifa_addr->sa_family != AF_INET6) return std::nullopt;
  const in6_addr& address = reinterpret_cast<const sockaddr_in6*>(entry.ifa_addr)->sin6_addr;
  if (IN6_IS_ADDR_LINKLOCAL(&address)) return std::nullopt;
  Subnet subnet{{std::to_array(address.s6_addr)}};
  for (const auto byte : reinterpret_cast<sockaddr_in6*>(entry.ifa_netmask)->sin6_addr.s6_addr) {
    subnet.bits += std::popcount(byte);
  }
  return subnet;
}

/// The kernel goes by the larger of the interface's value and that for all.
int ipv4_setting(std::string_view interface, std::string_view setting) {
  int largest = 0;
  for (const std::string_view scope : {interface, std::string_view("all")}) {
    int value = 0;
    std::ifstream(fmt::format("/proc/sys/net/ipv4/conf/{}/{}", scope, setting)) >> value;
    largest = std::max(largest, value);
  }
  return largest;
}

Interface describe(const std::string& name, unsigned flags) {
  const int arp_ignore = ipv4_setting(name, "arp_ignore");
  return {.name = name,
          .enabled = (flags & IFF_UP) != 0,
          .carrier = (flags & IFF_RUNNING) != 0,
          .is_card = (flags & (IFF_LOOPBACK | IFF_NOARP)) == 0,
          .answers_for_others = arp_ignore != 1 && arp_ignore != 2 && arp_ignore != 8,
          .asks_for_others = ipv4_setting(name, "arp_announce") < 2,
          .strict_reverse_path = ipv4_setting(name, "rp_filter") == 1};
}

/// Calls `take` with the words of each line of the table that has at least `count`.
template <typename Take>
void for_each_row(std::string_view table, std::size_t count, const Take& take) {
  std::ifstream file(fmt::format("/proc/thread-self/net/{}", table));
  std::vector<std::string> words(count);
  for (std::string line; std::getline(file, line);) {
    std::istringstream row(line);
    for (std::string& word : words) row >> word;
    if (row) take(words);
  }
}

std::optional<SocketAddress> parse_ipv6(std::string_view digits) {
  SocketAddress address;
  if (digits.size() != 2 * address.ip.size()) return std::nullopt;
  for (std::size_t at = 0; at < address.ip.size(); ++at) {
    address.ip[at] = values::parse_digits<std::uint8_t>(digits.substr(2 * at, 2), 16).value_or(0);
  }
  return address;
}

/// getifaddrs() lists an IPv6 address whatever has come of the check for duplicates.
void heed_duplicate_checks(std::map<std::string, Interface>& interfaces) {
  for_each_row("if_inet6", 6, [&](const std::vector<std::string>& words) {
    const auto address = parse_ipv6(words[0]);
    const unsigned flags = values::parse_digits<unsigned>(words[4], 16).value_or(0);
    const auto owner = interfaces.find(words[5]);
    if (!address || owner == interfaces.end()) return;
    Interface& interface = owner->second;
    const auto own = std::ranges::find(interface.addresses, *address, &Subnet::member);
    if (own == interface.addresses.end()) return;
    if ((flags & IFA_F_DADFAILED) != 0) {
      interface.addresses.erase(own);
    } else if ((flags & (IFA_F_TENTATIVE | IFA_F_OPTIMISTIC)) == IFA_F_TENTATIVE) {
      interface.tentative.push_back(*own);
    }
  });
}

std::vector<Route> read_routes() {
  std::vector<Route> routes;
  for_each_row("route", 8, [&](const std::vector<std::string>& words) {
    const auto to = values::parse_digits<std::uint32_t>(words[1], 16);
    const auto mask = values::parse_digits<std::uint32_t>(words[7], 16);
    if (!to || !mask) return;
    routes.push_back({{from_ipv4(*to), static_cast<unsigned>(std::popcount(*mask))},
                      words[0],
                      values::parse_digits<std::uint32_t>(words[6]).value_or(UINT32_MAX)});
  });
  for_each_row("ipv6_route", 10, [&](const std::vector<std::string>& words) {
    const auto to = parse_ipv6(words[0]);
    const auto bits = values::parse_digits<unsigned>(words[1], 16);
    // Those by "lo" are the ones that lead nowhere.
    if (!to || !bits || *bits > 128 || words[9] == "lo") return;
    routes.push_back({{*to, *bits},
                      words[9],
                      values::parse_digits<std::uint32_t>(words[5], 16).value_or(UINT32_MAX)});
  });
  return routes;
}

/// Before Linux 5.7 it takes CAP_NET_RAW.
bool may_bind_to_a_device() {
  const os::File probe(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return !probe || ::setsockopt(probe.get(), SOL_SOCKET, SO_BINDTODEVICE, "lo", 2) == 0;
}

}  // namespace

Result<Host> Host::read() {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return os::cannot("list", "the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, ::freeifaddrs);

  std::map<std::string, Interface> found;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    // An address with a label, such as eth1:0, is eth1's.
    const std::string name(entry->ifa_name, std::strcspn(entry->ifa_name, ":"));
    if (!found.contains(name)) found[name] = describe(name, entry->ifa_flags);
    if (entry->ifa_addr == nullptr) continue;
    if (entry->ifa_addr->sa_family == AF_PACKET) {
      const auto& link = *reinterpret_cast<const sockaddr_ll*>(entry->ifa_addr);
      found[name].index = link.sll_ifindex;
    } else if (const auto subnet = subnet_of(*entry)) {
      found[name].addresses.push_back(*subnet);
    }
  }
  heed_duplicate_checks(found);
  Host host{.routes = read_routes(), .may_bind = may_bind_to_a_device()};
  for (auto& [name, interface] : found) host.interfaces.push_back(std::move(interface));
  host.other_routes = read_other_routes(host.interfaces);
  return host;
}

bool Host::has(const SocketAddress& address) const {
  const auto is_it = [&](const Subnet& own) { return own.member.ip == address.ip; };
  return std::ranges::any_of(interfaces, [&](const Interface& interface) {
    return std::ranges::any_of(interface.addresses, is_it) &&
           std::ranges::none_of(interface.tentative, is_it);
  });
}

bool Host::had_both(const SocketAddress& one, const SocketAddress& other) const {
  return std::ranges::any_of(earlier, [&](const std::vector<SocketAddress>& all) {
    return std::ranges::count(all, one.ip, &SocketAddress::ip) > 0 &&
           std::ranges::count(all, other.ip, &SocketAddress::ip) > 0;
  });
}

void Host::remember(const Host& last) {
  constexpr std::size_t kMostRemembered = 16;
  earlier = last.earlier;
  std::vector<SocketAddress> all;
  for (const Interface& interface : last.interfaces) {
    for (const Subnet& own : interface.addresses) {
      if (std::ranges::count(interface.tentative, own) == 0) all.push_back(own.member);
    }
  }
  const auto is_kept = [&](const SocketAddress& address) { return has(address); };
  if (std::ranges::all_of(all, is_kept) || std::ranges::count(earlier, all) > 0) return;
  if (earlier.size() == kMostRemembered) earlier.erase(earlier.begin() + 1);
  earlier.push_back(std::move(all));
}

// The file has the routes of every table. A local route for all addresses is a transparent
// proxy's, and applies only to packets that a firewall has marked.
bool has_local_ipv6_route(const SocketAddress& address) {
  bool found = false;
  for_each_row("ipv6_route", 10, [&](const std::vector<std::string>& words) {
    const auto to = parse_ipv6(words[0]);
    const unsigned bits = values::parse_digits<unsigned>(words[1], 16).value_or(0);
    const unsigned flags = values::parse_digits<unsigned>(words[8], 16).value_or(0);
    if (!to || bits == 0 || bits > 128 || (flags & RTF_LOCAL) == 0) return;
    found |= Subnet{*to, bits}.holds(address);
  });
  return found;
}

Result<HostChanges> HostChanges::open() {
  auto socket = os::File::closed_on_fork(
      [] { return ::socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE); });
  const sockaddr_nl groups{.nl_family = AF_NETLINK,
                           .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR |
                                        RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE | RTMGRP_IPV4_RULE |
                                        1U << (RTNLGRP_IPV6_RULE - 1U)};
  if (!socket ||
      ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups) != 0) {
    return os::cannot("open", "a netlink socket");
  }
  return HostChanges(std::move(socket));
}

// ENOBUFS says that messages were dropped. The kernel drops more, and does not say so
// again, until the queue has been emptied.
bool HostChanges::clear() const {
  bool only_routes = true;
  for (nlmsghdr first{}; ::recv(fd(), &first, sizeof first, 0) >= 0 || errno == ENOBUFS; first = {})
    only_routes &= first.nlmsg_type == RTM_NEWROUTE || first.nlmsg_type == RTM_DELROUTE;
  return only_routes;
}

}  // namespace stile::ports
