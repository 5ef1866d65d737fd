#include "stile/address.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "config/host_lookup.hpp"
#include "os/file.hpp"
#include "os/fork.hpp"
#include "os/uncancellable.hpp"
#include "values/incarnation_text.hpp"
#include "values/text.hpp"

namespace stile {
namespace {

using Ip = decltype(SocketAddress::ip);

constexpr std::array<std::uint8_t, 12> kIpv4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

Ip to_ip(const in_addr& ipv4) {
  Ip ip{};
  std::ranges::copy(kIpv4Prefix, ip.begin());
  std::memcpy(&ip[kIpv4Prefix.size()], &ipv4, sizeof ipv4);
  return ip;
}

Ip to_ip(const in6_addr& ipv6) {
  Ip ip{};
  std::memcpy(ip.data(), &ipv6, sizeof ipv6);
  return ip;
}

std::optional<Ip> ipv6_of(std::string_view text) {
  in6_addr ipv6{};
  if (::inet_pton(AF_INET6, std::string(text).c_str(), &ipv6) == 1) return to_ip(ipv6);
  return std::nullopt;
}

tl::unexpected<Error> bad_address(std::string_view text, std::string_view reason) {
  return fail(Errc::invalid_argument,
              fmt::format("bad address {}: {}", values::quote(text), reason));
}

struct HostAndPort {
  std::string host;
  bool is_ipv6 = false;
  std::uint16_t port = 0;
};

Result<HostAndPort> split(std::string_view text) {
  // The C library would stop at a NUL, and accept what came before it.
  if (!std::ranges::all_of(text, [](char c) { return c > ' ' && c <= '~'; })) {
    return bad_address(text, "it has a space or an unprintable character");
  }
  if (const std::size_t zone = text.find('%');
      zone != std::string_view::npos && text.find(':') < zone) {
    return bad_address(text, "a zone means nothing to other hosts; use an address that needs none");
  }
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || colon == 0 || text.ends_with(']')) {
    return bad_address(text, "expected HOST:PORT, as in 10.0.0.1:7000 or [fd00::1]:7000");
  }
  const auto port = values::parse_digits<std::uint16_t>(text.substr(colon + 1));
  if (!port) return bad_address(text, "the port must be a number from 0 to 65535");

  const std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    return HostAndPort{std::string(host.substr(1, host.size() - 2)), true, *port};
  }
  if (host.find(':') == std::string_view::npos) return HostAndPort{std::string(host), false, *port};
  // Programs join a host and a port with a colon. That will do, unless the port could be a group.
  if (ipv6_of(host) && !ipv6_of(text)) return HostAndPort{std::string(host), true, *port};
  return bad_address(text, "an IPv6 address goes in brackets, as in [fd00::1]:7000");
}

std::optional<Ip> numeric_ip(const HostAndPort& parts) {
  if (parts.is_ipv6) return ipv6_of(parts.host);
  in_addr ipv4{};
  if (::inet_pton(AF_INET, parts.host.c_str(), &ipv4) == 1) return to_ip(ipv4);
  return std::nullopt;
}

/// Connecting a UDP socket sends nothing. A want of descriptors tells nothing of routes.
bool lacks_a_route(const SocketAddress& to) {
  constexpr std::uint16_t kAnyPort = 9;
  sockaddr_in ipv4{.sin_family = AF_INET, .sin_port = htons(kAnyPort)};
  sockaddr_in6 ipv6{.sin6_family = AF_INET6, .sin6_port = htons(kAnyPort)};
  std::memcpy(&ipv4.sin_addr, &to.ip[kIpv4Prefix.size()], sizeof ipv4.sin_addr);
  std::memcpy(&ipv6.sin6_addr, to.ip.data(), sizeof ipv6.sin6_addr);
  const os::File probe(::socket(to.is_ipv4() ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!probe) return errno == EAFNOSUPPORT;
  const int outcome = to.is_ipv4()
                          ? ::connect(probe.get(), reinterpret_cast<sockaddr*>(&ipv4), sizeof ipv4)
                          : ::connect(probe.get(), reinterpret_cast<sockaddr*>(&ipv6), sizeof ipv6);
  return outcome != 0 && (errno == ENETUNREACH || errno == EHOSTUNREACH || errno == EADDRNOTAVAIL);
}

/// Prefers what other hosts can reach, then what this one has a route to, and then IPv4, so that
/// hosts whose resolvers sort differently agree on what a name means.
std::optional<config::HostSockets> choose(const addrinfo* found, std::uint16_t port) {
  std::vector<SocketAddress> all;
  for (; found != nullptr; found = found->ai_next) {
    if (found->ai_family == AF_INET) {
      all.push_back({to_ip(reinterpret_cast<const sockaddr_in*>(found->ai_addr)->sin_addr), port});
    } else if (found->ai_family == AF_INET6) {
      const in6_addr& ipv6 = reinterpret_cast<const sockaddr_in6*>(found->ai_addr)->sin6_addr;
      if (!IN6_IS_ADDR_LINKLOCAL(&ipv6)) all.push_back({to_ip(ipv6), port});
    }
  }
  if (all.empty()) return std::nullopt;
  const auto rank = [](const SocketAddress& each) {
    return std::tuple(each.is_loopback(), lacks_a_route(each), !each.is_ipv4());
  };
  config::HostSockets chosen{.preferred = *std::ranges::min_element(all, {}, rank)};
  const auto other =
      std::ranges::find(all, std::tuple(chosen.preferred.is_loopback(), false, true), rank);
  if (chosen.preferred.is_ipv4() && other != all.end()) chosen.other_family = *other;
  return chosen;
}

}  // namespace

