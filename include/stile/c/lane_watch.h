// Hearing of each change in a node's lanes, as values or as log lines.
#pragma once

#include "stile/c/node.h"
#include "stile/c/snapshot.h"
#include "stile/c/status.h"

STILE_BEGIN_C

typedef struct stile_lane_change {
  stile_lane_event event;
  unsigned lane;
  bool inbound;  ///< The peer dialled it.
  /// The first lane of the peer's address. For a refusal, where the connection came from.
  const char* peer;
  uint32_t generation;
  const char* reason;  ///< Why it is down or was refused, or about a port; otherwise empty.
  int64_t at_unix_ns;
} stile_lane_change;

/// It owns all that it points to.
typedef struct stile_lane_changes {
  const stile_lane_change* changes;  ///< Oldest first.
  size_t count;
  uint64_t missed;  ///< Came after those, and found the queue full.
} stile_lane_changes;

void stile_lane_changes_free(stile_lane_changes* changes);

/// A bounded queue of changes. The node never waits for its reader, which may outlive it.
typedef struct stile_lane_watch stile_lane_watch;

/// What is wrong with the ports now, and then every change; the routine ones only if asked for.
stile_status stile_lane_watch_start(stile_node* node, bool routine, stile_lane_watch** watch);

/// Takes all that is there, and sleeps while there is nothing. A count of 0 means that
/// the time ran out, or that the watch is closed. STILE_NO_MEMORY may lose changes.
stile_status stile_lane_watch_wait(const stile_lane_watch* watch, int64_t timeout_ns,
                                   stile_lane_changes** changes);

/// Nothing more is queued, and waits no longer sleep.
void stile_lane_watch_close(stile_lane_watch* watch);
void stile_lane_watch_free(stile_lane_watch* watch);

typedef int stile_log_level;
enum {
  STILE_LOG_DEBUG = -1,   ///< Lanes that connect and close as work comes and goes.
  STILE_LOG_INFO = 0,     ///< Lanes that fall silent, recover or are replaced.
  STILE_LOG_WARNING = 1,  ///< Slow or dead lanes, dead or shared ports, refusals, damage.
};

/// Zero or NULL leaves a setting at its default.
typedef struct stile_lane_log_options {
  stile_log_level level;
  /// Called on the log's own thread, where it may take its time. By default, lines go to
  /// standard error.
  void (*sink)(void* context, stile_log_level level, const char* line);
  void* context;
  unsigned lines_per_period;  ///< For each lane and kind of event, over all peers; 5.
  int64_t period_ms;          ///< 10,000.
} stile_lane_log_options;

/// One line for each change, within a rate limit. Without one, a node logs nothing.
typedef struct stile_lane_log stile_lane_log;

/// `options` may be NULL. The log may outlive the node.
stile_status stile_lane_log_start(stile_node* node, const stile_lane_log_options* options,
                                  stile_lane_log** log);
/// Writes what is pending, and waits for that.
void stile_lane_log_free(stile_lane_log* log);

STILE_END_C
