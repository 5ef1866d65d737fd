#include "node/editions.hpp"

#include <algorithm>

namespace stile::node {

void Editions::issue(std::span<const std::optional<Lane>> lanes,
                     std::vector<std::uint16_t> awaited_ports) {
  const auto is_there = [](const std::optional<Lane>& lane) { return lane.has_value(); };
  if (!first_lane_ || !lanes[*first_lane_]) {
    auto first = std::ranges::find_if(lanes, [&](const std::optional<Lane>& lane) {
      return lane && lane->advertised.socket == current().identity.name();
    });
    if (first == lanes.end()) first = std::ranges::find_if(lanes, is_there);
    first_lane_ = first - lanes.begin();
  }

  lanes::Credentials edition = common;
  lanes::Identity& identity = edition.identity;
  identity.places.resize(lanes.size());
  std::vector<LaneAddress>& listed = identity.address.lanes;
  const auto list = [&](std::size_t lane) {
    if (!lanes[lane]) return;
    identity.places[lane] = static_cast<std::uint8_t>(listed.size());
    listed.push_back(lanes[lane]->advertised);
    identity.listening.push_back(lanes[lane]->listening);
    if (lanes[lane]->is_port_chosen) identity.chosen_ports |= 1U << lane;
  };
  list(*first_lane_);
  for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
    if (lane != *first_lane_) list(lane);
  }
  identity.awaited_ports = std::move(awaited_ports);
  // An address must have a fabric lane. Until there is one, the first stands in for it.
  if (std::ranges::all_of(listed, &LaneAddress::fallback)) {
    list(*first_lane_);
    listed.front().fallback = false;
  }

  if (!all_.front().identity.address.lanes.empty()) edition.earlier = &all_.front();
  const auto first_with_it = [&](auto end) {
    return std::ranges::find(all_.cbegin(), end, identity, &lanes::Credentials::identity);
  };
  // Peers may still go by any address that the node has had, so an edition that does not know of
  // them all is not used again.
  const auto outdated = std::next(last_novel_);
  auto issued = first_with_it(outdated);
  if (issued == outdated) {
    const bool novel = first_with_it(all_.cend()) == all_.cend();
    all_.push_front(std::move(edition));
    issued = all_.cbegin();
    if (novel) last_novel_ = issued;
  }
  current_.store(&*issued, std::memory_order_release);
}

}  // namespace stile::node
