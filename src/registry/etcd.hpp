// The few calls of etcd's v3 API that a registry needs. Any thread may make them.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "registry/gateway.hpp"
#include "registry/last_holders.hpp"
#include "registry/reached_claims.hpp"

namespace stile::registry {

enum class LeaseId : std::int64_t { none = 0 };
/// When a key was last written.
enum class Revision : std::int64_t { never = 0 };

struct Entry {
  std::string key;
  std::string value;
  LeaseId lease{};
  Revision revision{};
};

struct KeyRange {
  std::string start;
  std::string end;  ///< The first key beyond it.

  /// The prefix must end in a byte below 0xff.
  [[nodiscard]] static KeyRange under(std::string_view prefix);
};

/// Writes that are made together, or not at all.
struct Change {
  std::vector<Entry> unchanged;  ///< Each must still be at its revision.
  std::vector<Entry> puts;
  std::vector<Entry> raises{};  ///< Each is put unless its key has a value that sorts higher.
  std::vector<std::string> deletes{};
};

struct Dated {
  std::string value;         ///< Empty if there is no such key.
  std::uint64_t date_s = 0;  ///< Since 1970, by the clock of the member that answered.
};

struct Found {
  std::vector<Entry> entries;
  std::uint64_t term = 0;  ///< The leader's, as a quorum confirmed it.
};

struct LeaseAge {
  std::chrono::seconds granted{};
  std::chrono::seconds left{};  ///< Rounded down. Negative if there is no such lease.
  std::uint64_t term = 0;  ///< Changes with etcd's leader, who gives every lease its time afresh.
};

class Etcd {
 public:
  /// Its age tells how long etcd has had its leader. Nobody renews it, and it has no key.
  static constexpr LeaseId kUptimeLease{0x5374696c65};
  /// That by which time_in_reach() tells. It is as long, and is renewed once under each leader.
  static constexpr LeaseId kReachLease{0x5374696c66};
  static constexpr std::chrono::seconds kUptimeLength = std::chrono::years(100);

  explicit Etcd(const RegistryConfig& config) : gateway_(config) {}

  [[nodiscard]] Result<std::optional<Entry>> get(std::string_view key,
                                                 const Deadline& deadline = {});
  [[nodiscard]] Result<Dated> get_dated(std::string_view key, const Deadline& deadline = {});
  /// As they were at one moment. The prefix must end in a byte below 0xff.
  [[nodiscard]] Result<std::vector<Entry>> get_all(std::string_view prefix,
                                                   const Deadline& deadline = {});
  [[nodiscard]] Result<Found> get_range(const KeyRange& range, const Deadline& deadline = {});
  /// The entries of each, in one request for every 4,096.
  [[nodiscard]] Result<std::vector<std::vector<Entry>>> get_ranges(std::span<const KeyRange> ranges,
                                                                   const Deadline& deadline = {});
  /// False if it wrote nothing.
  [[nodiscard]] Result<bool> apply(const Change& change, const Deadline& deadline = {});
  /// False, with nothing written, unless the key is still at `entry.revision`.
  [[nodiscard]] Result<bool> put_if_unchanged(const Entry& entry, const Deadline& deadline = {}) {
    return apply({{entry}, {entry}}, deadline);
  }

  /// Etcd chooses the id, unless one is given.
  [[nodiscard]] Result<LeaseId> grant(std::chrono::seconds length, const Deadline& deadline = {},
                                      LeaseId id = LeaseId::none);
  /// False if the lease is no more.
  [[nodiscard]] Result<bool> renew(LeaseId lease, const Deadline& deadline = {});
  [[nodiscard]] Result<LeaseAge> age(LeaseId lease, const Deadline& deadline = {});
  /// At least so long ago was mark_reached() last called. Nothing, if not under this leader, or so
  /// soon after its election that the two cannot be told apart.
  [[nodiscard]] Result<std::optional<std::chrono::seconds>> time_in_reach(
      const Deadline& deadline = {});
  [[nodiscard]] Status mark_reached(const Deadline& deadline = {});
  /// The present leader's, as a quorum confirms it. It reads the key to find out.
  [[nodiscard]] Result<std::uint64_t> term(std::string_view key, const Deadline& deadline = {});
  /// Deletes its keys too. If this fails, the lease expires.
  void revoke(LeaseId lease, const Deadline& deadline = {});
  /// The request was refused under etcd's NOSPACE alarm.
  [[nodiscard]] static bool is_full(const Error& error);

  /// For one request to one member.
  [[nodiscard]] std::chrono::milliseconds timeout() const { return gateway_.timeout(); }
  /// For a request in which all members, if they hang, share that time.
  [[nodiscard]] Deadline within_timeout(const std::stop_token& stop) const {
    return {stop, Deadline::Clock::now() + timeout(), timeout() / 2};
  }
  [[nodiscard]] Deadline::Clock::duration last_latency() const { return gateway_.last_latency(); }
  [[nodiscard]] LastHolders& last_holders() { return last_holders_; }
  [[nodiscard]] ReachedClaims& reached_claims() { return reached_claims_; }

 private:
  Gateway gateway_;
  LastHolders last_holders_;
  ReachedClaims reached_claims_;
};

}  // namespace stile::registry
