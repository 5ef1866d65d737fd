// Sleeping until a counter moves.
#pragma once

#include "stile/c/status.h"

STILE_BEGIN_C

/// Reads an aligned counter that peers add to. Once it shows a value, everything that
/// was fenced before the add that made it is visible to this thread.
uint64_t stile_read_counter(const uint64_t* counter);

/// Rung after remote atomics are applied to a region, or completions arrive in a
/// queue. Give several of them the same doorbell, and one thread can sleep on them
/// all. All zeros is a valid doorbell, also in memory that processes share.
///
///     for (;;) {
///       uint32_t seen = stile_doorbell_rings(&doorbell);
///       if (!found_work()) stile_doorbell_wait(&doorbell, seen, timeout_ns);
///     }
typedef struct stile_doorbell {
  uint32_t opaque;
} stile_doorbell;

/// Changes with every ring. Read it before looking for work.
uint32_t stile_doorbell_rings(const stile_doorbell* doorbell);

/// Sleeps until stile_doorbell_rings() differs from `seen`, or STILE_TIMED_OUT.
stile_status stile_doorbell_wait(stile_doorbell* doorbell, uint32_t seen, int64_t timeout_ns);

/// Sleeps until `*counter` is at least `value`, or STILE_TIMED_OUT.
stile_status stile_doorbell_wait_until(stile_doorbell* doorbell, const uint64_t* counter,
                                       uint64_t value, int64_t timeout_ns);

/// Wakes every sleeper. Makes no system call when there is none.
void stile_doorbell_ring(stile_doorbell* doorbell);

STILE_END_C
