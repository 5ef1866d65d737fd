// What etcd keeps about a name, and under which keys. No name has a space, so the registry's other
// keys each have one.
#pragma once

#include <chrono>
#include <optional>
#include <span>
#include <string>

#include "registry/etcd.hpp"
#include "stile/node.hpp"

namespace stile::registry {

/// Every node must use the same two, since a claimant judges a holder by them.
inline constexpr int kRenewalsPerLease = 10;
inline constexpr int kRenewalsToMiss = 2;

/// How long a claim's record outlasts its entry.
inline constexpr std::chrono::hours kRecordLife{24};
/// Etcd tells whole seconds. This leaves room for all the claims of one, below the next.
inline constexpr std::uint64_t kGenerationsPerSecond = 1'000'000;

[[nodiscard]] inline std::chrono::milliseconds renewal_interval(std::chrono::milliseconds lease) {
  return lease / kRenewalsPerLease;
}

/// The latest claim to a name. It is written with the name's entry, and outlasts that by a day
/// unless the name is released.
struct Claim {
  std::uint64_t generation = 0;
  std::uint64_t incarnation = 0;
  RegionKey standing{};  ///< Of the holder's Standing. It is random, so it also names the claim.
  LeaseId lease{};       ///< The entry's.
  std::chrono::seconds length{};               ///< Of that lease.
  std::chrono::milliseconds transfer_lease{};  ///< See LeasedNames. Zero for a plain claim.
  std::string address{};                       ///< The entry's value.

  [[nodiscard]] static std::optional<Claim> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;

  /// Generations can tie only if etcd has lost its data. One of the two must win even so.
  [[nodiscard]] bool is_later_than(const Claim& other) const {
    return std::pair(generation, standing) > std::pair(other.generation, other.standing);
  }
};

/// What is known of the claims to a name that were replaced, and whose nodes may yet wake.
struct Replaced {
  std::chrono::seconds length{};  ///< Of the shortest of their leases.
  std::uint64_t until_s = 0;      ///< They are allowed for until then, by etcd's clock.

  /// Text that makes no sense tells of none.
  [[nodiscard]] static Replaced parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;

  /// Allows for the others too, if their time is not up at `now_s`.
  void add(const Replaced& others, std::uint64_t now_s);
};

/// A name's keys, as they were at one moment.
struct Holding {
  Entry entry;   ///< At Revision::never if the name is vacant.
  Entry record;  ///< The key that has the claim, likewise.
  std::optional<Claim> claim;
  std::uint64_t term = 0;  ///< Of etcd's leader then, if this is from read().
  /// A release moves the record here for its day, where it ends earlier claims and bars no new one.
  Entry release{};
  std::optional<Claim> released{};
  Replaced replaced{};
  std::string predecessors{};  ///< The text of its Predecessors.

  [[nodiscard]] static KeyRange keys_of(const std::string& key);
  [[nodiscard]] static Holding among(std::span<const Entry> entries, const std::string& key);
  [[nodiscard]] static Result<Holding> read(Etcd& etcd, const std::string& key,
                                            const Deadline& deadline);
  /// The same, but a vacant name gives not_found().
  [[nodiscard]] static Result<Holding> find(Etcd& etcd, const std::string& key,
                                            const Deadline& deadline);

  [[nodiscard]] tl::unexpected<Error> not_found() const;
  [[nodiscard]] bool is_vacant() const { return entry.revision == Revision::never; }
  /// The entry is the one that the claim's node wrote, and not one written by hand.
  [[nodiscard]] bool is_claimed() const {
    return !is_vacant() && claim && claim->address == entry.value;
  }
  [[nodiscard]] bool is_claimed_by(const Claim& other) const {
    return is_claimed() && claim && claim->standing == other.standing;
  }
  /// The later of `claim` and `released`. Every earlier one has ended.
  [[nodiscard]] const std::optional<Claim>& latest() const {
    return released && (!claim || !claim->is_later_than(*released)) ? released : claim;
  }
  [[nodiscard]] bool has_ended(const Claim& other) const {
    const std::optional<Claim>& last = latest();
    return last && last->is_later_than(other);
  }
  /// As it was before its entry expired, if it is vacant and has a claim. Otherwise as it is.
  [[nodiscard]] Holding with_last_entry() const;
  [[nodiscard]] Result<Address> address() const;
  /// The endpoint wants the claim's process, and after a reset any that has claimed the name.
  [[nodiscard]] Result<Endpoint> connect(Node& node, const CompletionQueue& completions) const;
};

/// The highest generation under the prefix, in digits of a fixed width.
[[nodiscard]] inline std::string generation_key(const std::string& prefix) {
  return prefix + " generation";
}

/// Has a name's Replaced.
[[nodiscard]] inline std::string replaced_key(const std::string& key) {
  return key + " replaced";
}

/// Has a name's Predecessors.
[[nodiscard]] inline std::string predecessors_key(const std::string& key) {
  return key + " predecessors";
}

/// Gets a new, random value whenever a node writes an entry under the prefix.
[[nodiscard]] inline std::string edition_key(const std::string& prefix) {
  return prefix + " edition";
}

}  // namespace stile::registry
