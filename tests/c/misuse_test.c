// Bad arguments get a status and a message, and change nothing.
#include <pthread.h>

#include "support.h"

static const stile_fault stall = {STILE_FAULT_STALL};

TEST(null_in_place_of_an_object_or_a_text_is_refused) {
  stile_cluster_key key = {{1}};
  stile_config* config;
  stile_address address;
  stile_handle handle;
  stile_region* region;
  stile_endpoint* endpoint;
  stile_shared_region* shared;
  stile_control_server* server;
  stile_snapshot* snapshot;
  stile_doorbell doorbell = {0};
  const stile_remote at = {0};
  const char* peer = stile_node_address(p->target);
  char* text;
  uint64_t word = 0;
  int descriptor;

  NEEDS(stile_address_parse, NULL, &address);
  NEEDS(stile_address_format, NULL, &text);
  NEEDS(stile_socket_address_resolve, NULL, &address.lanes[0].socket);
  NEEDS(stile_handle_parse, NULL, &handle);
  NEEDS(stile_cluster_key_load, NULL, &key);
  NEEDS(stile_cluster_key_save, NULL, "key");
  NEEDS(stile_config_parse, NULL, NULL, &config);
  NEEDS(stile_cluster_key_save, &key, NULL);
  NEEDS(stile_config_load, NULL, &config);
  NEEDS(stile_config_set_lanes, NULL, &(stile_lane_config){"127.0.0.1:0"}, 1);
  NEEDS(stile_config_set_key, NULL, &key);
  NEEDS(stile_config_set_insecure, NULL, true);
  NEEDS(stile_config_set_lane_cores, NULL, 0, "0");
  NEEDS(stile_config_set_io_threads, NULL, 1);
  NEEDS(stile_config_set_busy_poll, NULL, 1);
  NEEDS(stile_config_set_streams, NULL, 1);
  NEEDS(stile_config_set_dscp, NULL, 1, 2, 3);
  NEEDS(stile_endpoint_set_priority, NULL, STILE_PRIORITY_BULK);
  NEEDS(stile_outbox_set_priority, NULL, STILE_PRIORITY_BULK);
  NEEDS(stile_config_set_zero_copy, NULL, STILE_ZERO_COPY_NEVER);
  NEEDS(stile_config_set_encrypt, NULL, true);
  NEEDS(stile_config_set_lane_rdma, NULL, 0, "auto");
  NEEDS(stile_config_set_max_queue_pairs, NULL, 1);
  NEEDS(stile_config_set_movers, NULL, false);
  NEEDS(stile_config_set_ports, NULL, "");
  NEEDS(stile_config_set_cards, NULL, "");
  NEEDS(stile_config_set_key_file, NULL, "key");
  NEEDS(stile_node_set_keys, NULL, NULL, 0);
  NEEDS(stile_config_set_queue_depth, NULL, 1);
  NEEDS(stile_config_set_max_connections, NULL, 1);
  NEEDS(stile_node_register, NULL, &word, 8, STILE_RIGHTS_ALL, NULL, &region);
  NEEDS(stile_node_connect, NULL, peer, NULL, &endpoint);
  NEEDS(stile_node_register, p->origin, NULL, 8, STILE_RIGHTS_ALL, NULL, &region);
  NEEDS(stile_node_connect, p->origin, NULL, NULL, &endpoint);
  NEEDS(stile_node_publish, NULL, "name", "value");
  NEEDS(stile_node_lookup, NULL, peer, "name", &text);
  NEEDS(stile_node_publish, p->origin, NULL, "value");
  NEEDS(stile_node_lookup, p->origin, NULL, "name", &text);
  NEEDS(stile_node_publish, p->origin, "name", NULL);
  NEEDS(stile_node_lookup, p->origin, peer, NULL, &text);
  NEEDS(stile_node_inject, NULL, &stall);
  NEEDS(stile_node_clear_faults, NULL);
  NEEDS(stile_node_inject, p->origin, NULL);
  NEEDS(stile_node_snapshot, NULL, &snapshot);
  NEEDS(stile_snapshot_counter, NULL, "errors", &word);
  NEEDS(stile_put, NULL, &word, 8, at, 1);
  NEEDS(stile_put_batch, NULL, NULL, 0, 1);
  NEEDS(stile_get_batch, NULL, NULL, 0, 1);
  NEEDS(stile_atomic, NULL, &(stile_update){0}, 1);
  NEEDS(stile_get, NULL, &word, 8, at, 1);
  NEEDS(stile_atomic, p->endpoint, NULL, 1);
  NEEDS(stile_flush, NULL, 1);
  NEEDS(stile_endpoint_reset, NULL, 1);
  NEEDS(stile_endpoint_error, NULL);
  NEEDS(stile_queue_descriptor, NULL, &descriptor);
  NEEDS(stile_region_wait_until, NULL, 0, 1, 0);
  NEEDS(stile_doorbell_wait_until, NULL, &word, 1, 0);
  NEEDS(stile_doorbell_wait, NULL, 0, 0);
  NEEDS(stile_doorbell_wait_until, &doorbell, NULL, 1, 0);
  NEEDS(stile_shared_region_create, NULL, 8, &shared);
  NEEDS(stile_shared_region_open, NULL, &shared);
  NEEDS(stile_shared_region_counter, NULL, 0, &word);
  NEEDS(stile_shared_region_wait_until, NULL, 0, 1, 0);
  NEEDS(stile_control_server_start, NULL, "control", NULL, NULL, &server);
  NEEDS(stile_control_status, NULL, &text);
  NEEDS(stile_control_server_start, p->origin, NULL, NULL, NULL, &server);
  NEEDS(stile_control_inject, NULL, &stall);
  NEEDS(stile_control_clear_faults, NULL);
  NEEDS(stile_control_inject, "control", NULL);
}

