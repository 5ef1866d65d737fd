// Which of the node's own lanes dials each of an endpoint's lanes. An endpoint
// numbers its lanes as its peer does; faults, logs and totals go by our numbers.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "lanes/ports/pairing.hpp"
#include "protocol/origin.hpp"
#include "values/compact_vector.hpp"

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

  /// A bit for each of our lanes that is a partner.
  [[nodiscard]] std::bitset<kMaxLanes + 1> in_use() const;

  /// Whether a dial that ports::depart() puts on trial may be bound to its card. It may not
  /// straight after one that was, and that has heard nothing.
  [[nodiscard]] bool begin_trial(std::size_t lane) {
    return !std::exchange(lanes_[lane].unheard, !lanes_[lane].unheard);
  }
  void note_heard(std::size_t lane) { lanes_[lane].unheard = false; }

  /// Each byte counts for the partner that its lane had then, so that no total ever falls.
  void add_sent_bytes(const protocol::Origin& origin, std::vector<LaneTotals>& totals) const;

 private:
  struct Lane {
    ports::Partner partner;
    bool unheard = false;  // Its last dial was on trial, and has had no answer.
  };
  /// What lanes sent with earlier partners.
  struct Counted {
    std::uint64_t of_lane = 0;
    std::uint64_t of_own_lane = 0;
  };

  [[nodiscard]] std::uint64_t uncounted_bytes(const protocol::Origin& origin,
                                              std::size_t lane) const;

  CompactVector<Lane> lanes_;
  std::unique_ptr<std::array<Counted, kMaxLanes + 1>> counted_;  // By either number. Usually null.
};

}  // namespace stile::node
