#include "node/peers/partners.hpp"

namespace stile::node {
namespace {

template <typename Total>
Total& grown_to(std::vector<Total>& totals, std::size_t lane) {
  if (lane >= totals.size()) totals.resize(lane + 1);
  return totals[lane];
}

std::uint64_t sent_bytes(const protocol::Origin& origin, std::size_t lane) {
  return origin.sent_bytes(protocol::LaneId{static_cast<std::uint8_t>(lane)});
}

}  // namespace

void Partners::update(std::span<const ports::Partner> pairing, const protocol::Origin& origin) {
  if (lanes_.size() < pairing.size()) lanes_.resize(pairing.size());
  for (std::size_t at = 0; at < pairing.size(); ++at) {
    Lane& lane = lanes_[at];
    if (lane.partner && lane.partner != pairing[at]) {
      const std::uint64_t bytes = sent_bytes(origin, at) - lane.counted_bytes;
      if (bytes > 0) grown_to(counted_bytes_, *lane.partner) += bytes;
      lane.counted_bytes += bytes;
    }
    lane.partner = pairing[at];
  }
}

std::bitset<kMaxLanes + 1> Partners::in_use() const {
  std::bitset<kMaxLanes + 1> used;
  for (const Lane& lane : lanes_) {
    if (lane.partner) used.set(*lane.partner);
  }
  return used;
}

void Partners::add_sent_bytes(const protocol::Origin& origin,
                              std::vector<LaneTotals>& totals) const {
  for (std::size_t own = 0; own < counted_bytes_.size(); ++own) {
    grown_to(totals, own).sent_bytes += counted_bytes_[own];
  }
  for (std::size_t at = 0; at < lanes_.size(); ++at) {
    const Lane& lane = lanes_[at];
    if (!lane.partner) continue;
    grown_to(totals, *lane.partner).sent_bytes += sent_bytes(origin, at) - lane.counted_bytes;
  }
}

}  // namespace stile::node