TEST(null_in_place_of_a_result_is_refused) {
  const char* peer = stile_node_address(p->target);
  NEEDS(stile_address_parse, peer, NULL);
  NEEDS(stile_address_format, &(stile_address){0}, NULL);
  NEEDS(stile_socket_address_resolve, "127.0.0.1:1", NULL);
  NEEDS(stile_handle_parse, "", NULL);
  NEEDS(stile_handle_format, p->handle, NULL);
  NEEDS(stile_cluster_key_generate, NULL);
  NEEDS(stile_cluster_key_load, "key", NULL);
  NEEDS(stile_config_new, NULL);
  NEEDS(stile_config_parse, "", NULL, NULL);
  NEEDS(stile_config_load, "file", NULL);
  NEEDS(stile_node_start, NULL, NULL);
  NEEDS(stile_node_register, p->origin, p->inbox, 8, STILE_RIGHTS_ALL, NULL, NULL);
  NEEDS(stile_node_connect, p->origin, peer, NULL, NULL);
  NEEDS(stile_node_lookup, p->origin, peer, "name", NULL);
  NEEDS(stile_node_snapshot, p->origin, NULL);
  NEEDS(stile_queue_new, NULL, NULL);
  NEEDS(stile_queue_descriptor, stile_node_queue(p->origin), NULL);
  NEEDS(stile_shared_region_create, "shared", 8, NULL);
  NEEDS(stile_shared_region_open, "shared", NULL);
  NEEDS(stile_control_server_start, p->origin, "control", NULL, NULL, NULL);
  NEEDS(stile_control_status, "control", NULL);
}

TEST(functions_without_a_status_do_nothing_with_null) {
  stile_completion completion;
  stile_text_free(NULL);
  stile_config_free(NULL);
  stile_node_free(NULL);
  NEEDS(stile_region_revoke, NULL);
  stile_region_free(NULL);
  stile_exposure_free(NULL);
  stile_fence(NULL);
  stile_endpoint_close(NULL);
  stile_endpoint_free(NULL);
  stile_queue_free(NULL);
  stile_doorbell_ring(NULL);
  stile_shared_region_free(NULL);
  stile_snapshot_free(NULL);
  stile_control_server_free(NULL);
  assert_null(stile_node_address(NULL));
  assert_null(stile_node_queue(NULL));
  assert_null(stile_endpoint_peer(NULL));
  assert_null(stile_region_memory(NULL));
  assert_null(stile_shared_region_memory(NULL));
  assert_null(stile_shared_region_doorbell(NULL));
  assert_false(stile_shared_region_abandoned(NULL));
  assert_int_equal(stile_shared_region_size(NULL), 0);
  assert_int_equal(stile_region_handle(NULL).size_bytes, 0);
  assert_int_equal(stile_read_counter(NULL), 0);
  assert_int_equal(stile_doorbell_rings(NULL), 0);
  assert_int_equal(stile_queue_poll(NULL, &completion, 1), 0);
  assert_int_equal(stile_queue_wait(stile_node_queue(p->origin), NULL, 1, STILE_FOREVER), 0);
}

TEST(operations_that_make_no_sense_are_not_issued) {
  const stile_remote at = stile_handle_at(p->handle, 0);
  const stile_piece pieces[] = {{"good", 4, at}, {NULL, 4, at}};
  REFUSED(stile_put(p->endpoint, NULL, 1, at, 1), "NULL");
  REFUSED(stile_get(p->endpoint, NULL, 1, at, 1), "NULL");
  REFUSED(stile_put_batch(p->endpoint, NULL, 1, 1), "NULL");
  REFUSED(stile_put_batch(p->endpoint, pieces, 2, 1), "NULL");
  REFUSED(stile_put_batch(p->endpoint, pieces, SIZE_MAX, 1), "too large");
  char into[4];
  const stile_get_piece gets[] = {{into, 4, at}, {NULL, 4, at}};
  REFUSED(stile_get_batch(p->endpoint, NULL, 1, 1), "NULL");
  REFUSED(stile_get_batch(p->endpoint, gets, 2, 1), "NULL");
  REFUSED(stile_get_batch(p->endpoint, gets, SIZE_MAX, 1), "too large");
  OK(stile_get_batch(p->endpoint, NULL, 0, STILE_NO_TAG));
  REFUSED(stile_atomic(p->endpoint, &(stile_update){256, 0, at}, 1), "no such atomic");
  REFUSED(stile_fetch_add(p->endpoint, at, 1, STILE_NO_TAG), "needs a tag");
  REFUSED(stile_atomic(p->endpoint, &(stile_update){STILE_ATOMIC_ADD, 8, at}, 1), "flag");
  REFUSED(stile_flush(p->endpoint, STILE_NO_TAG), "needs a tag");
  OK(stile_put_batch(p->endpoint, NULL, 0, STILE_NO_TAG));
  OK(flushed(p));
  assert_int_equal(counter_of(p->origin, "operations"), 0);

  OK(stile_put(p->endpoint, NULL, 0, at, STILE_NO_TAG));
  OK(flushed(p));
}

