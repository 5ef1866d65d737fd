// Configurations, keys, addresses, handles and shared memory.
#include <stdio.h>
#include <unistd.h>

#include "support.h"

TEST(a_handle_that_is_published_can_be_looked_up_and_parsed) {
  const char* target = stile_node_address(p->target);
  char *text, *found;
  stile_handle handle;
  OK(stile_handle_format(p->handle, &text));
  OK(stile_node_publish(p->target, "inbox", text));
  OK(stile_node_lookup(p->origin, target, "inbox", &found));
  OK(stile_handle_parse(found, &handle));
  assert_int_equal(handle.key, p->handle.key);
  assert_int_equal(handle.size_bytes, sizeof(inbox));
  assert_int_equal(handle.rights, STILE_RIGHTS_ALL);
  stile_text_free(text);
  stile_text_free(found);

  OK(stile_node_publish(p->target, "inbox", ""));
  FAILS(stile_node_lookup(p->origin, target, "inbox", &found), STILE_NOT_FOUND, "\"inbox\"");
  assert_null(found);
}

TEST(an_address_can_be_taken_apart_and_put_together) {
  stile_address address;
  char* text;
  OK(stile_address_parse("10.0.0.1:7000,+[fd00::1]:7001", &address));
  assert_int_equal(address.lane_count, 2);
  assert_true(address.lanes[0].socket.ip[12] == 10 && address.lanes[1].fallback);
  OK(stile_socket_address_resolve("10.0.1.1:80", &address.lanes[address.lane_count++].socket));
  OK(stile_address_format(&address, &text));
  assert_string_equal(text, "10.0.0.1:7000,+[fd00::1]:7001,10.0.1.1:80");
  stile_text_free(text);
}

TEST(a_saved_key_admits_the_nodes_that_have_it_and_no_other) {
  stile_cluster_key key;
  OK(stile_cluster_key_generate(&key));
  OK(stile_cluster_key_save(&key, "key"));
  FAILS(stile_cluster_key_save(&key, "key"), STILE_SYSTEM, "exists");
  FILE* file = fopen("node.toml", "w");
  fputs("key_file = 'key'\n", file);
  fclose(file);

  stile_config *loaded, *made;
  stile_node *server, *client;
  OK(stile_config_load("node.toml", &loaded));
  OK(stile_node_start(loaded, &server));
  memset(&key, 0, sizeof key);
  OK(stile_cluster_key_load("key", &key));
  OK(stile_config_new(&made));
  OK(stile_config_set_key(made, &key));
  OK(stile_node_start(made, &client));
  stile_config_free(loaded);
  stile_config_free(made);

  char* value;
  OK(stile_node_publish(server, "name", "value"));
  OK(stile_node_lookup(client, stile_node_address(server), "name", &value));
  stile_text_free(value);
  FAILS(stile_node_lookup(p->origin, stile_node_address(server), "name", &value), STILE_PEER_FAILED,
        "key");
  stile_node_free(client);
  stile_node_free(server);
  unlink("key");
  unlink("node.toml");
}

