// Which of the node's own lanes dials each of an endpoint's lanes. An endpoint
// numbers its lanes as its peer does; faults, logs and totals go by our numbers.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "lanes/ports/pairing.hpp"
#include "protocol/origin.hpp"

namespace stile::node {

/// Under the endpoint's lock.
class Partners {
 public:
  /// `pairing` is by LaneId. A lane that it no longer has keeps its last partner.
  void update(std::span<const ports::Partner> pairing, const protocol::Origin& origin);

  /// Whether the lane was there at the last update.
  [[nodiscard]] bool knows(std::size_t lane) const { return lane < lanes_.size(); }
  [[nodiscard]] ports::Partner operator[](std::size_t lane) const {
    return knows(lane) ? lanes_[lane].partner : std::nullopt;
  }

  /// Each byte counts for the partner that its lane had then, so that no total ever falls.
  void add_sent_bytes(const protocol::Origin& origin, std::vector<LaneTotals>& totals) const;

 private:
  struct Lane {
    ports::Partner partner;
    std::uint64_t counted_bytes = 0;  // What it sent with earlier partners.
  };

  std::vector<Lane> lanes_;
  std::vector<std::uint64_t> counted_bytes_;  // The same bytes, by own lane. Usually empty.
};

}  // namespace stile::node
