#include "lanes/ports/main_address.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <climits>
#include <string>
#include <utility>

namespace stile::ports {
namespace {

std::string first_label(std::string_view name) {
  std::string label(name.substr(0, name.find_first_of(".:")));
  for (char& c : label) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  return label;
}

/// For IPv6 the kernel lists every table's routes together.
bool is_of_main_table(const Host& host, const Route& route) {
  return route.to.member.is_ipv4() || !host.other_routes ||
         std::ranges::count(host.routes, route) > std::ranges::count(*host.other_routes, route);
}

/// The lowest, if the interface has a default route.
std::optional<std::uint32_t> metric_of_default(const Host& host, const Interface& interface,
                                               bool is_ipv4) {
  std::optional<std::uint32_t> lowest;
  for (const Route& route : host.routes) {
    if (route.to.bits == 0 && route.interface == interface.name &&
        route.to.member.is_ipv4() == is_ipv4 && is_of_main_table(host, route))
      lowest = std::min(lowest.value_or(route.metric), route.metric);
  }
  return lowest;
}

}  // namespace

SocketAddress main_address(const Host& host, std::optional<SocketAddress> like) {
  SocketAddress best = *SocketAddress::parse(!like || like->is_ipv4() ? "127.0.0.1:0" : "[::1]:0");
  std::pair<int, std::uint32_t> best_rank{-1, 0};
  for (const Interface& interface : host.interfaces) {
    if (!interface.enabled) continue;
    for (const Subnet& own : interface.addresses) {
      const bool is_ipv4 = own.member.is_ipv4();
      if (own.member.is_loopback() || (like && like->is_ipv4() != is_ipv4)) continue;
      const auto metric = metric_of_default(host, interface, is_ipv4);
      const int merit = (metric ? 8 : 0) + (interface.carrier ? 4 : 0) +
                        (interface.is_card ? 2 : 0) + (is_ipv4 ? 1 : 0);
      const std::pair rank{merit, ~metric.value_or(0)};
      if (rank > best_rank) best = own.member;
      best_rank = std::max(best_rank, rank);
    }
  }
  return best;
}

SocketAddress wildcard_like(const SocketAddress& address, std::uint16_t port) {
  return {SocketAddress::parse(address.is_ipv4() ? "0.0.0.0:0" : "[::]:0")->ip, port};
}

bool is_loopback_only_here(std::string_view host_port, const SocketAddress& resolves) {
  const std::string label = first_label(host_port);
  if (!resolves.is_loopback() || label == "localhost" || SocketAddress::parse(host_port))
    return false;
  if (resolves.ip == SocketAddress::parse("127.0.1.1:0")->ip) return true;
  std::array<char, HOST_NAME_MAX + 1> own{};
  return ::gethostname(own.data(), own.size() - 1) == 0 && label == first_label(own.data());
}

}  // namespace stile::ports
