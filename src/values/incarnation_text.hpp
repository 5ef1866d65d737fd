// The "@INCARNATION" that ends the text of an address or a handle which names one process.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace stile::values {

inline constexpr std::string_view kBadIncarnation =
    "the incarnation after @ must be 16 hexadecimal digits, not all zero";

/// Cuts the suffix off `text`. Gives zero if there is none, and nothing if it is malformed.
[[nodiscard]] std::optional<std::uint64_t> take_incarnation(std::string_view& text);

/// Empty for zero.
[[nodiscard]] std::string incarnation_suffix(std::uint64_t incarnation);

}  // namespace stile::values
