#include <vector>

#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

struct stile_grant {
  Grant grant;
};

stile_status stile_region_grant(const stile_region* region, const stile_range* ranges, size_t count,
                                stile_rights rights, stile_grant** grant) {
  const stile_range none{};
  return guard({region, count == 0 ? &none : ranges, cleared(grant)}, [&] {
    std::vector<ByteRange> converted;
    converted.reserve(count);
    for (const auto [offset, size_bytes] : std::span(ranges, count)) {
      converted.push_back({offset, size_bytes});
    }
    return rights_from_c(rights).and_then(
        [&](Rights wanted) { return hand_out(region->region.grant(converted, wanted), grant); });
  });
}

stile_handle stile_grant_handle(const stile_grant* grant) {
  return grant != nullptr ? to_c(grant->grant.handle()) : stile_handle{};
}

stile_status stile_grant_revoke(stile_grant* grant) {
  return guard({grant}, [&] { return grant->grant.revoke(); });
}

void stile_grant_free(stile_grant* grant) {
  delete grant;
}
