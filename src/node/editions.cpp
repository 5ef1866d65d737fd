#include "node/editions.hpp"

#include <algorithm>

namespace stile::node {

void Editions::issue(std::span<const std::optional<Lane>> lanes) {
  const auto is_there = [](const std::optional<Lane>& lane) { return lane.has_value(); };
  if (!first_lane_) first_lane_ = std::ranges::find_if(lanes, is_there) - lanes.begin();

  lanes::Credentials edition = common;
  lanes::Identity& identity = edition.identity;
  identity.places.resize(lanes.size());
  std::vector<LaneAddress>& listed = identity.address.lanes;
  const auto list = [&](std::size_t lane) {
    if (!lanes[lane]) return;
    identity.places[lane] = static_cast<std::uint8_t>(listed.size());
    listed.push_back(lanes[lane]->advertised);
    identity.listening.push_back(lanes[lane]->listening);
  };
  list(*first_lane_);
  for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
    if (lane != *first_lane_) list(lane);
  }
  identity.incomplete = !std::ranges::all_of(lanes, is_there);
  // An address must have a fabric lane. Until there is one, the first stands in for it.
  if (std::ranges::all_of(listed, &LaneAddress::fallback)) {
    list(*first_lane_);
    listed.front().fallback = false;
  }

  if (!all_.front().identity.address.lanes.empty()) edition.earlier = &all_.front();
  const auto known = std::ranges::find(all_, identity, &lanes::Credentials::identity);
  const auto* issued = known != all_.end() ? &*known : &all_.emplace_front(std::move(edition));
  current_.store(issued, std::memory_order_release);
}

}  // namespace stile::node
