// Puts, gets, atomics and their completions.
#include <poll.h>

#include "support.h"

static uint8_t block[BLOCK_BYTES];

TEST(a_get_behind_a_fence_reads_what_a_batch_wrote) {
  static uint8_t read_back[BLOCK_BYTES];
  stile_piece pieces[PIECES];
  fill(block, 1);
  split(block, p->handle, pieces);
  OK(stile_put_batch(p->endpoint, pieces, PIECES, STILE_NO_TAG));
  memset(pieces, 0, sizeof pieces);
  stile_fence(p->endpoint);
  OK(stile_get(p->endpoint, read_back, BLOCK_BYTES, stile_handle_at(p->handle, 0), 0));
  OK(completion_of(p->origin, 0).status);
  assert_memory_equal(read_back, block, BLOCK_BYTES);
}

TEST(a_batch_of_gets_that_is_longer_than_the_queue_reads_every_piece) {
  enum { COUNT = 200000, BYTES = BLOCK_BYTES / COUNT };
  static stile_get_piece pieces[COUNT];
  static uint8_t read_back[COUNT][BYTES];
  fill(block, 1);
  OK(stile_put(p->endpoint, block, BLOCK_BYTES, stile_handle_at(p->handle, 0), STILE_NO_TAG));
  stile_fence(p->endpoint);
  for (size_t at = 0; at < COUNT; ++at) {
    const size_t page = at * 7 % COUNT;
    pieces[at] =
        (stile_get_piece){read_back[page], BYTES, stile_handle_at(p->handle, page * BYTES)};
  }
  OK(stile_get_batch(p->endpoint, pieces, COUNT, 3));
  memset(pieces, 0, sizeof pieces);
  OK(completion_of(p->origin, 3).status);
  assert_int_equal(memcmp(read_back, block, sizeof read_back), 0);
}

TEST(a_region_registered_at_its_address_takes_pointers_as_offsets) {
  stile_region* region;
  OK(stile_node_register_at(p->target, p->inbox, sizeof(inbox), STILE_RIGHTS_ALL, NULL,
                            (uintptr_t)p->inbox, &region));
  const stile_remote at = {stile_region_handle(region).key, (uintptr_t)&p->inbox->counter};
  OK(stile_add(p->endpoint, at, 9, STILE_NO_TAG));
  OK(flushed(p));
  assert_int_equal(stile_read_counter(&p->inbox->counter), 9);
  stile_region_free(region);
}

TEST(memory_can_be_exposed_on_a_node_that_has_no_card) {
  stile_exposure* exposure;
  assert_int_equal(stile_node_expose(p->origin, p->inbox, 0, true, &exposure),
                   STILE_INVALID_ARGUMENT);
  assert_null(exposure);
  OK(stile_node_expose(p->origin, p->inbox, sizeof(inbox), true, &exposure));
  assert_non_null(exposure);
  stile_exposure_free(exposure);
}

TEST(each_atomic_returns_what_the_one_before_it_left) {
  const stile_remote at = stile_handle_at(p->handle, COUNTER);
  const struct {
    stile_update update;
    uint64_t leaves;
  } steps[] = {
      {{STILE_ATOMIC_SWAP, STILE_FETCH, at, 0xf0}, 0xf0},
      {{STILE_ATOMIC_OR, STILE_FETCH, at, 0x3c}, 0xfc},
      {{STILE_ATOMIC_AND, STILE_FETCH, at, 0x3f}, 0x3c},
      {{STILE_ATOMIC_XOR, STILE_FETCH, at, 0x0f}, 0x33},
      {{STILE_ATOMIC_COMPARE_SWAP, STILE_FETCH, at, 7, 0x34}, 0x33},
      {{STILE_ATOMIC_COMPARE_SWAP, STILE_FETCH, at, 7, 0x33}, 7},
      {{STILE_ATOMIC_ADD, STILE_FETCH, at, UINT32_MAX}, UINT64_C(0x100000006)},
  };
  uint64_t before = 0;
  for (uint64_t step = 0; step < sizeof steps / sizeof *steps; ++step) {
    OK(stile_atomic(p->endpoint, &steps[step].update, step));
    assert_int_equal(completion_of(p->origin, step).value, before);
    before = steps[step].leaves;
    assert_int_equal(stile_read_counter(&p->inbox->counter), before);
  }
}

TEST(the_shorthands_are_the_atomics_that_they_name) {
  const stile_remote at = stile_handle_at(p->handle, COUNTER);
  OK(stile_add(p->endpoint, at, 5, STILE_NO_TAG));
  stile_fence(p->endpoint);
  OK(stile_fetch_add(p->endpoint, at, 2, 1));
  assert_int_equal(completion_of(p->origin, 1).value, 5);
  OK(stile_swap(p->endpoint, at, 20, 2));
  assert_int_equal(completion_of(p->origin, 2).value, 7);
  OK(stile_compare_swap(p->endpoint, at, 20, 30, 3));
  assert_int_equal(completion_of(p->origin, 3).value, 20);
  assert_int_equal(stile_read_counter(&p->inbox->counter), 30);
}

