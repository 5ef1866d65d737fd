// Keys to some pages of a region.
#include "support.h"

static uint8_t block[BLOCK_BYTES];

static stile_status put_piece(pair* p, stile_handle handle, size_t piece) {
  OK(stile_endpoint_reset(p->endpoint, STILE_NO_TAG));
  OK(stile_put(p->endpoint, block, PIECE_BYTES, stile_handle_at(handle, piece * PIECE_BYTES), 1));
  return completion_of(p->origin, 1).status;
}

TEST(a_grant_opens_only_its_pages_and_only_until_it_is_revoked) {
  static uint8_t expected[BLOCK_BYTES];
  const stile_range ranges[] = {{3 * PIECE_BYTES, PIECE_BYTES}, {PIECE_BYTES, PIECE_BYTES}};
  stile_grant* grant;
  fill(block, 1);
  OK(stile_region_grant(p->region, ranges, 2, STILE_RIGHTS_WRITE, &grant));
  const stile_handle handle = stile_grant_handle(grant);
  assert_int_equal(handle.rights, STILE_RIGHTS_WRITE);
  OK(put_piece(p, handle, 3));
  assert_int_equal(put_piece(p, handle, 2), STILE_OUT_OF_BOUNDS);
  stile_grant_revoke(grant);
  assert_int_equal(put_piece(p, handle, 1), STILE_BAD_KEY);
  stile_grant_free(grant);
  memcpy(expected + 3 * PIECE_BYTES, block, PIECE_BYTES);
  assert_memory_equal(p->inbox->block, expected, BLOCK_BYTES);
}

TEST(a_grant_that_makes_no_sense_is_refused) {
  const stile_range beyond = {1, sizeof(inbox)};
  stile_grant* grant;
  OK(stile_region_grant(p->region, NULL, 0, STILE_RIGHTS_ALL, &grant));
  stile_grant_free(grant);
  FAILS(stile_region_grant(p->region, &beyond, 1, STILE_RIGHTS_ALL, &grant), STILE_OUT_OF_BOUNDS,
        "range 0 of the grant");
  assert_null(grant);
  REFUSED(stile_region_grant(p->region, NULL, 0, 8, &grant), "no such rights");
  NEEDS(stile_region_grant, p->region, NULL, 1, STILE_RIGHTS_ALL, &grant);
  NEEDS(stile_region_grant, NULL, &beyond, 1, STILE_RIGHTS_ALL, &grant);
  NEEDS(stile_region_grant, p->region, &beyond, 1, STILE_RIGHTS_ALL, NULL);
  assert_int_equal(stile_grant_handle(NULL).key, 0);
  NEEDS(stile_grant_revoke, NULL);
  stile_grant_free(NULL);
}
