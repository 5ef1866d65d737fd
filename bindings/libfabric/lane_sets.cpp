#include "lane_sets.hpp"

#include <algorithm>
#include <string_view>

#include "name.hpp"

namespace stile::fabric {
namespace {

auto is_lane_of(const Address& address) {
  return [&address](const LaneAddress& lane) {
    return std::ranges::find(address.lanes, lane.socket, &LaneAddress::socket) !=
           address.lanes.end();
  };
}

Result<Address> parse(const AddressText& listing) {
  return Address::parse(std::string_view(listing.begin(), std::ranges::find(listing, '\0')));
}

}  // namespace

bool overlap(const Address& one, const Address& other) {
  return std::ranges::any_of(one.lanes, is_lane_of(other));
}

Address widen(const Address& present, const Address& next) {
  if (std::ranges::all_of(next.lanes, is_lane_of(present))) return present;
  if (std::ranges::all_of(present.lanes, is_lane_of(next))) return next;
  Address both = present;
  std::ranges::remove_copy_if(next.lanes, std::back_inserter(both.lanes), is_lane_of(present));
  return both.validate() ? both : next;
}

bool lists(const AddressText& listing, const Address& dialled) {
  const Result<Address> listed = parse(listing);
  return listed && std::ranges::all_of(dialled.lanes, is_lane_of(*listed));
}

bool is_name_of(const Address& dialled, const AddressText& listing) {
  Result<Address> listed = parse(listing);
  if (!listed) return false;
  listed->incarnation = dialled.incarnation;
  const std::optional<Spelling> named = from_name(to_name({std::move(*listed)}).data());
  return named && named->address == dialled;
}

Address with_listed_lanes(const Address& dialled, const AddressText& listing) {
  Result<Address> listed = parse(listing);
  if (!listed || std::ranges::none_of(dialled.lanes, is_lane_of(*listed))) return dialled;
  const auto is_loopback = [](const LaneAddress& lane) { return lane.socket.is_loopback(); };
  if (std::ranges::none_of(dialled.lanes, is_loopback)) std::erase_if(listed->lanes, is_loopback);
  return widen(dialled, *listed);
}

}  // namespace stile::fabric
