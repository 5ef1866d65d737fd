// Plain values in strings of bytes.
#pragma once

#include <bit>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

namespace stile::nixl {

static_assert(std::endian::native == std::endian::little);

template <typename T>
void pack(std::string& bytes, const T& value) {
  static_assert(std::has_unique_object_representations_v<T>, "padding would leak");
  bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
}

/// Takes them from the front of `bytes`, if there are so many.
inline std::optional<std::string_view> take(std::string_view& bytes, std::size_t count) {
  if (count > bytes.size()) return std::nullopt;
  const std::string_view taken = bytes.substr(0, count);
  bytes.remove_prefix(count);
  return taken;
}

template <typename T>
[[nodiscard]] bool unpack(std::string_view& bytes, T& value) {
  const auto taken = take(bytes, sizeof value);
  if (taken) std::memcpy(static_cast<void*>(&value), taken->data(), sizeof value);
  return taken.has_value();
}

}  // namespace stile::nixl