Result<SocketAddress> SocketAddress::parse(std::string_view text) {
  const auto parts = split(text);
  if (!parts) return tl::unexpected(parts.error());
  const auto ip = numeric_ip(*parts);
  if (!ip) {
    return bad_address(text, "the host is not a numeric IP address; resolve() looks up names");
  }
  return SocketAddress{*ip, parts->port};
}

Result<SocketAddress> SocketAddress::resolve(std::string_view text) {
  return config::look_up_host(text).map(
      [](const config::HostSockets& all) { return all.preferred; });
}

Result<config::HostSockets> config::look_up_host(std::string_view text) {
  const os::Uncancellable uncancellable;
  const auto parts = split(text);
  if (!parts) return tl::unexpected(parts.error());
  // The resolver would read a mistyped "10.0.1" as 10.0.0.1.
  const bool is_name = parts->host.find_first_not_of("0123456789.") != std::string::npos;
  if (parts->is_ipv6 || !is_name) {
    return SocketAddress::parse(text).map(
        [](const SocketAddress& only) { return HostSockets{.preferred = only}; });
  }

  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const os::ForkHeldOff hold(os::ForkHeldOff::For::host_lookup);
  if (const int error = ::getaddrinfo(parts->host.c_str(), nullptr, &hints, &found)) {
    return bad_address(text, ::gai_strerror(error));
  }
  const auto chosen = choose(found, parts->port);
  ::freeaddrinfo(found);
  if (!chosen) return bad_address(text, "the host has no IP address");
  return *chosen;
}

std::string SocketAddress::to_string() const {
  std::array<char, INET6_ADDRSTRLEN> host{};
  if (is_ipv4()) {
    ::inet_ntop(AF_INET, &ip[kIpv4Prefix.size()], host.data(), host.size());
    return fmt::format("{}:{}", host.data(), port);
  }
  ::inet_ntop(AF_INET6, ip.data(), host.data(), host.size());
  return fmt::format("[{}]:{}", host.data(), port);
}

bool SocketAddress::is_ipv4() const {
  return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), ip.begin());
}

bool SocketAddress::is_loopback() const {
  return is_ipv4() ? ip[kIpv4Prefix.size()] == IN_LOOPBACKNET : ip == to_ip(in6addr_loopback);
}

bool SocketAddress::is_wildcard() const {
  return ip == to_ip(in6addr_any) || ip == to_ip(in_addr{INADDR_ANY});
}

Result<Address> Address::parse(std::string_view text) {
  const auto incarnation = values::take_incarnation(text);
  if (!incarnation) return bad_address(text, values::kBadIncarnation);
  Address address{.incarnation = *incarnation};
  // One lane too many is enough for validate() to object.
  for (bool more = true; more && address.lanes.size() <= kMaxLanes;) {
    const std::size_t comma = text.find(',');
    const std::string_view lane = text.substr(0, comma);
    const bool fallback = lane.starts_with('+');
    const auto socket = SocketAddress::parse(lane.substr(fallback ? 1 : 0));
    if (!socket) return tl::unexpected(socket.error());
    address.lanes.push_back({*socket, fallback});
    more = comma != std::string_view::npos;
    if (more) text.remove_prefix(comma + 1);
  }
  if (auto valid = address.validate(); !valid) return tl::unexpected(valid.error());
  return address;
}

std::string Address::to_string() const {
  std::string text;
  for (const LaneAddress& lane : lanes) {
    if (!text.empty()) text += ',';
    if (lane.fallback) text += '+';
    text += lane.socket.to_string();
  }
  return text + values::incarnation_suffix(incarnation);
}

Status Address::validate() const {
  if (lanes.empty() || lanes.size() > kMaxLanes) {
    return bad_address(to_string(), fmt::format("it must have 1 to {} lanes", kMaxLanes));
  }
  if (std::ranges::all_of(lanes, &LaneAddress::fallback)) {
    return bad_address(to_string(), "at least one lane must not be a fallback");
  }
  for (const LaneAddress& lane : lanes) {
    if (lane.socket.port == 0) {
      return bad_address(lane.socket.to_string(), "nobody can dial port 0");
    }
    if (lane.socket.is_wildcard()) {
      return bad_address(lane.socket.to_string(), "nobody can dial a wildcard; name the host");
    }
  }
  return {};
}

}  // namespace stile
