// The checksum of bytes that are in no cache, and whose memory may have gone.
#pragma once

#include <cstdint>
#include <optional>

#include "values/bytes.hpp"

namespace stile::lanes {

/// The same value as checksum(), or nothing if the bytes cannot be read. It fetches them pages
/// ahead, and so also the first of those that follow (journal/hashing-from-memory.md).
[[nodiscard]] std::optional<std::uint64_t> cold_checksum(Bytes bytes) noexcept;

}  // namespace stile::lanes
