#include "values/incarnation_text.hpp"

#include <fmt/core.h>

#include "values/text.hpp"

namespace stile::values {

std::optional<std::uint64_t> take_incarnation(std::string_view& text) {
  constexpr std::size_t kDigits = 16;
  const std::size_t sign = text.find('@');
  if (sign == std::string_view::npos) return 0;
  // Text that was cut short must not pass for the name of another process, or of none.
  const std::string_view digits = text.substr(sign + 1);
  const auto incarnation = parse_digits<std::uint64_t>(digits, 16);
  if (digits.size() != kDigits || incarnation.value_or(0) == 0) return std::nullopt;
  text = text.substr(0, sign);
  return incarnation;
}

std::string incarnation_suffix(std::uint64_t incarnation) {
  return incarnation == 0 ? std::string() : fmt::format("@{:016x}", incarnation);
}

}  // namespace stile::values
