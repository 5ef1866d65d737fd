#include "registry/holding.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "values/text.hpp"

namespace stile::registry {

namespace {

constexpr std::uint64_t kDayInSeconds = 24UL * 3600;

}  // namespace

std::optional<Claim> Claim::parse(std::string_view text) {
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

Replaced Replaced::parse(std::string_view text) {
  const std::size_t space = text.find(' ');
  if (space == std::string_view::npos) return {};
  const auto length_s = values::parse_digits<std::uint64_t>(text.substr(0, space));
  const auto until_s = values::parse_digits<std::uint64_t>(text.substr(space + 1));
  if (!length_s || !until_s || *length_s > kDayInSeconds) return {};
  return {std::chrono::seconds(*length_s), *until_s};
}

std::string Replaced::to_string() const {
  return fmt::format("{} {}", length.count(), until_s);
}

// A longer lease does not put off the end of a shorter one's day, or no lease could be lengthened.
void Replaced::add(const Replaced& others, std::uint64_t now_s) {
  if (others.until_s <= now_s || others.length.count() == 0) return;
  if (until_s <= now_s || others.length < length) {
    *this = others;
  } else if (others.length == length) {
    until_s = std::max(until_s, others.until_s);
  }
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
  holding.release = at(key + " released");
  holding.released = Claim::parse(holding.release.value);
  holding.replaced = Replaced::parse(at(replaced_key(key)).value);
  holding.predecessors = at(predecessors_key(key)).value;
  return holding;
}

Result<Holding> Holding::read(Etcd& etcd, const std::string& key, const Deadline& deadline) {
  return etcd.get_range(keys_of(key), deadline).map([&](const Found& found) {
    Holding holding = among(found.entries, key);
    holding.term = found.term;
    return holding;
  });
}

Result<Holding> Holding::find(Etcd& etcd, const std::string& key, const Deadline& deadline) {
  auto holding = read(etcd, key, deadline);
  if (!holding || !holding->is_vacant()) return holding;
  return holding->not_found();
}

tl::unexpected<Error> Holding::not_found() const {
  return fail(Errc::not_found, fmt::format("no node is registered in etcd as {}", entry.key));
}

Holding Holding::with_last_entry() const {
  if (!is_vacant() || !claim) return *this;
  Holding last = *this;
  last.entry = {entry.key, claim->address, claim->lease, record.revision};
  return last;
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
