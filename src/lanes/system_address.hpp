// What TCP's sockets and UDP's both need: addresses as the system has them, and options.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>

#include "stile/address.hpp"

namespace stile::lanes {

inline constexpr std::size_t kMappedPrefixBytes = 12;  // Of an IPv4 address inside an IPv6 one.

struct SystemAddress {
  union {
    sockaddr any;
    sockaddr_in v4;
    sockaddr_in6 v6{};
  };
  socklen_t size = sizeof v6;
};

inline SystemAddress to_system(const SocketAddress& address) {
  SystemAddress out;
  if (address.is_ipv4()) {
    out.v4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&out.v4.sin_addr, &address.ip[kMappedPrefixBytes], sizeof out.v4.sin_addr);
    out.size = sizeof out.v4;
  } else {
    out.v6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&out.v6.sin6_addr, address.ip.data(), address.ip.size());
  }
  return out;
}

inline SocketAddress from_system(const SystemAddress& at) {
  SocketAddress out;
  if (at.any.sa_family == AF_INET) {
    out.ip[kMappedPrefixBytes - 2] = out.ip[kMappedPrefixBytes - 1] = 0xff;
    std::memcpy(&out.ip[kMappedPrefixBytes], &at.v4.sin_addr, sizeof at.v4.sin_addr);
    out.port = ntohs(at.v4.sin_port);
  } else {
    std::memcpy(out.ip.data(), &at.v6.sin6_addr, out.ip.size());
    out.port = ntohs(at.v6.sin6_port);
  }
  return out;
}

// Options are for speed or housekeeping. A system that refuses one still works.
inline void set_option(int fd, int level, int option, int value) {
  ::setsockopt(fd, level, option, &value, sizeof value);
}

}  // namespace stile::lanes
