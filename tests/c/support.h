// What every test of the C API starts with: two nodes, and an endpoint between them.
#pragma once

#include <setjmp.h>
#include <stdarg.h>
#include <stile.h>
#include <string.h>

// It needs some of the above.
#include <cmocka.h>

#define PIECE_BYTES 65536
#define PIECES 32
#define BLOCK_BYTES (PIECES * PIECE_BYTES)
#define COUNTER BLOCK_BYTES  // Its offset in the inbox.
#define PATIENCE_NS INT64_C(60000000000)

typedef struct inbox {
  uint8_t block[BLOCK_BYTES];
  uint64_t counter;
} inbox;

typedef struct pair {
  stile_node* origin;
  stile_node* target;
  inbox* inbox;
  stile_region* region;
  stile_handle handle;
  stile_endpoint* endpoint;
  char directory[64];  ///< Empty, and the working directory.
} pair;

/// A loopback address of this process's own. Once a node on it has gone, no other test's
/// node can be given its ports, and answer for it.
const char* private_host(void);

void add_test(const char* name, CMUnitTestFunction function);

/// Defines a test, whose body has the pair as `p`.
#define TEST(name)                                            \
  static void name(pair* p __attribute__((unused)));          \
  static void run_##name(void** state) {                      \
    name(*state);                                             \
  }                                                           \
  __attribute__((constructor)) static void add_##name(void) { \
    add_test(#name, run_##name);                              \
  }                                                           \
  static void name(pair* p __attribute__((unused)))

void check_status(stile_status got, stile_status wanted, const char* words, const char* file,
                  int line);
#define OK(call) check_status(call, STILE_OK, "", __FILE__, __LINE__)
/// The call gives `status`, and a message that has `words` in it.
#define FAILS(call, status, words) check_status(call, status, words, __FILE__, __LINE__)

#define REFUSED(call, words) FAILS(call, STILE_INVALID_ARGUMENT, words)
/// The function refuses a NULL among these arguments.
#define NEEDS(function, ...) REFUSED(function(__VA_ARGS__), #function " was given NULL")

/// Waits for the next completion in the node's own queue, which must have this tag.
stile_completion completion_of(stile_node* node, uint64_t tag);

/// Waits for all that the pair's endpoint has issued.
stile_status flushed(pair* p);

uint64_t counter_of(stile_node* node, const char* name);

/// Contents that differ from piece to piece and from seed to seed.
void fill(uint8_t* block, uint64_t seed);

void split(const uint8_t* block, stile_handle into, stile_piece pieces[PIECES]);
