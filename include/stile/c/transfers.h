// A request's pages, pushed or pulled as one piece of work, with one outcome. docs/transfers.md
// has the contract.
#pragma once

#include "stile/c/doorbell.h"
#include "stile/c/node.h"
#include "stile/c/priority.h"
#include "stile/c/region.h"
#include "stile/c/status.h"

STILE_BEGIN_C

/// A list of pages, all in this process or all in one peer. A transfer sees only their bytes, in
/// order. While one thread adds to it, no other may use it.
typedef struct stile_pages stile_pages;

stile_status stile_pages_new(stile_pages** pages);
void stile_pages_free(stile_pages* pages);

/// One page of this process's memory. Only a pull writes to it.
STILE_NODISCARD stile_status stile_pages_add_local(stile_pages* pages, void* memory,
                                                   size_t size_bytes);
STILE_NODISCARD stile_status stile_pages_add_remote(stile_pages* pages, stile_remote at,
                                                    uint64_t size_bytes);

/// Equal parts of a page, at a stride.
typedef struct stile_slices {
  uint64_t offset_bytes;  ///< Of the first, in the page.
  uint64_t size_bytes;
  uint64_t stride_bytes;  ///< From one to the next. 0 is `size_bytes`.
  uint64_t count;
} stile_slices;

/// Memory that is divided into equal pages: as many as fit.
typedef struct stile_page_pool {
  void* memory;                ///< Its start, if it is this process's. Otherwise NULL.
  const stile_remote* remote;  ///< Its start, if it is a peer's. Otherwise NULL.
  uint64_t size_bytes;
  uint64_t page_bytes;
  uint64_t stride_bytes;       ///< From one page to the next. 0 is `page_bytes`.
  const stile_slices* slices;  ///< What an index names of its page. NULL is all of it.
} stile_page_pool;

/// Adds pages of a pool by their indices: `count` integers of `width_bytes` each, which is 1, 2, 4
/// or 8. If one is not in the pool, none is added.
STILE_NODISCARD stile_status stile_pages_add_indexed(stile_pages* pages,
                                                     const stile_page_pool* pool,
                                                     const void* indices, size_t count,
                                                     size_t width_bytes, bool is_signed);

/// Runs any number of independent transfers, to any peers.
typedef struct stile_transfers stile_transfers;

/// `node` must exist whenever a transfer is started. `doorbell`, unless NULL, rings after each is
/// done, and must outlive `transfers`.
stile_status stile_transfers_new(stile_node* node, stile_doorbell* doorbell,
                                 stile_transfers** transfers);
/// Cancels what is unfinished. On return every transfer is done.
void stile_transfers_free(stile_transfers* transfers);

typedef struct stile_transfer_options {
  /// Unless NULL, up to 4 KiB for the peer's notifications, sent once every page has landed.
  const void* notify;
  size_t notify_bytes;
  /// For how long the peer may be silent: two seconds or more. 0 is two seconds.
  int64_t deadline_ns;
  /// Unless NULL, a recorded CUevent or cudaEvent_t, for a transfer with pages on a GPU. It starts
  /// once that has fired. The event must last until the transfer is done.
  void* after;
  stile_priority priority;  ///< 0 is normal.
  /// Unless NULL, up to 128 bytes of UTF-8 for `stile transfers`, such as a request's id.
  const char* label;
} stile_transfer_options;

/// It may outlive its stile_transfers.
typedef struct stile_transfer stile_transfer;

/// Writes local pages to the peer's, and returns at once. The lists are copied, but the memory is
/// in use until the transfer is done. `options` may be NULL.
STILE_NODISCARD stile_status stile_push(stile_transfers* transfers, const char* peer,
                                        const stile_pages* from, const stile_pages* to,
                                        const stile_transfer_options* options,
                                        stile_transfer** transfer);
/// Reads the peer's pages into local ones, on the same terms.
STILE_NODISCARD stile_status stile_pull(stile_transfers* transfers, const char* peer,
                                        const stile_pages* from, const stile_pages* to,
                                        const stile_transfer_options* options,
                                        stile_transfer** transfer);

/// Sleeps until it is done, and gives its outcome. After STILE_TIMED_OUT it goes on.
stile_status stile_transfer_wait(const stile_transfer* transfer, int64_t timeout_ns);
/// Sends no more of it, and returns at once. Its memory is still in use until it is done.
void stile_transfer_cancel(stile_transfer* transfer);

enum {
  STILE_TRANSFER_MOVING = 0,
  STILE_TRANSFER_HELD = 1,      ///< By its event, or the peer has no room for its notification.
  STILE_TRANSFER_RETRYING = 2,  ///< The peer is silent, and the deadline has not passed.
  STILE_TRANSFER_DONE = 3,
};
int stile_transfer_state(const stile_transfer* transfer);
/// How many of its bytes, from the first on, are known to have landed.
uint64_t stile_transfer_landed_bytes(const stile_transfer* transfer);

/// Where a transfer's time went, so far. docs/diagnosis.md defines each part.
typedef struct stile_transfer_stats {
  int64_t queued_ns;
  int64_t held_ns;
  int64_t moving_ns;
  int64_t retrying_ns;
  uint64_t resent_bytes;
  size_t lane_count;
  uint64_t lane_bytes[16];  ///< By the lane's place in the peer's address.
} stile_transfer_stats;
stile_status stile_transfer_get_stats(const stile_transfer* transfer, stile_transfer_stats* stats);

/// This does not cancel it.
void stile_transfer_free(stile_transfer* transfer);

STILE_END_C
