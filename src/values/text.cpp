#include "values/text.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace stile::values {
std::string without_keys(std::string text) {
  constexpr std::size_t kKeyDigits = 16;
  constexpr std::string_view kHex = "0123456789abcdefABCDEF";
  // Most of a cluster key's 64 is as good as all.
  constexpr std::size_t kSecretDigits = 48;
  for (std::size_t start = text.find_first_of(kHex); start != std::string::npos;) {
    const std::size_t end = std::min(text.find_first_not_of(kHex, start), text.size());
    if (end - start >= kSecretDigits) text.replace(start, end - start, end - start, '*');
    start = text.find_first_of(kHex, end);
  }
  // As in KEY:SIZE:RIGHTS. No address has so many digits before a colon.
  for (std::size_t colon = text.find(':', kKeyDigits); colon != std::string::npos;
       colon = text.find(':', colon + 1)) {
    const std::size_t end = text.find_first_not_of("0123456789", colon + 1);
    if (end == std::string::npos || end == colon + 1 || text[end] != ':') continue;
    const std::size_t start = colon - kKeyDigits;
    if (text.find_first_not_of(kHex, start) == colon)
      text.replace(start, kKeyDigits, kKeyDigits, '*');
  }
  return text;
}

std::string quote(std::string_view text) {
  constexpr std::size_t kMaxShownBytes = 80;
  // With enough beyond the cut to tell a handle that runs across it.
  const std::string start = without_keys(std::string(text.substr(0, 2 * kMaxShownBytes)));
  std::string quoted = "\"";
  for (const char c : std::string_view(start).substr(0, kMaxShownBytes)) {
    const bool plain = c >= ' ' && c <= '~' && c != '"' && c != '\\';
    quoted += plain ? std::string(1, c) : fmt::format("\\x{:02x}", static_cast<unsigned char>(c));
  }
  return quoted + (text.size() > kMaxShownBytes ? "\"..." : "\"");
}

}  // namespace stile::values
