// Memory that an agent serves to its peers and that local programs map.
#pragma once

#include "stile/c/doorbell.h"
#include "stile/c/status.h"

STILE_BEGIN_C

/// A mapped file, usually under /dev/shm. A program that only opens one needs no
/// node, and starts no thread.
typedef struct stile_shared_region stile_shared_region;

/// Makes a file of zeros that only this user can open, and removes it when freed. A
/// region whose creator died is replaced; any other file at `path` is an error.
stile_status stile_shared_region_create(const char* path, uint64_t size_bytes,
                                        stile_shared_region** region);
/// Maps what another process created. One that a stranger may have planted gives
/// STILE_ACCESS_DENIED: shared_region.hpp has the rule.
stile_status stile_shared_region_open(const char* path, stile_shared_region** region);
/// Unmaps the memory, so first free any stile_region that serves it.
void stile_shared_region_free(stile_shared_region* region);

/// Offset 0 here is offset 0 of the region's handle.
void* stile_shared_region_memory(const stile_shared_region* region);
size_t stile_shared_region_size(const stile_shared_region* region);
stile_doorbell* stile_shared_region_doorbell(const stile_shared_region* region);

/// Reads the 64-bit counter at `offset`, as stile_read_counter() does.
stile_status stile_shared_region_counter(const stile_shared_region* region, uint64_t offset,
                                         uint64_t* value);

/// Sleeps until that counter is at least `value`, or STILE_TIMED_OUT.
stile_status stile_shared_region_wait_until(const stile_shared_region* region, uint64_t offset,
                                            uint64_t value, int64_t timeout_ns);

/// True once the creator has gone, however it went. The memory stays mapped but
/// nothing more will arrive in it: open the path again.
bool stile_shared_region_abandoned(const stile_shared_region* region);

STILE_END_C
