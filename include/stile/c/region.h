// Memory that peers may use, and the handles by which they name it.
#pragma once

#include "stile/c/status.h"

STILE_BEGIN_C

typedef unsigned stile_rights;
enum {
  STILE_RIGHTS_READ = 1,    ///< get
  STILE_RIGHTS_WRITE = 2,   ///< put
  STILE_RIGHTS_ATOMIC = 4,  ///< every atomic, the fetching ones too
  STILE_RIGHTS_ALL = 7,
};

/// One byte of a peer's memory.
typedef struct stile_remote {
  uint64_t key;
  uint64_t offset;
  uint64_t owner;  ///< As in stile_handle.
} stile_remote;

/// What a peer needs in order to use a region. As text:
/// "9f3c2a7be01d4c55:2097152:rwa@51e07c3d9a2b6f48".
/// The size and rights are for the peer's information; only the target enforces them.
typedef struct stile_handle {
  uint64_t key;  ///< Whoever knows it has the region's rights.
  uint64_t size_bytes;
  stile_rights rights;
  /// The incarnation of the process that has the region. Zero stands for the endpoint's peer.
  uint64_t owner;
} stile_handle;

stile_remote stile_handle_at(stile_handle handle, uint64_t offset);
stile_status stile_handle_parse(const char* text, stile_handle* handle);
/// Free the text with stile_text_free().
stile_status stile_handle_format(stile_handle handle, char** text);

/// A registration of the caller's own memory, from stile_node_register().
///
/// The memory is not pinned, unless a lane's RDMA is direct (see stile_node_expose()).
/// Until it is revoked it must stay mapped, and as readable and
/// writable as its rights need: after an munmap(), an mprotect() or the truncation of its
/// file, a peer's operation is rejected, or reaches whatever has been mapped there since.
/// Registering installs a handler for SIGSEGV and SIGBUS, which passes on all other faults.
/// The memory's page faults should be quick. With
/// swap, a file on disk or NFS or userfaultfd, an endpoint whose work
/// needs a slow page waits for up to 30 s, and then gets STILE_PEER_FAILED. Revoking waits
/// for the page too, and a snapshot may. Other peers wait about 0.1 s, once
/// (docs/limits.md). Fault such memory in and mlock() it first.
typedef struct stile_region stile_region;

stile_handle stile_region_handle(const stile_region* region);
/// Its size is in the handle.
void* stile_region_memory(const stile_region* region);

/// Sleeps until remote atomics have brought the 64-bit counter at `offset` to `value`
/// or above, or STILE_TIMED_OUT. Revoking the region ends the wait with STILE_CLOSED.
/// The offset is from the region's first byte, whatever peers call that.
stile_status stile_region_wait_until(const stile_region* region, uint64_t offset, uint64_t value,
                                     int64_t timeout_ns);

/// Once this returns, the memory is never touched under this key again. It waits
/// for copies that are under way, never for the network. It gives STILE_OK, or
/// STILE_DEVICE_FAILED if a GPU that has hung may yet finish a copy.
stile_status stile_region_revoke(stile_region* region);

/// Revokes it first. The memory stays the caller's.
void stile_region_free(stile_region* region);

STILE_END_C
