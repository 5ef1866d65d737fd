// Stile's C API (C99). Start with c/node.h and c/endpoint.h; docs/c.md has an example.
//
// What holds for every function:
// - One that can fail returns a stile_status, and stile_last_error() says more.
// - Results come back through its last arguments. On failure an object or a text
//   is set to NULL, and anything else is left alone.
// - NULL, where the comment does not allow it, gives STILE_INVALID_ARGUMENT. A
//   function that returns no status does nothing instead, and returns 0 or NULL.
// - Texts and arrays are copied, and are the caller's again on return. The memory
//   of regions, puts and gets is not.
// - Any number of threads may use an object at once, except a stile_config or a
//   stile_pages. None may be using it when it is freed.
#pragma once

#include "stile/c/address.h"
#include "stile/c/completion.h"
#include "stile/c/config.h"
#include "stile/c/control.h"
#include "stile/c/discovery.h"
#include "stile/c/doorbell.h"
#include "stile/c/endpoint.h"
#include "stile/c/fault.h"
#include "stile/c/grant.h"
#include "stile/c/inbox.h"
#include "stile/c/lane_watch.h"
#include "stile/c/metrics.h"
#include "stile/c/node.h"
#include "stile/c/notifications.h"
#include "stile/c/priority.h"
#include "stile/c/region.h"
#include "stile/c/registry.h"
#include "stile/c/shared_region.h"
#include "stile/c/snapshot.h"
#include "stile/c/status.h"
#include "stile/c/transfers.h"
#include "stile/c/weights.h"
