// Looking into a running node, and breaking its lanes, from another local process.
// This is what `stile status` and `stile fault` talk to.
#pragma once

#include "stile/c/fault.h"
#include "stile/c/node.h"
#include "stile/c/status.h"

STILE_BEGIN_C

/// Serves one node on a Unix socket, to this user and root, from a thread of its own.
typedef struct stile_control_server stile_control_server;

/// Told, on the server's thread, of every request that changed the node.
typedef void (*stile_audit)(void* context, const char* request);

/// A socket that nobody listens on is replaced; anything else at `socket` is an error.
/// `audit` may be NULL. Free the server before the node.
stile_status stile_control_server_start(stile_node* node, const char* socket, stile_audit audit,
                                        void* context, stile_control_server** server);
/// Removes the socket.
void stile_control_server_free(stile_control_server* server);

// The client's side. Each call is one connection, and gives up after five seconds of silence.

/// The node's address and snapshot, as JSON. Free it with stile_text_free().
stile_status stile_control_status(const char* socket, char** json);
stile_status stile_control_inject(const char* socket, const stile_fault* fault);
stile_status stile_control_clear_faults(const char* socket);

STILE_END_C
