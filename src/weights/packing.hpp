// Fields in a row, in this machine's byte order, as the transport's own frames are.
#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>
#include <type_traits>
#include <vector>

#include "values/bytes.hpp"

namespace stile::weights {

template <typename T>
void pack(std::vector<std::byte>& out, const T& value) {
  static_assert(std::has_unique_object_representations_v<T>, "padding would leak");
  const std::size_t at = out.size();
  out.resize(at + sizeof value);
  std::memcpy(&out[at], &value, sizeof value);
}

inline void pack_text(std::vector<std::byte>& out, std::string_view text) {
  pack(out, static_cast<std::uint16_t>(text.size()));
  const Bytes bytes = std::as_bytes(std::span(text));
  out.insert(out.end(), bytes.begin(), bytes.end());
}

/// Each takes from the front of `in`, or gives false if that is too short.
template <typename T>
[[nodiscard]] bool unpack(Bytes& in, T& value) {
  if (in.size() < sizeof value) return false;
  std::memcpy(static_cast<void*>(&value), in.data(), sizeof value);
  in = in.subspan(sizeof value);
  return true;
}

[[nodiscard]] inline bool unpack_text(Bytes& in, std::string_view& text) {
  std::uint16_t size = 0;
  if (!unpack(in, size) || in.size() < size) return false;
  text = {reinterpret_cast<const char*>(in.data()), size};
  in = in.subspan(size);
  return true;
}

}  // namespace stile::weights
