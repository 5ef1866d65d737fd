#include "lanes/ports/subnet.hpp"

#include <algorithm>

namespace stile::ports {

bool Subnet::holds(const SocketAddress& address) const {
  constexpr unsigned kMappedPrefixBits = 96;  // Of an IPv4 address inside an IPv6 one.
  if (address.is_ipv4() != member.is_ipv4()) return false;
  const unsigned prefix = bits + (member.is_ipv4() ? kMappedPrefixBits : 0);
  const unsigned whole = prefix / 8;
  if (!std::equal(member.ip.begin(), member.ip.begin() + whole, address.ip.begin())) return false;
  return prefix % 8 == 0 || (member.ip[whole] ^ address.ip[whole]) >> (8 - prefix % 8) == 0;
}

std::string host_of(const SocketAddress& address) {
  const std::string text = address.to_string();
  return text.substr(0, text.rfind(':'));
}

}  // namespace stile::ports
