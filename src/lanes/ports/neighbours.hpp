// The kernel's tables of link addresses, one for IPv4 and one for IPv6. All the containers of a
// machine share them. Once one is full, packets to a new neighbour are dropped, and it seems dead.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace stile::ports {

struct NeighbourTable {
  bool ipv4 = true;
  std::uint64_t entries = 0;
  std::uint64_t limit = 0;      ///< gc_thresh3.
  std::uint64_t overflows = 0;  ///< Neighbours refused since the machine started.

  /// By netlink, since a container is not shown the sysctls.
  [[nodiscard]] static std::optional<NeighbourTable> read(bool ipv4);
};

/// The command that makes room for so many.
[[nodiscard]] std::string neighbour_remedy(bool ipv4, std::uint64_t entries);

/// What an operator should hear, having heard of the table as it `was`. Empty if nothing.
[[nodiscard]] std::string neighbour_warning(const std::optional<NeighbourTable>& was,
                                            const NeighbourTable& is);

}  // namespace stile::ports
