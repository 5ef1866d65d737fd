// Handoffs while lanes break, and how that looks from outside.
#include <time.h>

#include "support.h"

static uint8_t block[BLOCK_BYTES];

static void issue_handoff(pair* p, uint64_t number) {
  stile_piece pieces[PIECES];
  fill(block, number);
  split(block, p->handle, pieces);
  OK(stile_put_batch(p->endpoint, pieces, PIECES, STILE_NO_TAG));
  stile_fence(p->endpoint);
  OK(stile_add(p->endpoint, stile_handle_at(p->handle, COUNTER), 1, number));
}

static void check_handoff(pair* p, uint64_t number) {
  OK(stile_region_wait_until(p->region, COUNTER, number, PATIENCE_NS));
  assert_int_equal(memcmp(p->inbox->block, block, BLOCK_BYTES), 0);
  OK(completion_of(p->origin, number).status);
  assert_int_equal(stile_read_counter(&p->inbox->counter), number);
}

/// Without its last error, which goes with the snapshot.
static stile_lane_snapshot lane_of(pair* p, size_t index) {
  stile_snapshot* snapshot;
  OK(stile_node_snapshot(p->origin, &snapshot));
  stile_lane_snapshot lane = snapshot->endpoints[0].lanes[index];
  lane.last_error = NULL;
  stile_snapshot_free(snapshot);
  return lane;
}

TEST(a_block_is_whole_and_counted_once_though_a_lane_is_killed_in_mid_put) {
  const time_t give_up_at = time(NULL) + PATIENCE_NS / 1000000000;
  // Lane 1 stops inside the first piece that it is given, so the kill is sure to meet work.
  OK(stile_node_inject(p->origin, &(stile_fault){.action = STILE_FAULT_STALL,
                                                 .peer = stile_node_address(p->target),
                                                 .lane = 1,
                                                 .duration_us = STILE_FOREVER,
                                                 .direction = STILE_FAULT_SENT,
                                                 .after_bytes = PIECE_BYTES / 2}));
  uint64_t number = 0;
  for (bool killed = false; !killed;) {
    assert_true(time(NULL) < give_up_at);
    issue_handoff(p, ++number);
    bool arrived = false;
    while (!killed && !arrived) {
      arrived = stile_region_wait_until(p->region, COUNTER, number, 100000) != STILE_TIMED_OUT;
      killed = lane_of(p, 1).sent_bytes > 0;
    }
    if (killed) {
      OK(stile_node_inject(p->origin, &(stile_fault){STILE_FAULT_KILL, NULL, 1, STILE_FOREVER}));
    }
    check_handoff(p, number);
  }
  assert_true(counter_of(p->origin, "reissued_bytes") >= PIECE_BYTES);

  OK(stile_node_clear_faults(p->origin));
  while (counter_of(p->origin, "lanes_replaced") == 0) {
    assert_true(time(NULL) < give_up_at);
    issue_handoff(p, ++number);
    check_handoff(p, number);
  }
  assert_int_equal(counter_of(p->origin, "errors"), 0);
}

TEST(a_snapshot_shows_both_ends_and_outlives_them) {
  issue_handoff(p, 1);
  check_handoff(p, 1);
  stile_snapshot *origin, *target;
  OK(stile_node_snapshot(p->origin, &origin));
  OK(stile_node_snapshot(p->target, &target));
  assert_int_equal(target->origin_count, 1);
  assert_ptr_equal(strstr(stile_node_address(p->origin), target->origins[0].peer),
                   stile_node_address(p->origin));
  stile_node_free(p->origin);
  stile_node_free(p->target);
  p->origin = p->target = NULL;

  assert_int_equal(target->regions, 1);
  assert_true(target->origins[0].connections > 0 && target->io_threads > 0);
  assert_int_equal(origin->endpoint_count, 1);
  const stile_endpoint_snapshot* endpoint = &origin->endpoints[0];
  assert_string_equal(endpoint->peer, stile_endpoint_peer(p->endpoint));
  assert_string_equal(endpoint->error_message, "");
  assert_int_equal(endpoint->lane_count, 4);
  assert_true(!endpoint->lanes[0].fallback && endpoint->lanes[3].fallback);
  uint64_t value = 0;
  OK(stile_snapshot_counter(origin, "payload_bytes", &value));
  assert_int_equal(value, BLOCK_BYTES);
  FAILS(stile_snapshot_counter(origin, "sheep", &value), STILE_NOT_FOUND, "sheep");

  uint64_t sent_bytes = 0, received_bytes = 0, fences = 0;
  for (size_t lane = 0; lane < origin->lane_count; ++lane)
    sent_bytes += origin->lanes[lane].sent_bytes;
  for (size_t lane = 0; lane < target->origins[0].lane_count; ++lane) {
    received_bytes += target->origins[0].lanes[lane].received_bytes;
  }
  for (size_t at = 0; at <= endpoint->fence_waits.bound_count; ++at) {
    fences += endpoint->fence_waits.counts[at];
  }
  assert_true(sent_bytes >= BLOCK_BYTES && received_bytes > 0);
  assert_int_equal(fences, 1);
  stile_snapshot_free(origin);
  stile_snapshot_free(target);
}

TEST(a_dead_peer_fails_the_handoff_and_each_lane_says_why) {
  stile_node_free(p->target);
  p->target = NULL;
  issue_handoff(p, 1);
  assert_int_equal(completion_of(p->origin, 1).status, STILE_PEER_FAILED);
  FAILS(stile_endpoint_error(p->endpoint), STILE_PEER_FAILED, "lane 3: ");

  stile_snapshot* snapshot;
  OK(stile_node_snapshot(p->origin, &snapshot));
  assert_int_equal(snapshot->endpoints[0].error, STILE_PEER_FAILED);
  assert_string_equal(snapshot->endpoints[0].error_message, stile_last_error());
  assert_int_equal(snapshot->endpoint_errors[STILE_PEER_FAILED], 1);
  assert_string_not_equal(snapshot->endpoints[0].lanes[0].last_error, "");
  stile_snapshot_free(snapshot);
}

static void count_kills(void* kills, const char* request) {
  if (strstr(request, "kill") != NULL) __atomic_add_fetch((uint64_t*)kills, 1, __ATOMIC_RELEASE);
}

TEST(the_control_socket_shows_the_node_and_breaks_its_lanes) {
  uint64_t kills = 0;
  stile_control_server* server;
  char* json;
  OK(stile_control_server_start(p->origin, "control", count_kills, &kills, &server));
  OK(stile_control_status("control", &json));
  assert_non_null(strstr(json, stile_node_address(p->target)));
  stile_text_free(json);

  for (int lane = 0; lane < 3; ++lane) {
    OK(stile_control_inject("control",
                            &(stile_fault){STILE_FAULT_KILL, NULL, lane, STILE_FOREVER}));
  }
  issue_handoff(p, 1);
  check_handoff(p, 1);
  assert_true(lane_of(p, 3).sent_bytes >= BLOCK_BYTES);
  OK(stile_control_clear_faults("control"));

  stile_control_server_free(server);
  assert_int_equal(kills, 3);
  FAILS(stile_control_status("control", &json), STILE_SYSTEM, "control");
  assert_null(json);
}
