// How hosts learn each other's handles and agree on the start. Each has a node for that alone, so
// that its ranks begin without ever having made or accepted a connection.
#pragma once

#include <vector>

#include "bench/fleet/ledger.hpp"
#include "stile/node.hpp"

namespace stile::bench::fleet {

class Directory {
 public:
  /// Offers this host's part of `ledger.directory`, for as long as this lasts.
  Directory(const Job& job, const Ledger& ledger, WallTime proposed_start);

  /// Fills in the other parts, and gives the latest start that any host proposed. Throws if one
  /// does not answer within a minute, or has another job.
  [[nodiscard]] WallTime gather();

 private:
  [[nodiscard]] WallTime await(HostId host, std::chrono::steady_clock::time_point give_up);
  [[nodiscard]] Result<WallTime> read(HostId host);
  [[nodiscard]] std::span<std::byte> part_of(HostId host) const;

  const Job& job_;
  const Ledger& ledger_;
  WallTime start_;
  Node node_;
  Region region_;
};

}  // namespace stile::bench::fleet
