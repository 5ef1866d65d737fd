// How the outcomes of operations reach the caller.
#pragma once

#include "stile/c/doorbell.h"
#include "stile/c/status.h"

STILE_BEGIN_C

/// In place of a tag: the operation has no completion of its own. Any other value,
/// 0 too, asks for one and comes back in it.
#define STILE_NO_TAG UINT64_MAX

typedef struct stile_completion {
  uint64_t tag;
  uint64_t value;       ///< For a fetching atomic that succeeded: the word as it was before.
  stile_status status;  ///< stile_endpoint_error() has the story behind anything but STILE_OK.
} stile_completion;

/// Completions of one or more endpoints. Nothing has to be polled for operations to
/// make progress, but while a million lie unread, tagged operations get STILE_TRY_AGAIN.
typedef struct stile_queue stile_queue;

/// Rings `doorbell`, unless NULL, when completions arrive. It must outlive the queue
/// and its endpoints.
stile_status stile_queue_new(stile_doorbell* doorbell, stile_queue** queue);
/// The queue's endpoints may outlive it.
void stile_queue_free(stile_queue* queue);

/// Takes what is there, up to `capacity`, and says how many.
size_t stile_queue_poll(const stile_queue* queue, stile_completion* completions, size_t capacity);

/// As stile_queue_poll(), but sleeps while there is nothing. 0 means that the time ran out.
/// With a timeout above zero, its start is a cancellation point: the only one in Stile.
size_t stile_queue_wait(const stile_queue* queue, stile_completion* completions, size_t capacity,
                        int64_t timeout_ns);

/// A descriptor for event loops, readable while the queue is not empty. It stays
/// the queue's: do not read or close it.
stile_status stile_queue_descriptor(const stile_queue* queue, int* descriptor);

STILE_END_C
