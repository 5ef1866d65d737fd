// Whole blocks, from any number of outboxes into one inbox. docs/inbox.md has the contract.
#pragma once

#include "stile/c/address.h"
#include "stile/c/doorbell.h"
#include "stile/c/node.h"
#include "stile/c/status.h"
#include "stile/c/transfers.h"

STILE_BEGIN_C

/// One pool of slots. A node has one at a time, and its end closes it.
typedef struct stile_inbox stile_inbox;

/// `memory`, unless NULL, has `slots` times `block_bytes` bytes for the slots. `doorbell`, unless
/// NULL, rings when a block arrives. Both must outlive the inbox, and the memory its blocks too.
stile_status stile_inbox_open(stile_node* node, size_t slots, size_t block_bytes, void* memory,
                              stile_doorbell* doorbell, stile_inbox** inbox);
/// The inbox that `stile agent` serves at that socket. It needs no node.
stile_status stile_inbox_attach(const char* socket, stile_inbox** inbox);
/// No more bytes land. Blocks that had arrived can still be received.
void stile_inbox_close(stile_inbox* inbox);
/// Closes it first, and reports on stderr any blocks that nobody has received. The others may
/// outlive it.
void stile_inbox_free(stile_inbox* inbox);

/// A block that has arrived, in its slot.
typedef struct stile_block stile_block;

/// Takes the oldest, and sleeps while there is none; a timeout of 0 polls. Gives STILE_TIMED_OUT,
/// or STILE_CLOSED once the inbox is and none is left.
stile_status stile_inbox_receive(const stile_inbox* inbox, int64_t timeout_ns, stile_block** block);

uint64_t stile_block_id(const stile_block* block);
stile_status stile_block_sender(const stile_block* block, stile_address* sender);
/// The bytes are the caller's until the block is released.
stile_status stile_block_data(const stile_block* block, void** data, size_t* size_bytes);
/// Frees its slot. After that, this and stile_block_data() give STILE_INVALID_ARGUMENT. No other
/// thread may be using the block.
stile_status stile_block_release(stile_block* block);
/// Releases it first, if need be.
void stile_block_free(stile_block* block);

/// One ordered stream of blocks, to one peer's inbox.
typedef struct stile_outbox stile_outbox;

/// `deadline_ns` is for how long the peer may be silent: two seconds or more, or 0 for two seconds.
/// `doorbell`, unless NULL, rings after each block is done, and must outlive the outbox.
stile_status stile_outbox_open(stile_node* node, const char* peer, int64_t deadline_ns,
                               stile_doorbell* doorbell, stile_outbox** outbox);
/// As stile_endpoint_set_priority().
stile_status stile_outbox_set_priority(stile_outbox* outbox, stile_priority priority);
/// Cancels what is unfinished. On return every block is done.
void stile_outbox_free(stile_outbox* outbox);

/// What becomes of one block. It may outlive its outbox.
typedef struct stile_delivery stile_delivery;

/// Returns at once. The bytes must not change until the block is done. `data` may be NULL if the
/// size is 0, and `delivery` if only a flush is to tell of the block.
STILE_NODISCARD stile_status stile_outbox_send(stile_outbox* outbox, const void* data,
                                               size_t size_bytes, uint64_t id,
                                               stile_delivery** delivery);
/// Sleeps until every block sent before it is done, or gives STILE_TIMED_OUT. Otherwise it gives
/// the first failure that no earlier flush has given.
stile_status stile_outbox_flush(stile_outbox* outbox, int64_t timeout_ns);
/// Sleeps until the receiver has released every block sent before it, or gives STILE_TIMED_OUT. If
/// some never will be, or that cannot be learnt, it gives why, and no later call speaks for them.
/// `count` gets how many are not known to have been released, and `ids` the oldest `capacity` of
/// them. Keep a block's bytes until then, to be able to send it again.
stile_status stile_outbox_flush_released(stile_outbox* outbox, int64_t timeout_ns, uint64_t* ids,
                                         size_t capacity, size_t* count);
/// STILE_TRANSFER_HELD while the inbox has no slot for it, and STILE_TRANSFER_DONE while it is
/// idle.
int stile_outbox_state(const stile_outbox* outbox);

/// Sleeps until it is done, and gives its outcome. After STILE_TIMED_OUT it goes on.
stile_status stile_delivery_wait(const stile_delivery* delivery, int64_t timeout_ns);
/// If it still awaits a slot, it is done at once. Otherwise it may yet arrive.
void stile_delivery_cancel(stile_delivery* delivery);
/// This does not cancel it.
void stile_delivery_free(stile_delivery* delivery);

STILE_END_C