TEST(settings_reach_the_node) {
  const stile_lane_config lanes[] = {{"127.0.0.1:0", "127.0.0.9:77"}, {"127.0.0.2:0", NULL, true}};
  stile_config* config;
  stile_node* node;
  OK(stile_config_parse("io_threads = 1", NULL, &config));
  OK(stile_config_set_lanes(config, lanes, 2));
  OK(stile_config_set_io_threads(config, 2));
  OK(stile_config_set_queue_depth(config, 2));
  OK(stile_config_set_zero_copy(config, STILE_ZERO_COPY_NEVER));
  OK(stile_config_set_encrypt(config, false));
  OK(stile_config_set_ports(config, "20000-20999"));
  OK(stile_config_set_cards(config, "eth1"));
  OK(stile_config_set_max_connections(config, 100));
  OK(stile_config_set_busy_poll(config, -1));
  FAILS(stile_node_start(config, &node), STILE_INVALID_ARGUMENT, "busy_poll");
  OK(stile_config_set_busy_poll(config, 0));
  OK(stile_config_set_streams(config, 17));
  FAILS(stile_node_start(config, &node), STILE_INVALID_ARGUMENT, "streams");
  OK(stile_config_set_streams(config, 16));
  OK(stile_config_set_dscp(config, 64, 0, 0));
  FAILS(stile_node_start(config, &node), STILE_INVALID_ARGUMENT, "DSCP");
  OK(stile_config_set_dscp(config, 46, 0, 8));
  OK(stile_node_start(config, &node));
  assert_non_null(strstr(stile_node_address(node), "127.0.0.9:77,+127.0.0.2:"));

  stile_snapshot* snapshot;
  OK(stile_node_snapshot(node, &snapshot));
  assert_int_equal(snapshot->io_threads, 2);
  stile_snapshot_free(snapshot);

  stile_endpoint* endpoint;
  const stile_remote at = stile_handle_at(p->handle, COUNTER);
  OK(stile_node_inject(node,
                       &(stile_fault){STILE_FAULT_STALL, NULL, STILE_ALL_LANES, STILE_FOREVER}));
  OK(stile_node_connect(node, stile_node_address(p->target), NULL, &endpoint));
  OK(stile_add(endpoint, at, 1, STILE_NO_TAG));
  OK(stile_add(endpoint, at, 1, STILE_NO_TAG));
  FAILS(stile_add(endpoint, at, 1, STILE_NO_TAG), STILE_TRY_AGAIN, "full");
  stile_endpoint_free(endpoint);
  stile_node_free(node);

  // Being insecure gets it past the first refusal, to the second. It never listens.
  OK(stile_config_set_lanes(config, &(stile_lane_config){"0.0.0.0:0"}, 1));
  FAILS(stile_node_start(config, &node), STILE_INVALID_ARGUMENT, "cluster key");
  OK(stile_config_set_insecure(config, true));
  FAILS(stile_node_start(config, &node), STILE_INVALID_ARGUMENT, "advertise");
  stile_config_free(config);
}

TEST(a_second_mapping_of_a_shared_region_is_woken_by_a_remote_add) {
  stile_shared_region *served, *mapped;
  stile_region* region;
  OK(stile_shared_region_create("shared", 64, &served));
  OK(stile_shared_region_open("shared", &mapped));
  OK(stile_node_register(p->target, stile_shared_region_memory(served),
                         stile_shared_region_size(served), STILE_RIGHTS_ATOMIC,
                         stile_shared_region_doorbell(served), &region));
  stile_doorbell* doorbell = stile_shared_region_doorbell(mapped);
  const uint32_t seen = stile_doorbell_rings(doorbell);
  FAILS(stile_shared_region_wait_until(mapped, 56, 3, 1000), STILE_TIMED_OUT, "time");

  OK(stile_add(p->endpoint, stile_handle_at(stile_region_handle(region), 56), 3, STILE_NO_TAG));
  OK(stile_doorbell_wait(doorbell, seen, PATIENCE_NS));
  OK(stile_shared_region_wait_until(mapped, 56, 3, PATIENCE_NS));
  uint64_t value = 0;
  OK(stile_shared_region_counter(mapped, 56, &value));
  assert_int_equal(value, 3);
  FAILS(stile_shared_region_counter(mapped, 64, &value), STILE_OUT_OF_BOUNDS, "offset 64");

  assert_false(stile_shared_region_abandoned(mapped));
  stile_region_free(region);
  stile_shared_region_free(served);
  assert_true(stile_shared_region_abandoned(mapped));
  stile_shared_region_free(mapped);
}

TEST(a_doorbell_waits_for_a_ring_or_a_counter) {
  stile_doorbell doorbell = {0};
  const uint64_t counter = 4;
  const uint32_t seen = stile_doorbell_rings(&doorbell);
  FAILS(stile_doorbell_wait(&doorbell, seen, INT64_MIN), STILE_TIMED_OUT, "time");
  stile_doorbell_ring(&doorbell);
  OK(stile_doorbell_wait(&doorbell, seen, STILE_FOREVER));
  OK(stile_doorbell_wait_until(&doorbell, &counter, 4, 0));
  FAILS(stile_doorbell_wait_until(&doorbell, &counter, 5, 1000), STILE_TIMED_OUT, "time");
}