TEST(a_32_bit_add_does_not_carry_into_its_neighbour) {
  const stile_update add = {STILE_ATOMIC_ADD, STILE_32_BITS, {p->handle.key, 0}, UINT32_MAX};
  OK(stile_atomic(p->endpoint, &add, STILE_NO_TAG));
  OK(stile_atomic(p->endpoint, &add, STILE_NO_TAG));
  OK(flushed(p));
  const uint32_t words[2] = {UINT32_MAX - 1, 0};
  assert_memory_equal(p->inbox->block, words, sizeof words);
}

TEST(a_released_add_is_not_applied_after_a_put_that_failed) {
  const stile_update add = {STILE_ATOMIC_ADD, STILE_RELEASE, {p->handle.key, COUNTER}, 1};
  // The stall keeps the error from coming back before the add is accepted.
  OK(stile_node_inject(p->origin,
                       &(stile_fault){STILE_FAULT_STALL, NULL, STILE_ALL_LANES, STILE_FOREVER}));
  OK(stile_put(p->endpoint, block, 1, stile_handle_at(p->handle, sizeof(inbox)), 1));
  OK(stile_atomic(p->endpoint, &add, 2));
  OK(stile_node_clear_faults(p->origin));
  assert_int_equal(completion_of(p->origin, 1).status, STILE_OUT_OF_BOUNDS);
  assert_int_equal(completion_of(p->origin, 2).status, STILE_CANCELLED);
  assert_int_equal(stile_read_counter(&p->inbox->counter), 0);
}

static void add_is_rejected(pair* p, stile_remote at, stile_status status) {
  OK(stile_add(p->endpoint, at, 1, 1));
  assert_int_equal(completion_of(p->origin, 1).status, status);
  FAILS(stile_endpoint_error(p->endpoint), status, "rejected an atomic");
  FAILS(stile_add(p->endpoint, stile_handle_at(p->handle, 0), 1, 2), status, private_host());
  OK(stile_endpoint_reset(p->endpoint, 3));
  OK(completion_of(p->origin, 3).status);
  OK(stile_endpoint_error(p->endpoint));
}

TEST(each_rejection_has_its_own_status_and_sticks_until_a_reset) {
  stile_region* read_only;
  OK(stile_node_register(p->target, p->inbox, 8, STILE_RIGHTS_READ, NULL, &read_only));
  const stile_remote forbidden = stile_handle_at(stile_region_handle(read_only), 0);
  add_is_rejected(p, forbidden, STILE_ACCESS_DENIED);
  add_is_rejected(p, stile_handle_at(p->handle, 4), STILE_MISALIGNED);
  add_is_rejected(p, stile_handle_at(p->handle, sizeof(inbox)), STILE_OUT_OF_BOUNDS);
  stile_region_revoke(read_only);
  add_is_rejected(p, forbidden, STILE_BAD_KEY);
  FAILS(stile_region_wait_until(read_only, 0, 1, STILE_FOREVER), STILE_CLOSED, "revoked");
  stile_region_free(read_only);
}

TEST(a_queue_of_ones_own_rings_its_doorbell_and_gives_completions_in_order) {
  enum { COUNT = 100, FIRST_TAKE = 70 };
  stile_doorbell doorbell = {0};
  stile_queue* queue;
  stile_endpoint* endpoint;
  struct pollfd readable = {.events = POLLIN};
  stile_completion taken[COUNT + 1];
  OK(stile_queue_new(&doorbell, &queue));
  OK(stile_queue_descriptor(queue, &readable.fd));
  OK(stile_node_connect(p->origin, stile_node_address(p->target), queue, &endpoint));
  assert_int_equal(stile_queue_wait(queue, taken, 1, 1000), 0);
  assert_int_equal(poll(&readable, 1, 0), 0);

  const uint32_t seen = stile_doorbell_rings(&doorbell);
  for (uint64_t tag = 0; tag < COUNT; ++tag) {
    OK(stile_add(endpoint, stile_handle_at(p->handle, COUNTER), 1, tag));
  }
  OK(stile_doorbell_wait(&doorbell, seen, PATIENCE_NS));
  assert_int_equal(poll(&readable, 1, 0), 1);

  stile_endpoint_close(endpoint);  // Now all of them are in the queue.
  assert_int_equal(stile_queue_poll(queue, taken, FIRST_TAKE), FIRST_TAKE);
  assert_int_equal(
      stile_queue_wait(queue, taken + FIRST_TAKE, COUNT + 1 - FIRST_TAKE, STILE_FOREVER),
      COUNT - FIRST_TAKE);
  for (uint64_t tag = 0; tag < COUNT; ++tag) assert_int_equal(taken[tag].tag, tag);
  assert_int_equal(stile_queue_poll(stile_node_queue(p->origin), taken, 1), 0);
  stile_queue_free(queue);
  stile_endpoint_free(endpoint);
}

TEST(endpoints_and_regions_may_outlive_their_nodes) {
  OK(stile_add(p->endpoint, stile_handle_at(p->handle, COUNTER), 1, STILE_NO_TAG));
  stile_node_free(p->origin);
  stile_node_free(p->target);
  p->origin = p->target = NULL;
  FAILS(stile_flush(p->endpoint, 1), STILE_CLOSED, "closed");
  FAILS(stile_region_wait_until(p->region, COUNTER, 2, STILE_FOREVER), STILE_CLOSED, "revoked");
  assert_ptr_equal(stile_region_memory(p->region), p->inbox);
}
