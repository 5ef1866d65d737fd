#include <fmt/core.h>

#include <array>
#include <optional>
#include <utility>

#include "stile/region.hpp"
#include "values/incarnation_text.hpp"
#include "values/text.hpp"

namespace stile {
namespace {

constexpr std::size_t kKeyDigits = 16;
constexpr std::string_view kNoRights = "-";
constexpr std::array<std::pair<char, Rights>, 3> kLetters = {
    {{'r', Rights::read}, {'w', Rights::write}, {'a', Rights::atomic}}};

std::optional<Rights> parse_rights(std::string_view text) {
  if (text == kNoRights) return Rights::none;
  Rights rights = Rights::none;
  for (const auto& [letter, right] : kLetters) {
    if (!text.starts_with(letter)) continue;
    rights = rights | right;
    text.remove_prefix(1);
  }
  if (rights == Rights::none || !text.empty()) return std::nullopt;
  return rights;
}

}  // namespace

Result<RegionHandle> RegionHandle::parse(std::string_view text) {
  // The text is not quoted: errors are logged, and a damaged handle still has its secret key.
  const auto bad = [](std::string_view reason) {
    return fail(Errc::invalid_argument, fmt::format("bad region handle: {}", reason));
  };
  const auto owner = values::take_incarnation(text);
  if (!owner) return bad(values::kBadIncarnation);
  const std::size_t first = text.find(':');
  const std::size_t last = text.rfind(':');
  if (first == last) return bad("expected KEY:SIZE:RIGHTS, as in 9f3c2a7be01d4c55:2097152:rwa");

  const auto key = values::parse_digits<std::uint64_t>(text.substr(0, first), 16);
  if (!key || first != kKeyDigits) return bad("the key must be 16 hexadecimal digits");
  const auto size = values::parse_digits<std::uint64_t>(text.substr(first + 1, last - first - 1));
  if (!size) return bad("the size must be a number of bytes");
  const auto rights = parse_rights(text.substr(last + 1));
  if (!rights) return bad("the rights must be some of r, w and a, in that order, or -");
  return RegionHandle{RegionKey{*key}, *size, *rights, *owner};
}

std::string RegionHandle::to_string() const {
  std::string letters;
  for (const auto& [letter, right] : kLetters) {
    if (allows(rights, right)) letters += letter;
  }
  return fmt::format("{:016x}:{}:{}{}", static_cast<std::uint64_t>(key), size_bytes,
                     letters.empty() ? kNoRights : letters, values::incarnation_suffix(owner));
}

}  // namespace stile
