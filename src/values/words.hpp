// Cuts text into words and lines, without taking memory.
#pragma once

#include <algorithm>
#include <string_view>

namespace stile::values {

/// Takes all up to the next separator off the front of `text`, and the separator too.
inline std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view word = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(word.size() + 1, text.size()));
  return word;
}

}  // namespace stile::values
