// HMAC-SHA-256, which signs the handshake and derives every key.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <span>

#include "values/bytes.hpp"

namespace stile::lanes {

using Mac = std::array<std::uint8_t, 32>;

/// Of the parts, one after the other.
[[nodiscard]] Mac hmac(std::span<const std::uint8_t> key, std::initializer_list<Bytes> parts);

template <typename Value>
[[nodiscard]] Bytes bytes_of(const Value& value) {
  return std::as_bytes(std::span(&value, 1));
}

}  // namespace stile::lanes
