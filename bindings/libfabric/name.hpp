// A node's address in the 64 bytes that applications set aside for an endpoint's name.
#pragma once

#include <rdma/fabric.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "stile/address.hpp"

namespace stile::fabric {

/// What was inserted in an address vector.
struct Spelling {
  Address address;          ///< With no incarnation it is text, and may lead to any process.
  bool is_partial = false;  ///< It had more lanes than a name has room for.
  bool is_printed = false;  ///< It was inserted as characters.
};

/// For each lane a byte of flags, a port and an IP address; then zeros. The first lane's flags also
/// say whether lanes were left out, and whether the last eight bytes are an incarnation.
using Name = std::array<std::uint8_t, FI_NAME_MAX>;

/// Beside an incarnation there is room for eight IPv4 lanes, or for two IPv6 lanes and two IPv4.
[[nodiscard]] Name to_name(Spelling spelling);
/// Whether it may be a printed name that had no room for some lane. Text has no mark for that.
[[nodiscard]] bool fills_a_name(const Address& address);
/// Reads one Name. Gives only addresses that are valid.
[[nodiscard]] std::optional<Spelling> from_name(const void* name);

/// libfabric's way to return bytes: as many as fit, and in `*room` how many there are.
int copy_out(const void* bytes, std::size_t count, void* into, std::size_t* room);

}  // namespace stile::fabric
