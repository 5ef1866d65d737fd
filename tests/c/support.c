#include "support.h"

#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

const char* private_host(void) {
  static char host[16];
  const unsigned pid = (unsigned)getpid();
  sprintf(host, "127.%u.%u.1", 1 + pid / 256 % 254, pid % 256);
  return host;
}

static int set_up(void** state) {
  pair* p = calloc(1, sizeof *p);
  *state = p;
  strcpy(p->directory, "/tmp/stile-c-XXXXXX");
  assert_non_null(mkdtemp(p->directory));
  assert_int_equal(chdir(p->directory), 0);

  p->inbox = calloc(1, sizeof *p->inbox);
  OK(stile_node_start(NULL, &p->origin));
  stile_config* config;
  OK(stile_config_on_host(private_host(), &config));
  OK(stile_node_start(config, &p->target));
  stile_config_free(config);
  OK(stile_node_register(p->target, p->inbox, sizeof *p->inbox, STILE_RIGHTS_ALL, NULL,
                         &p->region));
  p->handle = stile_region_handle(p->region);
  OK(stile_node_connect(p->origin, stile_node_address(p->target), NULL, &p->endpoint));
  return 0;
}

static int tear_down(void** state) {
  pair* p = *state;
  stile_endpoint_free(p->endpoint);
  stile_region_free(p->region);
  stile_node_free(p->origin);
  stile_node_free(p->target);
  const int left_files = rmdir(p->directory);
  free(p->inbox);
  free(p);
  return left_files;
}

static struct CMUnitTest tests[64];
static size_t test_count;

void add_test(const char* name, CMUnitTestFunction function) {
  if (test_count == sizeof tests / sizeof *tests) abort();
  tests[test_count++] = (struct CMUnitTest){name, function, set_up, tear_down, NULL};
}

/// Runs the test that is named, or all of them.
int main(int argc, char** argv) {
  if (argc == 1) return _cmocka_run_group_tests(argv[0], tests, test_count, NULL, NULL);
  for (size_t at = 0; at < test_count; ++at) {
    if (strcmp(tests[at].name, argv[1]) != 0) continue;
    return _cmocka_run_group_tests(argv[0], &tests[at], 1, NULL, NULL);
  }
  fprintf(stderr, "there is no test named %s\n", argv[1]);
  return 2;
}

void check_status(stile_status got, stile_status wanted, const char* words, const char* file,
                  int line) {
  if (got == wanted && strstr(stile_last_error(), words) != NULL) return;
  print_error("wanted %s \"%s\", got %s \"%s\"\n", stile_status_name(wanted), words,
              stile_status_name(got), stile_last_error());
  _fail(file, line);
}

stile_completion completion_of(stile_node* node, uint64_t tag) {
  stile_completion completion;
  assert_int_equal(stile_queue_wait(stile_node_queue(node), &completion, 1, PATIENCE_NS), 1);
  assert_int_equal(completion.tag, tag);
  return completion;
}

stile_status flushed(pair* p) {
  const uint64_t tag = 0xf1005;
  OK(stile_flush(p->endpoint, tag));
  return completion_of(p->origin, tag).status;
}

uint64_t counter_of(stile_node* node, const char* name) {
  stile_snapshot* snapshot;
  uint64_t value = 0;
  OK(stile_node_snapshot(node, &snapshot));
  OK(stile_snapshot_counter(snapshot, name, &value));
  stile_snapshot_free(snapshot);
  return value;
}

void fill(uint8_t* block, uint64_t seed) {
  for (uint64_t at = 0; at < BLOCK_BYTES; at += sizeof at) {
    const uint64_t word = (at + (seed << 32) + 1) * UINT64_C(0x9e3779b97f4a7c15);
    memcpy(block + at, &word, sizeof word);
  }
}

void split(const uint8_t* block, stile_handle into, stile_piece pieces[PIECES]) {
  for (size_t piece = 0; piece < PIECES; ++piece) {
    const size_t at = piece * PIECE_BYTES;
    pieces[piece] = (stile_piece){block + at, PIECE_BYTES, stile_handle_at(into, at)};
  }
}
