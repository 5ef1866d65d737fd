// Short messages that say what has arrived. docs/notifications.md has the contract.
#pragma once

#include "stile/c/address.h"
#include "stile/c/endpoint.h"
#include "stile/c/node.h"
#include "stile/c/status.h"

STILE_BEGIN_C

#define STILE_MAX_NOTIFICATION_BYTES 4096

typedef struct stile_notification {
  stile_address sender;  ///< stile_address_format() gives the text that stile_connect() takes.
  size_t size_bytes;
  uint8_t data[STILE_MAX_NOTIFICATION_BYTES];
} stile_notification;

/// Puts a copy of the bytes in the peer's queue of notifications: exactly once, after everything
/// issued before it, and never if any of that fails. While the peer has no room it waits, with all
/// that is issued after it, and does not fail. `data` may be NULL if the size is 0.
STILE_NODISCARD stile_status stile_notify(stile_endpoint* endpoint, const void* data,
                                          size_t size_bytes, uint64_t tag);

/// A node's one queue of notifications, from all its peers.
typedef struct stile_notifications stile_notifications;

/// Each handle shares that queue, and may outlive the node.
stile_status stile_notifications_open(const stile_node* node, stile_notifications** notifications);
void stile_notifications_free(stile_notifications* notifications);

/// Takes the oldest, and sleeps while there is none; a timeout of 0 polls. Gives STILE_TIMED_OUT,
/// or STILE_CLOSED once the node has gone and none is left.
stile_status stile_notifications_receive(const stile_notifications* notifications,
                                         int64_t timeout_ns, stile_notification* notification);

/// How many are waiting to be taken.
size_t stile_notifications_size(const stile_notifications* notifications);

/// A descriptor for event loops, readable while stile_notifications_receive() would not sleep. It
/// stays the queue's: do not read or close it.
stile_status stile_notifications_descriptor(const stile_notifications* notifications,
                                            int* descriptor);

STILE_END_C
