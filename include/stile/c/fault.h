// Breaking lanes on purpose, underneath the handshake and the protocol.
#pragma once

#include "stile/c/status.h"

STILE_BEGIN_C

typedef int stile_fault_action;
enum {
  STILE_FAULT_STALL,  ///< The lane holds its bytes, in mid-frame too, then delivers them.
  STILE_FAULT_DROP,   ///< The lane silently loses everything.
  STILE_FAULT_KILL,   ///< The connection is reset, and cannot be made again for the duration.
};

/// Which bytes a stall or drop affects, seen from the node that injects it.
typedef int stile_fault_direction;
enum { STILE_FAULT_BOTH, STILE_FAULT_SENT, STILE_FAULT_RECEIVED };

#define STILE_ALL_LANES (-1)

typedef struct stile_fault {
  stile_fault_action action;
  const char* peer;  ///< Its address, or NULL for all peers.
  int lane;          ///< Or STILE_ALL_LANES.
  /// STILE_FOREVER lasts until faults are cleared. A kill of 0 resets the connections once.
  int64_t duration_us;
  stile_fault_direction direction;
  uint64_t after_bytes;  ///< A stall or drop lets this many pass first, on each connection.
} stile_fault;

STILE_END_C
