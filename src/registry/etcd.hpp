// The few calls of etcd's v3 API that a registry needs. Any thread may make them.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "registry/gateway.hpp"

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

struct LeaseAge {
  std::chrono::seconds granted{};
  std::chrono::seconds left{};  ///< Rounded down. Negative if there is no such lease.
  std::uint64_t term = 0;  ///< Changes with etcd's leader, who gives every lease its time afresh.
};

class Etcd {
 public:
  explicit Etcd(const RegistryConfig& config) : gateway_(config) {}

  [[nodiscard]] Result<std::optional<Entry>> get(std::string_view key,
                                                 const Patience& patience = {});
  /// An error if etcd has yet to come to that revision, or has compacted it.
  [[nodiscard]] Result<std::optional<Entry>> get_as_of(std::string_view key, Revision revision,
                                                       const Patience& patience = {});
  /// As they were at one moment. The prefix must end in a byte below 0xff.
  [[nodiscard]] Result<std::vector<Entry>> get_all(std::string_view prefix,
                                                   const Patience& patience = {});
  /// The key, and those that go on from it with a space.
  [[nodiscard]] Result<std::vector<Entry>> get_with_notes(std::string_view key,
                                                          const Patience& patience = {});
  [[nodiscard]] Status put(const Entry& entry, const Patience& patience = {});
  /// False, with nothing written, unless the key is still at `entry.revision`. A `note` is written
  /// in the same step.
  [[nodiscard]] Result<bool> put_if_unchanged(const Entry& entry, const Patience& patience = {},
                                              const Entry* note = nullptr);

  /// Etcd chooses the id, unless one is given. It is an error if that lease exists.
  [[nodiscard]] Result<LeaseId> grant(std::chrono::seconds length, const Patience& patience = {},
                                      LeaseId id = LeaseId::none);
  /// False if the lease is no more.
  [[nodiscard]] Result<bool> renew(LeaseId lease, const Patience& patience = {});
  [[nodiscard]] Result<LeaseAge> age(LeaseId lease, const Patience& patience = {});
  /// The present leader's, as a quorum confirms it. It reads the key to find out.
  [[nodiscard]] Result<std::uint64_t> term(std::string_view key, const Patience& patience = {});
  /// Deletes its keys too. If this fails, the lease expires.
  void revoke(LeaseId lease, const Patience& patience = {});

  /// For one request to one member.
  [[nodiscard]] std::chrono::milliseconds timeout() const { return gateway_.timeout(); }

 private:
  Gateway gateway_;
};

}  // namespace stile::registry
