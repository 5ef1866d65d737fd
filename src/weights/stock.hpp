// What a member holds and knows, which its serving and its following halves share.
#pragma once

#include <string>
#include <vector>

#include "weights/messages.hpp"
#include "weights/roster.hpp"

namespace stile::weights {

struct Stock {
  std::uint64_t self = 0;  ///< Its node's incarnation.
  std::string name;
  std::uint64_t version = 0;
  Digest layout{};
  std::uint64_t total_bytes = 0;
  Catalogue catalogue{};
  OfferId offer{};  ///< It is set once, before any byte lands.
  std::uint64_t have_bytes = 0;

  Upstream upstream{};
  Bottleneck bottleneck{};
  Roster roster{};
  std::vector<Letter> outbox{};

  [[nodiscard]] bool is_whole() const { return offer.number != 0 && have_bytes == total_bytes; }

  /// The result is for the caller to add to, until the next is posted.
  Message& post(const Address& to, Kind kind, std::uint64_t serial) {
    const Header header{.kind = kind,
                        .serial = serial,
                        .version = version,
                        .layout = layout,
                        .offer = offer,
                        .have_bytes = have_bytes,
                        .catalogue = catalogue,
                        .upstream = upstream,
                        .bottleneck = bottleneck};
    outbox.push_back({to, {header, name, {}}});
    return outbox.back().message;
  }
};

}  // namespace stile::weights
