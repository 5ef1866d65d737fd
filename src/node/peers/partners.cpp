#include "node/peers/partners.hpp"

namespace stile::node {
namespace {

template <typename Total>
Total& grown_to(std::vector<Total>& totals, std::size_t lane) {
  if (lane >= totals.size()) totals.resize(lane + 1);
  return totals[lane];
}

}  // namespace

std::uint64_t Partners::uncounted_bytes(const protocol::Origin& origin, std::size_t lane) const {
  return origin.sent_bytes(protocol::LaneId{static_cast<std::uint8_t>(lane)}) -
         (counted_ ? counted_->at(lane).of_lane : 0);
}

void Partners::update(std::span<const ports::Partner> pairing, const protocol::Origin& origin) {
  if (lanes_.size() < pairing.size()) lanes_.resize(pairing.size());
  for (std::size_t at = 0; at < pairing.size(); ++at) {
    Lane& lane = lanes_[at];
    const std::uint64_t bytes =
        lane.partner && lane.partner != pairing[at] ? uncounted_bytes(origin, at) : 0;
    if (bytes > 0) {
      if (!counted_) counted_ = std::make_unique<decltype(counted_)::element_type>();
      counted_->at(*lane.partner).of_own_lane += bytes;
      counted_->at(at).of_lane += bytes;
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
  for (std::size_t own = 0; counted_ && own < counted_->size(); ++own) {
    if (const std::uint64_t bytes = counted_->at(own).of_own_lane)
      grown_to(totals, own).sent_bytes += bytes;
  }
  for (std::size_t at = 0; at < lanes_.size(); ++at) {
    const Lane& lane = lanes_[at];
    if (!lane.partner) continue;
    grown_to(totals, *lane.partner).sent_bytes += uncounted_bytes(origin, at);
  }
}

}  // namespace stile::node
