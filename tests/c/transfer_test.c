// Transfers, and pages by index.
#include "support.h"

static uint8_t block[BLOCK_BYTES];
static uint8_t back[BLOCK_BYTES];

TEST(pages_are_pushed_by_index_and_pulled_in_slices) {
  const stile_remote start = stile_handle_at(p->handle, 0);
  const char* const peer = stile_node_address(p->target);
  const stile_page_pool ours = {block, NULL, BLOCK_BYTES, PIECE_BYTES, 0, NULL};
  stile_page_pool theirs = {NULL, &start, BLOCK_BYTES, PIECE_BYTES, 0, NULL};
  const uint8_t here[] = {0, 1};
  const int32_t there[] = {31, 4, 32};
  stile_transfers* transfers;
  stile_pages* from;
  stile_pages* to;
  stile_transfer* transfer;
  fill(block, 1);
  OK(stile_transfers_new(p->origin, NULL, &transfers));
  OK(stile_pages_new(&from));
  OK(stile_pages_new(&to));
  OK(stile_pages_add_indexed(from, &ours, here, 2, sizeof *here, false));
  REFUSED(stile_pages_add_indexed(to, &theirs, there, 3, sizeof *there, true), "index 32");
  REFUSED(stile_pages_add_indexed(to, &theirs, there, 1, 3, true), "1, 2, 4 or 8");
  REFUSED(stile_push(transfers, peer, from, to, NULL, &transfer), "the remote ones 0");
  assert_null(transfer);
  OK(stile_pages_add_indexed(to, &theirs, there, 2, sizeof *there, true));
  REFUSED(
      stile_push(transfers, peer, from, to, &(stile_transfer_options){.priority = 256}, &transfer),
      "urgent, normal or bulk");
  OK(stile_push(transfers, peer, from, to, &(stile_transfer_options){"7", 1, 0}, &transfer));
  stile_pages_free(from);
  stile_pages_free(to);
  OK(stile_transfer_wait(transfer, PATIENCE_NS));
  assert_int_equal(stile_transfer_landed_bytes(transfer), 2 * PIECE_BYTES);
  assert_memory_equal(p->inbox->block + 31 * PIECE_BYTES, block, PIECE_BYTES);
  assert_memory_equal(p->inbox->block + 4 * PIECE_BYTES, block + PIECE_BYTES, PIECE_BYTES);
  stile_transfer_free(transfer);

  theirs.slices = &(stile_slices){8, 100, 1000, 2};
  OK(stile_pages_new(&from));
  OK(stile_pages_new(&to));
  OK(stile_pages_add_indexed(from, &theirs, there, 1, sizeof *there, true));
  OK(stile_pages_add_local(to, back, 200));
  OK(stile_pull(transfers, peer, from, to, NULL, &transfer));
  OK(stile_transfer_wait(transfer, STILE_FOREVER));
  assert_memory_equal(back, block + 8, 100);
  assert_memory_equal(back + 100, block + 1008, 100);
  stile_pages_free(from);
  stile_pages_free(to);
  stile_transfer_free(transfer);
  stile_transfers_free(transfers);
}

TEST(a_transfer_has_stats_and_none_follows_a_drain) {
  const char* const peer = stile_node_address(p->target);
  stile_transfers* transfers;
  stile_pages* from;
  stile_pages* to;
  stile_transfer* transfer;
  stile_transfer_stats stats;
  OK(stile_transfers_new(p->origin, NULL, &transfers));
  OK(stile_pages_new(&from));
  OK(stile_pages_new(&to));
  OK(stile_pages_add_local(from, block, BLOCK_BYTES));
  OK(stile_pages_add_remote(to, stile_handle_at(p->handle, 0), BLOCK_BYTES));
  OK(stile_node_set_lane_enabled(p->origin, 1, false));
  REFUSED(stile_node_set_lane_enabled(p->origin, 9, false), "no lane 9");
  REFUSED(
      stile_push(transfers, peer, from, to, &(stile_transfer_options){.label = "\xff"}, &transfer),
      "UTF-8");
  OK(stile_push(transfers, peer, from, to, &(stile_transfer_options){.label = "7"}, &transfer));
  OK(stile_transfer_wait(transfer, PATIENCE_NS));
  OK(stile_transfer_get_stats(transfer, &stats));
  assert_true(stats.moving_ns > 0);
  assert_int_equal(stats.lane_count, 4);
  assert_int_equal(stats.lane_bytes[1], 0);
  assert_true(stats.lane_bytes[0] + stats.lane_bytes[2] + stats.lane_bytes[3] >= BLOCK_BYTES);
  stile_transfer_free(transfer);

  OK(stile_node_drain(p->target, PATIENCE_NS));
  assert_int_equal(stile_push(transfers, peer, from, to, NULL, &transfer), STILE_PEER_RESTARTED);
  stile_pages_free(from);
  stile_pages_free(to);
  stile_transfers_free(transfers);
}

TEST(a_transfer_outlasts_a_wait_and_can_be_cancelled) {
  const stile_transfer_options patient = {"7", 1, STILE_FOREVER};
  const char* const peer = stile_node_address(p->target);
  stile_transfers* transfers;
  stile_pages* from;
  stile_pages* to;
  stile_transfer* transfer;
  OK(stile_node_inject(p->origin,
                       &(stile_fault){STILE_FAULT_STALL, NULL, STILE_ALL_LANES, STILE_FOREVER}));
  OK(stile_transfers_new(p->origin, NULL, &transfers));
  OK(stile_pages_new(&from));
  OK(stile_pages_new(&to));
  OK(stile_pages_add_local(from, block, 8));
  OK(stile_pages_add_remote(to, stile_handle_at(p->handle, 0), 8));
  NEEDS(stile_push, transfers, peer, NULL, to, NULL, &transfer);
  NEEDS(stile_transfer_wait, NULL, 0);
  REFUSED(stile_push(transfers, peer, from, to, &(stile_transfer_options){NULL, 1, 0}, &transfer),
          "is NULL");
  OK(stile_push(transfers, peer, from, to, &patient, &transfer));
  FAILS(stile_transfer_wait(transfer, 1000), STILE_TIMED_OUT, "");
  stile_transfer_cancel(transfer);
  stile_node_clear_faults(p->origin);
  FAILS(stile_transfer_wait(transfer, PATIENCE_NS), STILE_CANCELLED, "was cancelled");
  stile_transfers_free(transfers);
  assert_int_equal(stile_transfer_state(transfer), STILE_TRANSFER_DONE);
  stile_pages_free(from);
  stile_pages_free(to);
  stile_transfer_free(transfer);
}
