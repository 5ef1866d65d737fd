// The system's words for an error number.
#pragma once

#include <cstring>
#include <string>

namespace stile::values {

/// Untranslated, since strerror() holds the locale's lock. A child that was forked meanwhile would
/// wait for that for ever in exit(), where a library that libcurl loads frees a locale.
[[nodiscard]] inline std::string errno_text(int number) {
  const char* const text = ::strerrordesc_np(number);
  return text != nullptr ? text : "Unknown error " + std::to_string(number);
}

}  // namespace stile::values
