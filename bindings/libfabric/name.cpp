#include "name.hpp"

#include <rdma/fi_errno.h>

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

namespace stile::fabric {
namespace {

constexpr std::uint8_t kIpv4 = 1;
constexpr std::uint8_t kIpv6 = 2;
constexpr std::uint8_t kFallback = 4;
constexpr std::uint8_t kPartial = 8;
constexpr std::uint8_t kIdentified = 16;
constexpr std::size_t kHeadBytes = 3;
constexpr std::size_t kIncarnationBytes = sizeof(Address::incarnation);

/// The bytes that say something: a mapped IPv4 address is the last four.
std::size_t ip_bytes(bool ipv4) {
  return ipv4 ? 4 : 16;
}

std::size_t bytes_of(const std::vector<LaneAddress>& lanes) {
  std::size_t bytes = 0;
  for (const LaneAddress& lane : lanes) bytes += kHeadBytes + ip_bytes(lane.socket.is_ipv4());
  return bytes;
}

/// The last of the commoner kind, so that a first contact outlives the fabric or the fallback.
void drop_a_lane(std::vector<LaneAddress>& lanes) {
  const bool fallback =
      2 * std::ranges::count_if(lanes, &LaneAddress::fallback) > std::ssize(lanes);
  const auto last =
      std::ranges::find(lanes.rbegin(), lanes.rend(), fallback, &LaneAddress::fallback);
  lanes.erase(std::prev(last.base()));
}

}  // namespace

Name to_name(Spelling spelling) {
  Name name{};
  std::span<std::uint8_t> rest = name;
  const std::uint64_t incarnation = spelling.address.incarnation;
  if (incarnation != 0) {
    rest = rest.first(rest.size() - kIncarnationBytes);
    for (std::size_t at = 0; at < kIncarnationBytes; ++at) {
      name[name.size() - 1 - at] = static_cast<std::uint8_t>(incarnation >> (8 * at));
    }
  }
  while (bytes_of(spelling.address.lanes) > rest.size()) {
    drop_a_lane(spelling.address.lanes);
    spelling.is_partial = true;
  }
  for (const auto& [socket, fallback] : spelling.address.lanes) {
    const auto ip = std::span(socket.ip).last(ip_bytes(socket.is_ipv4()));
    rest[0] = (socket.is_ipv4() ? kIpv4 : kIpv6) | (fallback ? kFallback : 0);
    rest[1] = static_cast<std::uint8_t>(socket.port >> 8U);
    rest[2] = static_cast<std::uint8_t>(socket.port);
    std::ranges::copy(ip, &rest[kHeadBytes]);
    rest = rest.subspan(kHeadBytes + ip.size());
  }
  name[0] |= (incarnation != 0 ? kIdentified : 0) | (spelling.is_partial ? kPartial : 0);
  return name;
}

bool fills_a_name(const Address& address) {
  const std::size_t bytes = bytes_of(address.lanes) + kIncarnationBytes;
  return address.incarnation != 0 && bytes <= sizeof(Name) &&
         bytes + kHeadBytes + ip_bytes(false) > sizeof(Name);
}

std::optional<Spelling> from_name(const void* name) {
  Address address;
  std::span rest(static_cast<const std::uint8_t*>(name), sizeof(Name));
  const std::uint8_t flags = rest[0];
  if ((flags & kIdentified) != 0) {
    for (const std::uint8_t byte : rest.last(kIncarnationBytes)) {
      address.incarnation = address.incarnation << 8U | byte;
    }
    rest = rest.first(rest.size() - kIncarnationBytes);
  }
  while (!rest.empty() && rest[0] != 0) {
    const int family = rest[0] & ~(kFallback | kPartial | kIdentified);
    const std::size_t count = ip_bytes(family == kIpv4);
    if ((family != kIpv4 && family != kIpv6) || rest.size() < kHeadBytes + count) return {};
    SocketAddress socket{.port = static_cast<std::uint16_t>(rest[1] << 8U | rest[2])};
    socket.ip[10] = socket.ip[11] = 0xff;  // What maps IPv4; IPv6 overwrites it.
    std::ranges::copy(rest.subspan(kHeadBytes, count), socket.ip.end() - count);
    address.lanes.push_back({socket, (rest[0] & kFallback) != 0});
    rest = rest.subspan(kHeadBytes + count);
  }
  if (!address.validate()) return std::nullopt;
  return Spelling{std::move(address), (flags & kPartial) != 0};
}

int copy_out(const void* bytes, std::size_t count, void* into, std::size_t* room) {
  const std::size_t copied = std::min(count, *room);
  if (copied > 0) std::memcpy(into, bytes, copied);
  *room = count;
  return copied == count ? FI_SUCCESS : -FI_ETOOSMALL;
}

}  // namespace stile::fabric
