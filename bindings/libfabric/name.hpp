// A node's address in the 64 bytes that applications set aside for an endpoint's name.
#pragma once

#include <rdma/fabric.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "spellings.hpp"

namespace stile::fabric {

/// For each lane a byte of flags, a port and an IP address; then zeros. If five or more are left,
/// the last four tell whose name it is, or that it was text. Older providers do not read them.
using Name = std::array<std::uint8_t, FI_NAME_MAX>;

/// There is room for nine IPv4 lanes, or for three IPv6 lanes and one IPv4.
[[nodiscard]] std::optional<Name> to_name(const Spelling& spelling);
/// Reads one Name. Gives only addresses that are valid.
[[nodiscard]] std::optional<Spelling> from_name(const void* name);

/// libfabric's way to return bytes: as many as fit, and in `*room` how many there are.
int copy_out(const void* bytes, std::size_t count, void* into, std::size_t* room);

}  // namespace stile::fabric
