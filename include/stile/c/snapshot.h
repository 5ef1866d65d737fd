// What a node is doing. stile/snapshot.hpp explains each counter and field.
#pragma once

#include "stile/c/status.h"

STILE_BEGIN_C

/// A total that only grows. They go by name so that new ones change no layout.
typedef struct stile_counter {
  const char* name;
  uint64_t value;
} stile_counter;

typedef int stile_lane_state;
enum {
  STILE_LANE_IDLE,        ///< Not connected, and nothing says that it could not be.
  STILE_LANE_CONNECTING,  ///< Dialled, and not yet welcomed.
  STILE_LANE_UP,
  STILE_LANE_SILENT,  ///< Connected but not delivering. Its work has moved to other lanes.
  STILE_LANE_DOWN,    ///< Its last connection, or attempt at one, failed.
  STILE_LANE_SLOW,    ///< It works, but so much worse than its siblings that it gets little work.
};

/// Such as "silent". The text is static.
const char* stile_lane_state_name(stile_lane_state state);

/// A lane that keeps failing is down once, however often it is redialled.
typedef int stile_lane_event;
enum {
  STILE_EVENT_CONNECTED,    ///< Routine: there was work for it.
  STILE_EVENT_CLOSED,       ///< Routine: it is no longer needed.
  STILE_EVENT_SILENT,       ///< Still connected, but its work has moved to other lanes.
  STILE_EVENT_DOWN,         ///< Its connection was lost, or cannot be made.
  STILE_EVENT_RECOVERED,    ///< It works again, having been silent, slow or down.
  STILE_EVENT_REPLACED,     ///< A new connection took over from one not seen to fail.
  STILE_EVENT_REFUSED,      ///< Something connected, and did not get through the handshake.
  STILE_EVENT_DAMAGED,      ///< Bytes changed on their way here, and are sent again.
  STILE_EVENT_PORT_DOWN,    ///< The lane's port on this machine has no carrier or no address.
  STILE_EVENT_PORT_UP,      ///< It has both again, or has another address.
  STILE_EVENT_PORT_SHARED,  ///< Its bytes may take the same card as another lane's.
  STILE_EVENT_SLOW,         ///< It works so much worse than its siblings that it gets little work.

  STILE_EVENT_NEIGHBOURS_FULL,  ///< The machine's table of neighbours is full, or nearly.
  STILE_EVENT_RDMA_FAILED,      ///< This end could not give a connection RDMA.
};

/// Such as "recovered". The text is static.
const char* stile_lane_event_name(stile_lane_event event);

/// Each wait is counted once: under the first bound that it does not exceed, or last.
typedef struct stile_histogram {
  const uint32_t* bounds_us;
  size_t bound_count;
  const uint64_t* counts;  ///< One more than there are bounds.
  double total_s;
} stile_histogram;

typedef struct stile_lane_snapshot {
  stile_lane_state state;
  bool fallback;
  uint32_t generation;
  uint64_t unacknowledged_operations;
  uint64_t sent_bytes;
  const char* last_error;     ///< Why its last connection ended; empty if none has.
  int own_lane;               ///< Which of this node's lanes dials it, or -1.
  uint64_t bytes_per_second;  ///< An estimate of what it can deliver, or 0.
  int64_t round_trip_ns;      ///< An estimate, or 0.
  unsigned streams;           ///< Its connections that are up.
} stile_lane_snapshot;

/// Who holds an endpoint's work back, on purpose.
typedef int stile_held;
enum {
  STILE_HELD_NO,
  STILE_HELD_BY_TARGET,  ///< It has no room for the next notification.
  STILE_HELD_BY_OWN_NODE,
};

/// Such as "by_target". The text is static.
const char* stile_held_name(stile_held held);

typedef struct stile_endpoint_snapshot {
  uint64_t id;
  const char* peer;
  uint64_t queued_operations;
  uint64_t unacknowledged_operations;
  stile_status error;
  const char* error_message;  ///< Empty while `error` is STILE_OK.
  const stile_lane_snapshot* lanes;
  size_t lane_count;
  stile_histogram fence_waits;
  stile_held held;
  int64_t held_for_ns;  ///< How long the present hold has lasted.
} stile_endpoint_snapshot;

typedef struct stile_inbound_lane_snapshot {
  stile_lane_state state;  ///< Idle, up or down: a target cannot see the others.
  uint32_t generation;
  uint64_t received_bytes;
} stile_inbound_lane_snapshot;

/// A peer's endpoint, as its target sees it.
typedef struct stile_origin_snapshot {
  uint64_t id;
  const char* peer;  ///< The first lane of its node's address.
  uint64_t connections;
  uint64_t held_operations;
  uint64_t kept_results;
  const stile_inbound_lane_snapshot* lanes;
  size_t lane_count;
  bool held;  ///< This node has no room for more of its notifications.
} stile_origin_snapshot;

/// One lane, over all the endpoints and origins that there have been.
typedef struct stile_lane_totals {
  uint64_t sent_bytes;
  uint64_t received_bytes;
  const uint64_t* changes;  ///< By stile_lane_event.
} stile_lane_totals;

typedef struct stile_rdma_snapshot {
  const char* device;    ///< With its port. Empty until that has been found.
  const char* fault;     ///< Why its last connection could not be set up, or empty.
  uint64_t connections;  ///< Its queue pairs.
  uint64_t failed_setups;
  uint64_t sent_bytes;
  uint64_t received_bytes;
  uint64_t copied_bytes;  ///< Of those, what the CPU then had to copy into place.
} stile_rdma_snapshot;

/// This machine's end of one lane. A text that does not apply is empty.
typedef struct stile_port_snapshot {
  bool up;
  bool fallback;
  bool bound;  ///< Its sockets are bound to the interface.
  const char* address;
  const char* interface_name;
  const char* fault;                ///< Why it is not up.
  const char* sharing;              ///< Why its bytes may take another lane's card.
  const stile_rdma_snapshot* rdma;  ///< NULL unless the lane has it.
} stile_port_snapshot;

/// From stile_node_snapshot(). It owns all that it points to, and may outlive the node.
typedef struct stile_snapshot {
  const stile_counter* counters;
  size_t counter_count;
  const stile_endpoint_snapshot* endpoints;
  size_t endpoint_count;
  const stile_origin_snapshot* origins;
  size_t origin_count;
  uint64_t regions;
  unsigned io_threads;  ///< The most that it may have.
  unsigned io_threads_started;
  int64_t started_at_unix_ns;
  const stile_lane_totals* lanes;
  size_t lane_count;
  stile_histogram fence_waits;
  /// Errors that have stuck to an endpoint, and rejected transfers, by stile_status, up to
  /// STILE_DEVICE_FAILED.
  const uint64_t* endpoint_errors;
  const stile_port_snapshot* ports;
  size_t port_count;
  uint64_t notifications;  ///< That wait to be taken.
} stile_snapshot;

/// Finds a counter, such as "reissued_bytes", or says STILE_NOT_FOUND.
stile_status stile_snapshot_counter(const stile_snapshot* snapshot, const char* name,
                                    uint64_t* value);

void stile_snapshot_free(stile_snapshot* snapshot);

STILE_END_C
