// The latest claim to each name that one client of etcd has connected to, in case etcd forgets it.
#pragma once

#include <chrono>
#include <string>

#include "stile/error.hpp"
#include "stile/process_local.hpp"

namespace stile::registry {

struct Claim;

/// Any thread may use it. In a forked child it keeps nothing.
class ReachedClaims {
 public:
  ReachedClaims();

  /// Notes a claim whose node has answered for it. Gives `try_again` if a later one's has done so
  /// within the life of a record, which would have ended this one had etcd kept it.
  [[nodiscard]] Status admit(const std::string& key, const Claim& claim,
                             std::chrono::nanoseconds now);

 private:
  struct Kept;

  const detail::ProcessLocal<Kept> kept_;
};

}  // namespace stile::registry
