// A node: the agent that serves this process's memory, and the source of endpoints.
#pragma once

#include "stile/c/completion.h"
#include "stile/c/config.h"
#include "stile/c/doorbell.h"
#include "stile/c/endpoint.h"
#include "stile/c/fault.h"
#include "stile/c/region.h"
#include "stile/c/snapshot.h"
#include "stile/c/status.h"

STILE_BEGIN_C

/// Its own threads apply what peers send; the application takes no part. It does
/// not survive fork(): in the child, calls on it and on all that came from it give
/// STILE_CLOSED or do nothing, and freeing them there does nothing to the parent.
typedef struct stile_node stile_node;

/// Listens on every lane and starts the I/O threads. A NULL `config` means the defaults.
stile_status stile_node_start(const stile_config* config, stile_node** node);

/// Closes its endpoints and stops all access to its regions. Each of those must still
/// be freed, before this or after.
void stile_node_free(stile_node* node);

/// What peers pass to stile_node_connect(). The text lives as long as the node. A later
/// call gives another if a lane that is named by interface or subnet has got an address since.
const char* stile_node_address(const stile_node* node);

/// Opens `memory` to whoever learns the region's handle. The memory, and `doorbell`
/// unless it is NULL, must stay valid until the region is revoked. Memory that is not
/// writable can be given STILE_RIGHTS_READ alone; stile_region says what else is required.
stile_status stile_node_register(stile_node* node, void* memory, size_t size_bytes,
                                 stile_rights rights, stile_doorbell* doorbell,
                                 stile_region** region);

/// The same, but peers call its first byte `first_offset`: give its address, and they can
/// use this process's pointers as offsets.
stile_status stile_node_register_at(stile_node* node, void* memory, size_t size_bytes,
                                    stile_rights rights, stile_doorbell* doorbell,
                                    uint64_t first_offset, stile_region** region);

/// Pins host or GPU memory for the lanes whose RDMA is "direct" (docs/rdma.md), and does nothing if
/// there are none. If it is `readable`, puts from it go by RDMA, and any admitted peer can read all
/// of it. It must stay mapped to the same pages until the exposure is freed. A region needs none.
typedef struct stile_exposure stile_exposure;
stile_status stile_node_expose(stile_node* node, void* memory, size_t size_bytes, bool readable,
                               stile_exposure** exposure);
void stile_exposure_free(stile_exposure* exposure);

/// Returns at once; lanes connect when there is work for them. Every call makes a
/// new endpoint. Its completions go to `queue`, or to the node's own if that is NULL.
/// Given one lane's numeric "host:port", it learns the peer's others as it connects, unless a
/// relay or NAT is in between.
stile_status stile_node_connect(stile_node* node, const char* peer, const stile_queue* queue,
                                stile_endpoint** endpoint);

/// The node's own queue, which is freed with it.
const stile_queue* stile_node_queue(const stile_node* node);

/// Posts a short text, usually a region's handle, for every admitted peer to look up.
/// An empty value withdraws the name. All entries share 16 KiB.
stile_status stile_node_publish(stile_node* node, const char* name, const char* value);

/// Replaces the keys of a node that has one, with 1 to 8. It dials with the first, and accepts them
/// all. Connections made with any other are closed, and their work is sent again on new ones.
stile_status stile_node_set_keys(stile_node* node, const stile_cluster_key* keys, size_t count);

/// A disabled lane is down, and its work moves to the others. The last that is up is refused.
stile_status stile_node_set_lane_enabled(stile_node* node, unsigned lane, bool enabled);

/// Prepares to stop, for good: this node and its peers refuse new work between them, and this waits
/// for what they had accepted. After STILE_TRY_AGAIN, another call goes on waiting.
stile_status stile_node_drain(stile_node* node, int64_t timeout_ns);

/// The fault is in force when this returns.
stile_status stile_node_inject(stile_node* node, const stile_fault* fault);
stile_status stile_node_clear_faults(stile_node* node);

stile_status stile_node_snapshot(const stile_node* node, stile_snapshot** snapshot);

STILE_END_C
