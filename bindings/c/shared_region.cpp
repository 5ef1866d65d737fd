#include "stile/shared_region.hpp"

#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

struct stile_shared_region {
  SharedRegion shared;
};

stile_status stile_shared_region_create(const char* path, uint64_t size_bytes,
                                        stile_shared_region** region) {
  return guard({path, cleared(region)},
               [&] { return hand_out(SharedRegion::create(path, size_bytes), region); });
}

stile_status stile_shared_region_open(const char* path, stile_shared_region** region) {
  return guard({path, cleared(region)}, [&] { return hand_out(SharedRegion::open(path), region); });
}

void stile_shared_region_free(stile_shared_region* region) {
  delete region;
}

void* stile_shared_region_memory(const stile_shared_region* region) {
  return region != nullptr ? region->shared.memory().data() : nullptr;
}

size_t stile_shared_region_size(const stile_shared_region* region) {
  return region != nullptr ? region->shared.memory().size() : 0;
}

stile_doorbell* stile_shared_region_doorbell(const stile_shared_region* region) {
  if (region == nullptr) return nullptr;
  return reinterpret_cast<stile_doorbell*>(&region->shared.doorbell());
}

stile_status stile_shared_region_counter(const stile_shared_region* region, uint64_t offset,
                                         uint64_t* value) {
  return guard({region, value}, [&] {
    return region->shared.counter(offset).map([&](uint64_t read) { *value = read; });
  });
}

stile_status stile_shared_region_wait_until(const stile_shared_region* region, uint64_t offset,
                                            uint64_t value, int64_t timeout_ns) {
  return guard({region}, [&] {
    return report_wait(region->shared.wait_until(offset, value, timeout(timeout_ns)));
  });
}

bool stile_shared_region_abandoned(const stile_shared_region* region) {
  return region != nullptr && region->shared.abandoned();
}
