#include "values/text.hpp"

#include <fmt/core.h>

namespace stile::values {

std::string quote(std::string_view text) {
  constexpr std::size_t kMaxShownBytes = 80;
  std::string quoted = "\"";
  for (const char c : text.substr(0, kMaxShownBytes)) {
    const bool plain = c >= ' ' && c <= '~' && c != '"' && c != '\\';
    quoted += plain ? std::string(1, c) : fmt::format("\\x{:02x}", static_cast<unsigned char>(c));
  }
  return quoted + (text.size() > kMaxShownBytes ? "\"..." : "\"");
}

}  // namespace stile::values
