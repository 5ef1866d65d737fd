// The two things that every parser of untrusted text needs.
#pragma once

#include <charconv>
#include <concepts>
#include <optional>
#include <string>
#include <string_view>

namespace stile::values {

/// With stars for whatever could be a cluster key, or the key of a region's handle.
[[nodiscard]] std::string without_keys(std::string text);

/// `text` in quotes, cut short and escaped so that it is safe in a log or on a terminal.
/// It goes through without_keys().
[[nodiscard]] std::string quote(std::string_view text);

/// Digits and nothing else: no sign, space or prefix. Empty if they do not fit.
template <std::unsigned_integral Number>
[[nodiscard]] std::optional<Number> parse_digits(std::string_view text, int base = 10) {
  Number number = 0;
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, number, base);
  if (error != std::errc{} || stop != end) return std::nullopt;
  return number;
}

}  // namespace stile::values
