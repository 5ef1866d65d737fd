#include "registry/holding.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "values/text.hpp"

namespace stile::registry {

std::optional<Claim> Claim::parse(std::string_view text) {
  constexpr std::uint64_t kDayInSeconds = 24UL * 3600;
  std::array<std::uint64_t, 6> numbers{};
  for (std::uint64_t& number : numbers) {
    const std::size_t space = text.find(' ');
    const auto parsed = values::parse_digits<std::uint64_t>(text.substr(0, space));
    if (!parsed || space == std::string_view::npos) return std::nullopt;
    number = *parsed;
    text.remove_prefix(space + 1);
  }
  const auto [generation, incarnation, standing, lease, length_s, transfer_lease_ms] = numbers;
  if (length_s > kDayInSeconds || transfer_lease_ms > 1000 * kDayInSeconds) return std::nullopt;
  return Claim{generation,
               incarnation,
               RegionKey{standing},
               static_cast<LeaseId>(lease),
               std::chrono::seconds(length_s),
               std::chrono::milliseconds(transfer_lease_ms),
               std::string(text)};
}

std::string Claim::to_string() const {
  return fmt::format("{} {} {} {} {} {} {}", generation, incarnation,
                     static_cast<std::uint64_t>(standing), static_cast<std::uint64_t>(lease),
                     length.count(), transfer_lease.count(), address);
}

KeyRange Holding::keys_of(const std::string& key) {
  return {key, key + static_cast<char>(' ' + 1)};
}

Holding Holding::among(std::span<const Entry> entries, const std::string& key) {
  const auto at = [&](const std::string& sought) {
    const auto found = std::ranges::find(entries, sought, &Entry::key);
    return found != entries.end() ? *found : Entry{sought, ""};
  };
  Holding holding{at(key), at(key + " claim"), std::nullopt};
  holding.claim = Claim::parse(holding.record.value);
  holding.replaced_below =
      values::parse_digits<std::uint64_t>(at(replaced_key(key)).value).value_or(0);
  return holding;
}

Result<Holding> Holding::read(Etcd& etcd, const std::string& key, const Patience& patience) {
  return etcd.get_range(keys_of(key), patience).map([&](const Found& found) {
    Holding holding = among(found.entries, key);
    holding.term = found.term;
    return holding;
  });
}

Result<Holding> Holding::find(Etcd& etcd, const std::string& key, const Patience& patience) {
  auto holding = read(etcd, key, patience);
  if (!holding || !holding->is_vacant()) return holding;
  return holding->not_found();
}

tl::unexpected<Error> Holding::not_found() const {
  return fail(Errc::not_found, fmt::format("no node is registered in etcd as {}", entry.key));
}

Holding Holding::with_last_entry() const {
  if (!is_vacant() || !claim) return *this;
  return {{entry.key, claim->address, claim->lease, record.revision}, record, claim};
}

Result<Address> Holding::address() const {
  return Address::parse(entry.value).map_error([&](const Error& error) {
    return Error(error.code(), fmt::format("{} in etcd: {}", entry.key, error.message()));
  });
}

Result<Endpoint> Holding::connect(Node& node, const CompletionQueue& completions) const {
  return address().map([&](const Address& peer) {
    if (!is_claimed() || !claim) return node.connect(peer, completions);
    return node.connect_to_claimant(peer, completions, entry.key, claim->incarnation);
  });
}

}  // namespace stile::registry
