// One ordered stream of operations on one peer's memory.
//
// No call here waits for the network. One that returns an error has issued nothing.
//
// Order. Operations between two fences may be applied in any order. Nothing issued
// after a fence is visible at the target, even in part, before everything issued
// before it.
//
// Completions come in the order of issue, for the operations that were given a tag.
// So a completion speaks for all that was issued before it, tagged or not: their
// buffers are the caller's again and, if it says STILE_OK, they were all applied.
// Until then a put's buffer must not change, and a get's must not be used.
//
// Errors stick. After the first operation that fails, every later one fails too,
// until a reset. If an operation is not applied, nothing fenced behind it is.
//
// An error need not mean "not applied". Only a rejection by the target does. After
// STILE_PEER_FAILED a put and the add behind it may both have landed, so do not just
// repeat the add, which would count twice. Reset, and then read the counter. So a call that
// the target stops part of the way through, by a revocation or at one entry of a batch,
// completes with STILE_CANCELLED, and only the endpoint's error names the rejection.
//
// Buffers may be on any CUDA device, each within one allocation (docs/gpu.md).
// Otherwise they must be host memory, readable for a put and writable for a get. As with
// memcpy(), nothing checks that: a stray pointer, or memory that is unmapped too soon,
// can end the process. A page that is slow to fault in holds up this endpoint for up to
// 30 s, and closing it for any time. Other endpoints wait about 0.1 s, once.
#pragma once

#include "stile/c/completion.h"
#include "stile/c/priority.h"
#include "stile/c/region.h"
#include "stile/c/status.h"

STILE_BEGIN_C

/// From stile_node_connect().
typedef struct stile_endpoint stile_endpoint;

/// Writes any number of bytes to the peer. With none, `from` may be NULL.
STILE_NODISCARD stile_status stile_put(stile_endpoint* endpoint, const void* from,
                                       size_t size_bytes, stile_remote to, uint64_t tag);

typedef struct stile_piece {
  const void* from;
  size_t size_bytes;
  stile_remote to;
} stile_piece;

/// Accepts a put for each of the pieces or for none, with one completion for the lot.
/// Each counts against the queue's depth, unless there are more than that: such a batch
/// takes none of the queue's room, but a second gets STILE_TRY_AGAIN until it has completed.
STILE_NODISCARD stile_status stile_put_batch(stile_endpoint* endpoint, const stile_piece* pieces,
                                             size_t count, uint64_t tag);

/// Reads any number of bytes from the peer. With none, `into` may be NULL.
STILE_NODISCARD stile_status stile_get(stile_endpoint* endpoint, void* into, size_t size_bytes,
                                       stile_remote from, uint64_t tag);

typedef struct stile_get_piece {
  void* into;
  size_t size_bytes;
  stile_remote from;
} stile_get_piece;

/// A batch of gets, on the same terms as one of puts. If it fails, any part of any of its
/// buffers may have been filled.
STILE_NODISCARD stile_status stile_get_batch(stile_endpoint* endpoint,
                                             const stile_get_piece* pieces, size_t count,
                                             uint64_t tag);

typedef int stile_atomic_op;
enum {
  STILE_ATOMIC_ADD,
  STILE_ATOMIC_SWAP,
  STILE_ATOMIC_COMPARE_SWAP,
  STILE_ATOMIC_AND,
  STILE_ATOMIC_OR,
  STILE_ATOMIC_XOR,
};

enum {
  /// The word has 32 bits, not 64. Only the low halves of the operands count.
  STILE_32_BITS = 1,
  /// Return the old value in the completion. Needs a tag.
  STILE_FETCH = 2,
  /// Apply it only after everything issued before it, and never if any of that fails.
  /// Unlike a fence it imposes no order on what follows, though that can wait behind it.
  STILE_RELEASE = 4,
};

/// A read-modify-write of one aligned word, in the target's byte order. It is atomic
/// with respect to every peer and to the target's own atomic instructions.
typedef struct stile_update {
  stile_atomic_op op;
  unsigned flags;  ///< Any of the three above.
  stile_remote at;
  uint64_t operand;
  uint64_t expected;  ///< Compare-and-swap stores `operand` if the word equals this.
} stile_update;

/// Applied exactly once, whatever happens to the lanes.
STILE_NODISCARD stile_status stile_atomic(stile_endpoint* endpoint, const stile_update* update,
                                          uint64_t tag);

// The usual atomics on 64-bit words. All but the first fetch, and so need a tag.
STILE_NODISCARD stile_status stile_add(stile_endpoint* endpoint, stile_remote at, uint64_t addend,
                                       uint64_t tag);
STILE_NODISCARD stile_status stile_fetch_add(stile_endpoint* endpoint, stile_remote at,
                                             uint64_t addend, uint64_t tag);
STILE_NODISCARD stile_status stile_swap(stile_endpoint* endpoint, stile_remote at, uint64_t value,
                                        uint64_t tag);
STILE_NODISCARD stile_status stile_compare_swap(stile_endpoint* endpoint, stile_remote at,
                                                uint64_t expected, uint64_t desired, uint64_t tag);

/// Orders what was issued before it ahead of what is issued after it. It takes
/// constant time, sends nothing and cannot fail.
void stile_fence(stile_endpoint* endpoint);

/// Completes once everything issued before it has, and so needs a tag. It orders nothing.
/// It is accepted even after an error, as the way to learn that buffers are free.
STILE_NODISCARD stile_status stile_flush(stile_endpoint* endpoint, uint64_t tag);

/// A get of nothing, which needs no region: it completes once the peer has answered it.
STILE_NODISCARD stile_status stile_ping(stile_endpoint* endpoint, uint64_t tag);

/// Cancels whatever is outstanding, clears the error and starts afresh with whichever
/// process has the peer's address now. New operations may follow at once. Once the
/// reset has completed with STILE_OK, nothing from before it lands, and its value is the
/// incarnation that answered. If that is another process, and writes are in doubt, it takes about
/// two seconds: see stile::Endpoint::reset(), which also has the one exception.
STILE_NODISCARD stile_status stile_endpoint_reset(stile_endpoint* endpoint, uint64_t tag);

/// For all of its work that has yet to leave, which keeps its order. It starts as normal.
stile_status stile_endpoint_set_priority(stile_endpoint* endpoint, stile_priority priority);

/// The error that has stuck, with its story in stile_last_error(), or STILE_OK. It is
/// set before its completion appears.
stile_status stile_endpoint_error(const stile_endpoint* endpoint);

/// The peer's address, as it was given. The text lives as long as the endpoint.
const char* stile_endpoint_peer(const stile_endpoint* endpoint);

/// Cancels whatever is outstanding and hangs up. On return every completion is in
/// its queue and every buffer is free. Later operations get STILE_CLOSED.
void stile_endpoint_close(stile_endpoint* endpoint);

/// Closes it first, which cancels its work. Wait for the last completion, or a flush's, before.
void stile_endpoint_free(stile_endpoint* endpoint);

STILE_END_C
