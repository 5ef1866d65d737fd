// What a member holds and knows, which its serving and its following halves share.
#pragma once

#include <string>
#include <vector>

#include "weights/messages.hpp"
#include "weights/roster.hpp"

namespace stile::weights {

struct Stock {
  std::uint64_t self = 0;  ///< Its node's incarnation.
  std::vector<LaneAddress> lanes{};
  std::string name{};
  std::uint64_t version = 0;
  std::uint64_t total_bytes = 0;
  RegionKey catalogue{};
  OfferId offer{};
  std::uint64_t have_bytes = 0;

  Upstream upstream{};
  std::uint16_t depth = 0;
  std::uint64_t above_host = 0;
  Bottleneck bottleneck{};
  Roster roster{};
  std::vector<Letter> outbox{};

  [[nodiscard]] bool is_whole() const { return have_bytes == total_bytes; }

  /// The result is for the caller to add to, until the next is posted.
  Message& post(const Address& to, Kind kind, std::uint64_t serial) {
    const Header header{.kind = kind,
                        .serial = serial,
                        .version = version,
                        .offer = offer,
                        .have_bytes = have_bytes,
                        .catalogue = catalogue,
                        .upstream = upstream,
                        .above_host = above_host,
                        .bottleneck = bottleneck};
    outbox.push_back({to, {header, name, {}}});
    return outbox.back().message;
  }
};

}  // namespace stile::weights
