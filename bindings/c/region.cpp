#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

static_assert(same(STILE_RIGHTS_READ, Rights::read) && same(STILE_RIGHTS_WRITE, Rights::write) &&
              same(STILE_RIGHTS_ATOMIC, Rights::atomic) && same(STILE_RIGHTS_ALL, Rights::all));

stile_handle stile::c::to_c(const RegionHandle& handle) {
  return {static_cast<uint64_t>(handle.key), handle.size_bytes,
          static_cast<stile_rights>(handle.rights), handle.owner};
}

Result<Rights> stile::c::rights_from_c(stile_rights rights) {
  if (rights > STILE_RIGHTS_ALL) return fail(Errc::invalid_argument, "there are no such rights");
  return static_cast<Rights>(rights);
}

stile_remote stile_handle_at(stile_handle handle, uint64_t offset) {
  return {handle.key, offset, handle.owner};
}

stile_status stile_handle_parse(const char* text, stile_handle* handle) {
  return guard({text, handle}, [&] {
    return RegionHandle::parse(text).map([&](RegionHandle parsed) { *handle = to_c(parsed); });
  });
}

stile_status stile_handle_format(stile_handle handle, char** text) {
  return guard({cleared(text)}, [&] {
    return rights_from_c(handle.rights).and_then([&](Rights rights) {
      const RegionHandle converted{RegionKey{handle.key}, handle.size_bytes, rights, handle.owner};
      return hand_out_text(converted.to_string(), text);
    });
  });
}

stile_handle stile_region_handle(const stile_region* region) {
  return region != nullptr ? to_c(region->region.handle()) : stile_handle{};
}

void* stile_region_memory(const stile_region* region) {
  return region != nullptr ? region->region.memory().data() : nullptr;
}

stile_status stile_region_wait_until(const stile_region* region, uint64_t offset, uint64_t value,
                                     int64_t timeout_ns) {
  return guard({region}, [&] {
    return report_wait(region->region.wait_until(offset, value, timeout(timeout_ns)));
  });
}

stile_status stile_region_revoke(stile_region* region) {
  return guard({region}, [&] { return region->region.revoke(); });
}

void stile_region_free(stile_region* region) {
  delete region;
}
