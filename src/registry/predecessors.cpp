#include "registry/predecessors.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "values/text.hpp"

namespace stile::registry {

Predecessors Predecessors::parse(std::string_view text, std::uint64_t now_s) {
  Predecessors known;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    const std::size_t space = line.find(' ');
    if (space == std::string_view::npos) continue;
    const auto until_s = values::parse_digits<std::uint64_t>(line.substr(0, space));
    auto claim = Claim::parse(line.substr(space + 1));
    if (until_s && claim && *until_s > now_s) known.keep({*until_s, std::move(*claim)});
  }
  return known;
}

std::string Predecessors::to_string() const {
  std::string text;
  for (const auto& [until_s, claim] : all_) {
    if (until_s != 0) text += fmt::format("{} {}\n", until_s, claim.to_string());
  }
  return text;
}

void Predecessors::add(const Claim& claim, std::uint64_t now_s, bool was_silent) {
  keep({was_silent ? now_s + kRecordLife / std::chrono::seconds(1) : 0, claim});
}

void Predecessors::keep(Predecessor predecessor) {
  std::erase_if(all_, [&](const Predecessor& each) {
    return each.claim.standing == predecessor.claim.standing;
  });
  if (all_.size() == kMost) all_.erase(all_.begin());
  all_.push_back(std::move(predecessor));
}

std::vector<Claim> Predecessors::claims() const {
  std::vector<Claim> claims;
  claims.reserve(all_.size());
  for (const Predecessor& each : all_) claims.push_back(each.claim);
  return claims;
}

}  // namespace stile::registry
