// A key to some pages of a region, for as long as one request lasts.
#pragma once

#include "stile/c/region.h"

STILE_BEGIN_C

/// Some bytes of a region, by the offsets that peers use.
typedef struct stile_range {
  uint64_t offset;
  uint64_t size_bytes;
} stile_range;

/// Revoking its region revokes it too. It may be freed after its region and its node.
typedef struct stile_grant stile_grant;

/// A new key to just these ranges, with the region's rights or fewer. They may come in any order,
/// touch or overlap. Gives STILE_OUT_OF_BOUNDS if one is not inside the region. `ranges` may be
/// NULL if `count` is 0.
stile_status stile_region_grant(const stile_region* region, const stile_range* ranges, size_t count,
                                stile_rights rights, stile_grant** grant);

/// Its offsets and its size are the region's. An operation with a byte outside the grant gets
/// STILE_OUT_OF_BOUNDS, and any after a revocation STILE_BAD_KEY.
stile_handle stile_grant_handle(const stile_grant* grant);

/// Once this returns, no byte is written or read under this key. It waits for this grant's own
/// copies that are under way, never for the network. It fails only as stile_region_revoke() does.
stile_status stile_grant_revoke(stile_grant* grant);

/// Revokes it first.
void stile_grant_free(stile_grant* grant);

STILE_END_C
