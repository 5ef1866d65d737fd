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
constexpr std::size_t kHeadBytes = 3;
constexpr std::size_t kMarkBytes = sizeof(Spelling::mark);
constexpr std::uint32_t kMarkOfText = 1;

/// The bytes that say something: a mapped IPv4 address is the last four.
std::size_t ip_bytes(bool ipv4) {
  return ipv4 ? 4 : 16;
}

}  // namespace

std::optional<Name> to_name(const Spelling& spelling) {
  Name name{};
  std::span<std::uint8_t> rest = name;
  for (const auto& [socket, fallback] : spelling.address.lanes) {
    const auto ip = std::span(socket.ip).last(ip_bytes(socket.is_ipv4()));
    if (rest.size() < kHeadBytes + ip.size()) return std::nullopt;
    rest[0] = (socket.is_ipv4() ? kIpv4 : kIpv6) | (fallback ? kFallback : 0);
    rest[1] = static_cast<std::uint8_t>(socket.port >> 8U);
    rest[2] = static_cast<std::uint8_t>(socket.port);
    std::ranges::copy(ip, &rest[kHeadBytes]);
    rest = rest.subspan(kHeadBytes + ip.size());
  }
  const std::uint32_t mark = spelling.by_hand ? kMarkOfText : spelling.mark;
  if (rest.size() > kMarkBytes) std::memcpy(rest.last(kMarkBytes).data(), &mark, kMarkBytes);
  return name;
}

std::optional<Spelling> from_name(const void* name) {
  Address address;
  std::span rest(static_cast<const std::uint8_t*>(name), sizeof(Name));
  while (!rest.empty() && rest[0] != 0) {
    const int family = rest[0] & ~kFallback;
    const std::size_t count = ip_bytes(family == kIpv4);
    if ((family != kIpv4 && family != kIpv6) || rest.size() < kHeadBytes + count) return {};
    SocketAddress socket{.port = static_cast<std::uint16_t>(rest[1] << 8U | rest[2])};
    socket.ip[10] = socket.ip[11] = 0xff;  // What maps IPv4; IPv6 overwrites it.
    std::ranges::copy(rest.subspan(kHeadBytes, count), socket.ip.end() - count);
    address.lanes.push_back({socket, (rest[0] & kFallback) != 0});
    rest = rest.subspan(kHeadBytes + count);
  }
  if (!address.validate()) return std::nullopt;
  std::uint32_t mark = 0;
  if (rest.size() > kMarkBytes) std::memcpy(&mark, rest.last(kMarkBytes).data(), kMarkBytes);
  return Spelling{std::move(address), mark == kMarkOfText, mark};
}

int copy_out(const void* bytes, std::size_t count, void* into, std::size_t* room) {
  const std::size_t copied = std::min(count, *room);
  if (copied > 0) std::memcpy(into, bytes, copied);
  *room = count;
  return copied == count ? FI_SUCCESS : -FI_ETOOSMALL;
}

}  // namespace stile::fabric
