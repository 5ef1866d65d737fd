// A node's metrics, for Prometheus. docs/operations.md lists them.
#pragma once

#include "stile/c/node.h"
#include "stile/c/status.h"

STILE_BEGIN_C

/// Serves /metrics over HTTP, from a thread of its own, to anyone who can reach it.
typedef struct stile_metrics_server stile_metrics_server;

/// `listen` is "host:port", or a port alone, which is then on loopback; port 0 picks a
/// free one. Free the server before the node.
stile_status stile_metrics_server_start(const stile_node* node, const char* listen,
                                        stile_metrics_server** server);
/// Its "host:port". The text lives as long as the server.
const char* stile_metrics_server_address(const stile_metrics_server* server);
void stile_metrics_server_free(stile_metrics_server* server);

/// What a scrape would return now. Free it with stile_text_free().
stile_status stile_metrics_text(const stile_node* node, char** text);

STILE_END_C
