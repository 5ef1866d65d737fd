// Nodes by name, kept in etcd. docs/discovery.md has the whole story.
#pragma once

#include "stile/c/completion.h"
#include "stile/c/discovery.h"
#include "stile/c/endpoint.h"
#include "stile/c/node.h"
#include "stile/c/status.h"

STILE_BEGIN_C

/// Zero or NULL leaves a setting at its default.
typedef struct stile_registry_config {
  /// The members of one etcd cluster: "host:port", "http://host:port" or "https://host:port".
  const char* const* endpoints;
  size_t endpoint_count;
  const char* prefix;  ///< Of the names' keys; "/stile/".
  int64_t lease_s;     ///< How long a name outlives a node that dies or loses etcd; 10.
  int64_t timeout_ms;  ///< For one request to one endpoint; 2,000.

  // PEM files. With any of them, "host:port" means https.
  const char* ca_file;
  const char* cert_file;
  const char* key_file;
} stile_registry_config;

/// The calls on it wait for etcd, and give STILE_SYSTEM if no endpoint answers.
/// No operation ever waits for etcd.
typedef struct stile_registry stile_registry;

/// Checks the configuration, and talks to nobody.
stile_status stile_registry_open(const stile_registry_config* config, stile_registry** registry);
/// Its claims may outlive it.
void stile_registry_free(stile_registry* registry);

/// Finds the address that is registered under `name`, trying until the time runs out.
/// The error is that of the last try. Free the address with stile_text_free().
stile_status stile_registry_find(const stile_registry* registry, const char* name,
                                 int64_t timeout_ns, char** address);

/// Waits until the name is registered and its node answers and is sure of it, then does as
/// stile_node_connect(). The endpoint never reaches a node that has not claimed the name.
/// The last try can overrun the timeout by two seconds, or by `timeout_ms` if that is longer.
stile_status stile_registry_connect(const stile_registry* registry, stile_node* node,
                                    const char* name, int64_t timeout_ns, const stile_queue* queue,
                                    stile_endpoint** endpoint);

/// Every name under the prefix, with its address.
stile_status stile_registry_list(const stile_registry* registry, stile_listing** listing);

/// A node's hold on a name. A thread of its own renews the lease.
typedef struct stile_claim stile_claim;

/// Told, on that thread, whenever stile_claim_status() changes. It must not release or
/// free the claim.
typedef void (*stile_claim_changed)(void* context, stile_status status, const char* message);

/// Registers the node's address under `name`, or gives STILE_ACCESS_DENIED if a live
/// node holds it. `changed` may be NULL.
stile_status stile_registry_claim(const stile_registry* registry, stile_node* node,
                                  const char* name, stile_claim_changed changed, void* context,
                                  stile_claim** claim);

/// How the last renewal went: STILE_SYSTEM while etcd is away, STILE_ACCESS_DENIED once
/// another node has taken the name, STILE_CLOSED after a release or once the node has gone.
/// It never waits. To have a name again that was taken, claim it afresh.
stile_status stile_claim_status(const stile_claim* claim);

/// Withdraws the name, or leaves it to expire if etcd does not answer in time.
stile_status stile_claim_release(stile_claim* claim);

/// Releases it first.
void stile_claim_free(stile_claim* claim);

STILE_END_C
