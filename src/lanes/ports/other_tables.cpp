#include "lanes/ports/other_tables.hpp"

#include <linux/fib_rules.h>
#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "values/bytes.hpp"

namespace stile::ports {
namespace {

/// With zeros for what the bytes lack.
template <typename Value>
Value first_of(Bytes bytes) {
  Value value{};
  if (!bytes.empty()) std::memcpy(&value, bytes.data(), std::min(sizeof value, bytes.size()));
  return value;
}

Bytes after(Bytes bytes, std::size_t length) {
  return bytes.subspan(std::min<std::size_t>(NLMSG_ALIGN(length), bytes.size()));
}

/// Empty if there is none.
Bytes attribute(Bytes all, unsigned type) {
  while (true) {
    const auto header = first_of<rtattr>(all);
    if (header.rta_len < sizeof header || header.rta_len > all.size()) return {};
    if (header.rta_type == type) return after(all.first(header.rta_len), sizeof header);
    all = after(all, header.rta_len);
  }
}

/// Calls `take` with each item and its attributes, and gives whether those were all. The kernel has
/// each part of its answer ready when it is asked.
template <typename Item, typename Take>
bool list(std::uint16_t request, const Take& take) {
  const os::File socket(
      ::socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  struct Message {
    nlmsghdr header;
    Item item;
  };
  const Message question{{.nlmsg_len = sizeof(Message),
                          .nlmsg_type = request,
                          .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
                         {}};
  if (!socket || ::send(socket.get(), &question, sizeof question, 0) < 0) return false;
  std::array<std::byte, 8192> part{};
  for (ssize_t size = 0; (size = ::recv(socket.get(), part.data(), part.size(), 0)) > 0;) {
    for (Bytes rest = Bytes(part).first(size); !rest.empty();) {
      const auto [header, item] = first_of<Message>(rest);
      if (header.nlmsg_type == NLMSG_DONE) return true;
      if (header.nlmsg_type < NLMSG_MIN_TYPE || header.nlmsg_len < sizeof(Message) ||
          header.nlmsg_len > rest.size())
        return false;
      take(item, after(rest.first(header.nlmsg_len), sizeof(Message)));
      rest = after(rest, header.nlmsg_len);
    }
  }
  return false;
}

/// A number that does not fit in a byte shows as RT_TABLE_COMPAT.
bool is_other(std::uint8_t table) {
  return table < RT_TABLE_DEFAULT;
}

Subnet destination(const rtmsg& route, Bytes address) {
  Subnet to{{first_of<decltype(SocketAddress::ip)>(address)}, route.rtm_dst_len};
  if (const auto ip = to.member.ip; route.rtm_family == AF_INET)
    to.member.ip = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, ip[0], ip[1], ip[2], ip[3]};
  return to;
}

}  // namespace

std::optional<std::vector<Route>> read_other_routes(const std::vector<Interface>& interfaces) {
  bool has_rules = false;
  const auto note_rule = [&](const fib_rule_hdr& rule, Bytes) {
    has_rules |= is_other(rule.table);
  };
  if (!list<fib_rule_hdr>(RTM_GETRULE, note_rule)) return std::nullopt;

  std::vector<Route> routes;
  const auto note_route = [&](const rtmsg& route, Bytes attributes) {
    if (!is_other(route.rtm_table) || route.rtm_type != RTN_UNICAST ||
        (route.rtm_family != AF_INET && route.rtm_family != AF_INET6) ||
        (route.rtm_flags & RTM_F_CLONED) != 0)
      return;
    const auto index = first_of<unsigned>(attribute(attributes, RTA_OIF));
    const auto by = std::ranges::find(interfaces, index, &Interface::index);
    if (index != 0 && by == interfaces.end()) return;
    routes.push_back({destination(route, attribute(attributes, RTA_DST)),
                      index != 0 ? by->name : "",
                      first_of<std::uint32_t>(attribute(attributes, RTA_PRIORITY))});
  };
  if (has_rules && !list<rtmsg>(RTM_GETROUTE, note_route)) return std::nullopt;
  return routes;
}

}  // namespace stile::ports
