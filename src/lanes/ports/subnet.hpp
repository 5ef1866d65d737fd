// A range of IP addresses that share a prefix.
#pragma once

#include <string>

#include "stile/address.hpp"

namespace stile::ports {

struct Subnet {
  SocketAddress member;  ///< Any one address in it. Its port means nothing.
  unsigned bits = 0;     ///< The prefix's length, counted as its own family counts.

  [[nodiscard]] bool holds(const SocketAddress& address) const;
  [[nodiscard]] bool overlaps(const Subnet& other) const {
    return holds(other.member) || other.holds(member);
  }

  friend bool operator==(const Subnet&, const Subnet&) = default;
};

/// The address without its port.
[[nodiscard]] std::string host_of(const SocketAddress& address);

}  // namespace stile::ports
