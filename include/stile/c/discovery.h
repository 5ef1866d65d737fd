// Learning about a peer from the peer itself. These calls wait for the network: two
// seconds, and then STILE_PEER_FAILED, if it does not answer.
#pragma once

#include "stile/c/node.h"
#include "stile/c/status.h"

STILE_BEGIN_C

/// Learns a peer's whole address from the "host:port" of any one lane. The host may be
/// a name. That lane must be up. Given several of one node's, joined by commas, one must be.
/// Free the address with stile_text_free().
stile_status stile_node_resolve(stile_node* node, const char* host_port, char** address);

/// One thing that a peer has published. Free the value with stile_text_free().
stile_status stile_node_lookup(stile_node* node, const char* peer, const char* name, char** value);

typedef struct stile_entry {
  const char* name;
  const char* value;
} stile_entry;

/// Texts in the order of their names. It owns all that it points to.
typedef struct stile_listing {
  const stile_entry* entries;
  size_t count;
} stile_listing;

/// Everything that a peer has published, as it was at one moment.
stile_status stile_node_published(stile_node* node, const char* peer, stile_listing** listing);

void stile_listing_free(stile_listing* listing);

STILE_END_C