// 256 and 257 would pass for 0 and 1 if they were narrowed before they were checked.
TEST(values_that_make_no_sense_are_refused_and_leave_null_behind) {
  stile_region* region = p->region;
  stile_endpoint* endpoint = p->endpoint;
  stile_config* config;
  stile_handle handle;
  char* text;
  REFUSED(stile_node_register(p->origin, p->inbox, 8, 257, NULL, &region), "rights");
  assert_null(region);
  REFUSED(stile_node_register(p->origin, p->inbox, 0, STILE_RIGHTS_ALL, NULL, &region), "one byte");
  REFUSED(stile_node_connect(p->origin, "nowhere", NULL, &endpoint), "nowhere");
  assert_null(endpoint);
  REFUSED(stile_handle_parse("nothing", &handle), "KEY:SIZE:RIGHTS");
  REFUSED(stile_handle_format((stile_handle){1, 1, 257}, &text), "rights");
  REFUSED(stile_address_format(&(stile_address){STILE_MAX_LANES + 1}, &text), "lane_count");
  REFUSED(stile_address_format(&(stile_address){1}, &text), "port 0");
  REFUSED(stile_config_parse("colour = 3", NULL, &config), "colour");
  OK(stile_config_new(&config));
  REFUSED(stile_config_set_zero_copy(config, 256), "zero copy");
  REFUSED(stile_config_set_lanes(config, &(stile_lane_config){NULL}, 1), "listen");
  REFUSED(stile_config_set_lane_cores(config, 16, "0"), "no such lane");
  stile_config_free(config);
  REFUSED(stile_node_inject(p->origin, &(stile_fault){.action = 256}), "no such action");
  REFUSED(stile_node_inject(p->origin, &(stile_fault){.lane = 4}), "no lane 4");
  REFUSED(stile_node_inject(p->origin, &(stile_fault){.lane = -2}), "no such action");
  REFUSED(stile_node_inject(p->origin, &(stile_fault){.peer = "nobody"}), "nobody");
  REFUSED(stile_node_inject(p->origin, &(stile_fault){.direction = -1}), "no such action");
  REFUSED(stile_node_inject(p->origin, &(stile_fault){.duration_us = -1}), "negative");
}

TEST(a_wait_with_the_least_timeout_looks_once) {
  FAILS(stile_region_wait_until(p->region, COUNTER, 1, INT64_MIN), STILE_TIMED_OUT, "time");
  FAILS(stile_region_wait_until(p->region, 1, 1, 0), STILE_MISALIGNED, "aligned");
}

TEST(every_status_has_a_name_and_a_sentence) {
  assert_string_equal(stile_status_name(STILE_OK), "ok");
  assert_string_equal(stile_status_name(STILE_PEER_RESTARTED), "peer_restarted");
  assert_string_equal(stile_status_name(STILE_NO_MEMORY), "no_memory");
  assert_string_equal(stile_status_name(256), "unknown");
  assert_string_equal(stile_status_describe(STILE_TIMED_OUT), "the time ran out");
  assert_string_equal(stile_lane_state_name(STILE_LANE_SILENT), "silent");
  assert_string_equal(stile_lane_state_name(-1), "unknown");
  assert_string_equal(stile_lane_state_name(STILE_LANE_SLOW), "slow");
  assert_string_equal(stile_lane_event_name(STILE_EVENT_SLOW), "slow");
  assert_string_equal(stile_held_name(STILE_HELD_BY_OWN_NODE), "by_own_node");
  assert_string_equal(stile_held_name(STILE_HELD_BY_OWN_NODE + 1), "unknown");
}

static void* fail_at_length(void* snapshot) {
  static char name[10000];
  uint64_t value;
  memset(name, 'x', sizeof name - 1);
  stile_snapshot_counter(snapshot, name, &value);
  return (void*)strlen(stile_last_error());
}

TEST(each_thread_has_its_own_last_error_and_a_long_one_is_cut) {
  pthread_t thread;
  void* length;
  NEEDS(stile_node_clear_faults, NULL);
  assert_int_equal(pthread_create(&thread, NULL, fail_at_length, &(stile_snapshot){0}), 0);
  pthread_join(thread, &length);
  assert_int_equal((size_t)length, 2047);
  assert_non_null(strstr(stile_last_error(), "stile_node_clear_faults"));
}
