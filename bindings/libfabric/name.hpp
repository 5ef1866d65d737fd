// A node's address in the 64 bytes that applications set aside for an endpoint's name.
#pragma once

#include <rdma/fabric.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "stile/address.hpp"

namespace stile::fabric {

/// For each lane a byte of flags, a port and an IP address; then zeros.
using Name = std::array<std::uint8_t, FI_NAME_MAX>;

/// There is room for nine IPv4 lanes, or for three IPv6 lanes and one IPv4.
[[nodiscard]] std::optional<Name> to_name(const Address& address);
/// Reads one Name. Gives only addresses that are valid.
[[nodiscard]] std::optional<Address> from_name(const void* name);

/// libfabric's way to return bytes: as many as fit, and in `*room` how many there are.
int copy_out(const void* bytes, std::size_t count, void* into, std::size_t* room);

}  // namespace stile::fabric
