// Pings, lane changes, the lane log and metrics.
#include <time.h>

#include "support.h"

static void ping_around_a_dead_lane(pair* p) {
  OK(stile_node_inject(p->origin, &(stile_fault){STILE_FAULT_KILL, NULL, 0, STILE_FOREVER}));
  OK(stile_ping(p->endpoint, 1));
  OK(completion_of(p->origin, 1).status);
}

TEST(a_watch_tells_which_lane_went_down_and_when) {
  stile_lane_watch* watch;
  stile_lane_changes* taken;
  OK(stile_lane_watch_start(p->origin, false, &watch));
  const int64_t before_s = time(NULL);
  ping_around_a_dead_lane(p);
  OK(stile_lane_watch_wait(watch, PATIENCE_NS, &taken));
  assert_true(taken->count > 0);
  const stile_lane_change* change = &taken->changes[0];
  assert_string_equal(stile_lane_event_name(change->event), "down");
  assert_true(change->lane == 0 && !change->inbound && change->reason[0] != '\0');
  assert_non_null(strstr(stile_node_address(p->target), change->peer));
  assert_in_range(change->at_unix_ns / 1000000000, before_s, time(NULL) + 1);
  stile_lane_changes_free(taken);

  stile_lane_watch_close(watch);
  OK(stile_lane_watch_wait(watch, STILE_FOREVER, &taken));
  stile_lane_changes_free(taken);
  stile_lane_watch_free(watch);
}

static void ring_on_warning(void* doorbell, stile_log_level level, const char* line) {
  if (level == STILE_LOG_WARNING && strstr(line, "lane 0") != NULL) stile_doorbell_ring(doorbell);
}

TEST(a_dead_lane_is_a_warning_in_the_log) {
  stile_doorbell warned = {0};
  stile_lane_log* log;
  const stile_lane_log_options options = {.sink = ring_on_warning, .context = &warned};
  OK(stile_lane_log_start(p->origin, &options, &log));
  ping_around_a_dead_lane(p);
  OK(stile_doorbell_wait(&warned, 0, PATIENCE_NS));
  stile_lane_log_free(log);
}

TEST(a_lane_whose_interface_is_missing_is_down_in_the_snapshot_and_the_watch) {
  const stile_lane_config lanes[] = {{"%no-such-card:0", NULL, false},
                                     {"127.0.0.1:0", NULL, false}};
  stile_config* config;
  stile_node* node;
  OK(stile_config_new(&config));
  OK(stile_config_set_lanes(config, lanes, 2));
  OK(stile_config_set_insecure(config, true));
  OK(stile_node_start(config, &node));
  stile_config_free(config);

  stile_endpoint* endpoint;
  stile_snapshot* snapshot;
  OK(stile_node_connect(node, stile_node_address(p->target), NULL, &endpoint));
  OK(stile_node_snapshot(node, &snapshot));
  assert_int_equal(snapshot->port_count, 2);
  assert_true(!snapshot->ports[0].up && snapshot->ports[1].up);
  assert_string_equal(snapshot->ports[0].fault, "there is no interface no-such-card");
  const size_t lane_bytes = strcspn(stile_node_address(node), "@");
  assert_int_equal(strlen(snapshot->ports[1].address), lane_bytes);
  assert_memory_equal(snapshot->ports[1].address, stile_node_address(node), lane_bytes);
  assert_int_equal(snapshot->endpoints[0].lanes[0].own_lane, 1);
  stile_snapshot_free(snapshot);

  stile_lane_watch* watch;
  stile_lane_changes* taken;
  OK(stile_lane_watch_start(node, false, &watch));
  OK(stile_lane_watch_wait(watch, 0, &taken));
  assert_int_equal(taken->count, 1);
  assert_string_equal(stile_lane_event_name(taken->changes[0].event), "port_down");
  stile_lane_changes_free(taken);
  stile_lane_watch_free(watch);
  stile_endpoint_free(endpoint);
  stile_node_free(node);
}

TEST(a_lane_takes_cores_and_a_snapshot_counts_threads_and_streams) {
  stile_config* config;
  stile_node* node;
  OK(stile_config_new(&config));
  OK(stile_config_set_io_threads(config, 3));
  OK(stile_config_set_lane_cores(config, 1, "some"));
  REFUSED(stile_node_start(config, &node), "the cores of lane 1");
  OK(stile_config_set_lane_cores(config, 1, NULL));
  OK(stile_config_set_lane_cores(config, 2, "0-1023"));
  OK(stile_node_start(config, &node));
  stile_config_free(config);

  stile_snapshot* snapshot;
  OK(stile_node_snapshot(node, &snapshot));
  assert_int_equal(snapshot->io_threads, 3);
  assert_int_equal(snapshot->io_threads_started, 1);
  stile_snapshot_free(snapshot);
  stile_node_free(node);

  ping_around_a_dead_lane(p);
  OK(stile_node_snapshot(p->origin, &snapshot));
  const stile_lane_snapshot* lanes = snapshot->endpoints[0].lanes;
  assert_int_equal(lanes[0].streams, 0);
  assert_in_range(lanes[1].streams + lanes[2].streams + lanes[3].streams, 1, 3);
  stile_snapshot_free(snapshot);
}

TEST(metrics_come_as_text_and_a_server_holds_its_port) {
  stile_metrics_server *server, *rival;
  char* text;
  OK(stile_add(p->endpoint, stile_handle_at(p->handle, COUNTER), 1, STILE_NO_TAG));
  OK(flushed(p));
  OK(stile_metrics_text(p->origin, &text));
  assert_non_null(strstr(text, "\nstile_operations_total 1\n"));
  stile_text_free(text);

  OK(stile_metrics_server_start(p->origin, "0", &server));
  const char* address = stile_metrics_server_address(server);
  assert_non_null(strstr(address, "127.0.0.1:"));
  FAILS(stile_metrics_server_start(p->origin, address, &rival), STILE_SYSTEM, address);
  stile_metrics_server_free(server);
}

TEST(monitoring_refuses_null_and_nonsense) {
  stile_lane_watch* watch;
  stile_lane_changes* changes;
  stile_lane_log* log;
  stile_metrics_server* server;
  char* text;
  NEEDS(stile_ping, NULL, 1);
  NEEDS(stile_lane_watch_start, NULL, false, &watch);
  NEEDS(stile_lane_watch_wait, NULL, 0, &changes);
  NEEDS(stile_lane_log_start, NULL, NULL, &log);
  NEEDS(stile_metrics_server_start, p->origin, NULL, &server);
  NEEDS(stile_metrics_text, NULL, &text);
  REFUSED(stile_ping(p->endpoint, STILE_NO_TAG), "needs a tag");
  REFUSED(stile_lane_log_start(p->origin, &(stile_lane_log_options){.level = 2}, &log), "level");
  assert_null(stile_metrics_server_address(NULL));
  stile_lane_changes_free(NULL);
  stile_lane_watch_close(NULL);
  stile_lane_watch_free(NULL);
  stile_lane_log_free(NULL);
  stile_metrics_server_free(NULL);
}
