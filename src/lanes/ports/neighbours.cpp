#include "lanes/ports/neighbours.hpp"

#include <fmt/core.h>
#include <linux/neighbour.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "os/file.hpp"
#include "values/bytes.hpp"

namespace stile::ports {
namespace {

struct Message {
  nlmsghdr header;
  ndtmsg table;
};

/// An older kernel's structure is shorter, and the rest is left zero.
template <typename Plain>
Plain front_of(Bytes bytes) {
  Plain plain{};
  std::memcpy(&plain, bytes.data(), std::min(sizeof plain, bytes.size()));
  return plain;
}

NeighbourTable parse(bool ipv4, Bytes attributes) {
  NeighbourTable table{.ipv4 = ipv4};
  while (true) {
    const auto [size, type] = front_of<rtattr>(attributes);
    if (size < sizeof(rtattr) || size > attributes.size()) return table;
    const Bytes value = attributes.first(size).subspan(sizeof(rtattr));
    if (type == NDTA_THRESH3) table.limit = front_of<std::uint32_t>(value);
    if (type == NDTA_CONFIG) table.entries = front_of<ndt_config>(value).ndtc_entries;
    if (type == NDTA_STATS) table.overflows = front_of<ndt_stats>(value).ndts_table_fulls;
    attributes = attributes.subspan(std::min<std::size_t>(RTA_ALIGN(size), attributes.size()));
  }
}

bool is_nearly_full(const NeighbourTable& table) {
  return 10 * table.entries >= 9 * table.limit;
}

}  // namespace

std::optional<NeighbourTable> NeighbourTable::read(bool ipv4) {
  const os::File socket(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  Message request{};
  request.header.nlmsg_len = sizeof request;
  request.header.nlmsg_type = RTM_GETNEIGHTBL;
  request.header.nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  request.table.ndtm_family = ipv4 ? AF_INET : AF_INET6;
  if (!socket || ::send(socket.get(), &request, sizeof request, 0) < 0) return std::nullopt;

  // The kernel answers within send(). Its first message is the table's, and the rest are cards'.
  std::array<std::byte, 4096> reply{};
  const ssize_t got = ::recv(socket.get(), reply.data(), reply.size(), MSG_DONTWAIT);
  const auto header = front_of<nlmsghdr>(reply);
  if (header.nlmsg_type != RTM_NEWNEIGHTBL || header.nlmsg_len < sizeof(Message) ||
      header.nlmsg_len > got) {
    return std::nullopt;
  }
  const NeighbourTable table =
      parse(ipv4, Bytes(reply).first(header.nlmsg_len).subspan(sizeof(Message)));
  return table.limit != 0 ? std::optional(table) : std::nullopt;
}

std::string neighbour_remedy(bool ipv4, std::uint64_t entries) {
  const std::uint64_t room = std::max<std::uint64_t>(std::bit_ceil(entries), 512);
  return fmt::format("sysctl {0}1={1} {0}2={2} {0}3={3}",
                     fmt::format("net.ipv{}.neigh.default.gc_thresh", ipv4 ? 4 : 6), room, 2 * room,
                     4 * room);
}

std::string neighbour_warning(const std::optional<NeighbourTable>& was, const NeighbourTable& is) {
  const std::uint64_t refused = was ? is.overflows - was->overflows : 0;
  if (refused == 0 && (!is_nearly_full(is) || (was && is_nearly_full(*was)))) return {};
  return fmt::format("the kernel's table has {} of its {} entries{}: on the host, run {}",
                     is.entries, is.limit,
                     refused != 0 ? fmt::format(", and has just refused {}", refused) : "",
                     neighbour_remedy(is.ipv4, 2 * is.limit));
}

}  // namespace stile::ports
