// What a region needs in order to give grants.
#pragma once

#include <vector>

#include "owned.hpp"
#include "stile/grant.hpp"

namespace stile::python {

using OwnedGrant = Owned<Grant>;

/// Python fills it a part at a time, so that other threads can run in between.
struct GrantRanges {
  std::vector<ByteRange> all;
};

/// It empties `ranges`.
OwnedGrant make_grant(const Owned<Region>& owned, GrantRanges& ranges, std::uint8_t rights);

}  // namespace stile::python
