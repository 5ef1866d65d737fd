// Each call is made again and again, with its first allocation failing, then its
// second, and so on, until it gets through.
#include <signal.h>

#include "failing_new.h"
#include "support.h"

/// `after_failure` runs after each attempt that fails.
#define STARVE_AND(call, after_failure)            \
  for (int allowed = 0;; ++allowed) {              \
    fail_allocation_after(allowed);                \
    const stile_status status = call;              \
    if (!allocation_failed()) {                    \
      OK(status);                                  \
      assert_true(allowed > 0);                    \
      break;                                       \
    }                                              \
    FAILS(status, STILE_NO_MEMORY, "has run out"); \
    after_failure;                                 \
  }
#define STARVE(call) STARVE_AND(call, (void)0)

static void nothing_is_issued(pair* p) {
  OK(flushed(p));
  assert_int_equal(counter_of(p->origin, "operations"), 0);
}

TEST(a_batch_that_runs_out_of_memory_issues_none_of_its_puts) {
  enum { COUNT = 1000 };
  static stile_piece pieces[COUNT];
  for (size_t at = 0; at < COUNT; ++at) {
    pieces[at] = (stile_piece){"x", 1, stile_handle_at(p->handle, at)};
  }
  STARVE_AND(stile_put_batch(p->endpoint, pieces, COUNT, STILE_NO_TAG), nothing_is_issued(p));
  OK(flushed(p));
  assert_int_equal(counter_of(p->origin, "operations"), COUNT);
}

TEST(a_long_batch_that_runs_out_of_memory_issues_none_of_its_gets) {
  enum { COUNT = 5000 };
  static stile_get_piece pieces[COUNT];
  static char into[COUNT];
  for (size_t at = 0; at < COUNT; ++at) {
    pieces[at] = (stile_get_piece){&into[at], 1, stile_handle_at(p->handle, at)};
  }
  STARVE_AND(stile_get_batch(p->endpoint, pieces, COUNT, STILE_NO_TAG), nothing_is_issued(p));
  OK(flushed(p));
  assert_int_equal(counter_of(p->origin, "operations"), COUNT);
}

TEST(an_add_that_runs_out_of_memory_is_not_applied) {
  STARVE(stile_add(p->endpoint, stile_handle_at(p->handle, COUNTER), 1, STILE_NO_TAG));
  OK(flushed(p));
  assert_int_equal(stile_read_counter(&p->inbox->counter), 1);
}

static bool takes_signals(void) {
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, NULL, &blocked);
  return !sigismember(&blocked, SIGUSR1);
}

TEST(a_node_that_runs_out_of_memory_does_not_start_and_leaves_signals_as_they_were) {
  stile_node* node;
  STARVE_AND(stile_node_start(NULL, &node), assert_true(node == NULL && takes_signals()));
  stile_node_free(node);
}

TEST(a_connect_that_runs_out_of_memory_leaves_no_endpoint_behind) {
  // Enough of them for every table in the node to have to grow.
  enum { COUNT = 150 };
  stile_endpoint* endpoints[COUNT];
  for (int at = 0; at < COUNT; ++at) {
    STARVE(stile_node_connect(p->origin, stile_node_address(p->target), NULL, &endpoints[at]));
  }
  stile_snapshot* snapshot;
  STARVE(stile_node_snapshot(p->origin, &snapshot));
  assert_int_equal(snapshot->endpoint_count, COUNT + 1);
  stile_snapshot_free(snapshot);
  for (int at = 0; at < COUNT; ++at) stile_endpoint_free(endpoints[at]);
  OK(stile_add(p->endpoint, stile_handle_at(p->handle, COUNTER), 1, STILE_NO_TAG));
  OK(flushed(p));
}

TEST(regions_and_names_survive_running_out_of_memory) {
  stile_region* region;
  char *text, *found;
  STARVE(stile_node_register(p->target, p->inbox, 8, STILE_RIGHTS_ALL, NULL, &region));
  STARVE(stile_handle_format(stile_region_handle(region), &text));
  STARVE(stile_node_publish(p->target, "word", text));
  STARVE(stile_node_lookup(p->origin, stile_node_address(p->target), "word", &found));
  assert_string_equal(found, text);
  stile_text_free(found);
  stile_text_free(text);
  stile_region_free(region);
}

TEST(the_other_objects_survive_running_out_of_memory) {
  stile_config* config;
  stile_queue* queue;
  stile_shared_region* shared;
  stile_control_server* server;
  STARVE(stile_config_parse("[[lane]]\nlisten = '127.0.0.1:0'", NULL, &config));
  STARVE(stile_queue_new(NULL, &queue));
  STARVE(stile_shared_region_create("shared", 8, &shared));
  STARVE(stile_control_server_start(p->origin, "control", NULL, NULL, &server));
  STARVE(stile_node_inject(p->origin, &(stile_fault){STILE_FAULT_KILL}));
  stile_control_server_free(server);
  stile_shared_region_free(shared);
  stile_queue_free(queue);
  stile_config_free(config);
}
