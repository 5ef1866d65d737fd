// The latest claim to each name that one client of etcd has connected to, in case etcd forgets it.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "stile/error.hpp"

namespace stile::registry {

struct Claim;

/// Any thread may use it, and so may a forked child, which never finds it locked.
class ReachedClaims {
 public:
  /// Notes a claim whose node has answered for it. Gives `try_again` if a later one's has done so
  /// within the life of a record, which would have ended this one had etcd kept it. But a claim
  /// that has been made since is new, whatever its generation.
  [[nodiscard]] Status admit(const std::string& key, const Claim& claim,
                             std::chrono::nanoseconds now,
                             std::chrono::nanoseconds made_after = {});

 private:
  struct Reached {
    std::uint64_t generation = 0;
    std::chrono::nanoseconds at{};
  };

  std::mutex mutex_;
  std::map<std::string, Reached> by_key_;
  std::chrono::nanoseconds sweep_at_{};
};

}  // namespace stile::registry
