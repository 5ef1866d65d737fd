// Offers and fetches.
#include "support.h"

static uint8_t block[BLOCK_BYTES];
static uint8_t back[BLOCK_BYTES];

TEST(weights_are_offered_and_fetched_by_name) {
  const char* const seed = stile_node_address(p->target);
  const stile_tensor offered[] = {{"a", block, 5}, {"b", block + 5, BLOCK_BYTES - 5}};
  const stile_tensor into[] = {{"b", back + 5, BLOCK_BYTES - 5}, {"a", back, 5}};
  const stile_tensor nameless = {NULL, back, 1};
  stile_weights* seeds;
  stile_weights* workers;
  stile_offer* offer;
  stile_fetch* fetch;
  fill(block, 1);
  OK(stile_weights_new(p->target, NULL, &seeds));
  REFUSED(stile_weights_new(p->target, NULL, &workers), "already");
  OK(stile_weights_new(p->origin, NULL, &workers));
  NEEDS(stile_weights_offer, seeds, NULL, offered, 2, 7, &offer);
  NEEDS(stile_weights_fetch, workers, "policy", NULL, 1, into, 2, 7, 0, &fetch);
  REFUSED(stile_weights_offer(seeds, "policy", NULL, 2, 7, &offer), "an array");
  REFUSED(stile_weights_fetch(workers, "policy", &seed, 1, &nameless, 1, 7, 0, &fetch), "NULL");
  REFUSED(stile_weights_fetch(workers, "policy", &seed, 1, into, 2, 7, -1, &fetch), "timeout");
  assert_null(fetch);

  OK(stile_weights_fetch(workers, "policy", &seed, 1, into, 2, 7, PATIENCE_NS, &fetch));
  FAILS(stile_fetch_wait(fetch, 0), STILE_TIMED_OUT, "");
  stile_fetch_cancel(fetch);
  FAILS(stile_fetch_wait(fetch, 0), STILE_CANCELLED, "cancelled");
  stile_fetch_free(fetch);

  OK(stile_weights_offer(seeds, "policy", offered, 2, 7, &offer));
  OK(stile_weights_fetch(workers, "policy", &seed, 1, into, 2, 7, PATIENCE_NS, &fetch));
  OK(stile_fetch_wait(fetch, PATIENCE_NS));
  assert_int_equal(stile_fetch_landed_bytes(fetch), BLOCK_BYTES);
  assert_int_equal(stile_fetch_total_bytes(fetch), BLOCK_BYTES);
  assert_memory_equal(back, block, BLOCK_BYTES);
  OK(stile_fetch_close(fetch));
  stile_weights_free(workers);
  stile_weights_free(seeds);
  OK(stile_offer_close(offer));
  stile_offer_free(offer);
  stile_fetch_free(fetch);
}

TEST(weights_of_another_type_are_refused) {
  const char* const seed = stile_node_address(p->target);
  const uint64_t shape[] = {2, 3};
  const stile_tensor offered = {"w", block, 12};
  const stile_tensor into = {"w", back, 12};
  const stile_tensor_type half = {"float16", shape, 2};
  const stile_tensor_type others[] = {{"bfloat16", shape, 2}, {NULL, NULL, 0}, {"int8", NULL, 1}};
  stile_weights* seeds;
  stile_weights* workers;
  stile_offer* offer;
  stile_fetch* fetch;
  OK(stile_weights_new(p->target, NULL, &seeds));
  OK(stile_weights_new(p->origin, NULL, &workers));
  REFUSED(stile_weights_offer_typed(seeds, "policy", &offered, &others[2], 1, 7, &offer), "shape");
  OK(stile_weights_offer_typed(seeds, "policy", &offered, &half, 1, 7, &offer));
  OK(stile_weights_fetch_typed(workers, "policy", &seed, 1, &into, &others[0], 1, 7, 0, &fetch));
  FAILS(stile_fetch_wait(fetch, PATIENCE_NS), STILE_INVALID_ARGUMENT, "not bfloat16[2, 3]");
  stile_fetch_free(fetch);
  OK(stile_weights_fetch_typed(workers, "policy", &seed, 1, &into, &others[1], 1, 7, 0, &fetch));
  OK(stile_fetch_wait(fetch, PATIENCE_NS));
  stile_weights_free(workers);
  stile_weights_free(seeds);
  stile_offer_free(offer);
  stile_fetch_free(fetch);
}
