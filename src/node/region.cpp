#include "stile/region.hpp"

#include "node/region_table.hpp"
#include "node/scheduler.hpp"

namespace stile {

Region::Region(std::shared_ptr<node::Registration> registration)
    : registration_(std::move(registration)) {}

Region& Region::operator=(Region&& other) noexcept {
  if (this != &other) {
    revoke();
    registration_ = std::move(other.registration_);
  }
  return *this;
}

Region::~Region() {
  revoke();
}

RegionHandle Region::handle() const {
  return {registration_->key, registration_->memory.size(), registration_->rights};
}

std::span<std::byte> Region::memory() const {
  return registration_->memory;
}

Result<bool> Region::wait_until(std::uint64_t offset, std::uint64_t value,
                                std::chrono::nanoseconds timeout) const {
  node::Registration& region = *registration_;
  if (offset > region.memory.size() || region.memory.size() - offset < sizeof value) {
    return fail(Errc::out_of_bounds, "the counter is not inside the region");
  }
  const std::byte* word = region.memory.data() + offset;
  if (reinterpret_cast<std::uintptr_t>(word) % sizeof value != 0) {
    return fail(Errc::misaligned, "the counter is not aligned to 8 bytes");
  }

  const Instant start = node::clock_now();
  for (;;) {
    // Another thread may revoke the region and free its memory while we sleep.
    if (region.table().pin(region.key) == nullptr) {
      return fail(Errc::closed, "the region has been revoked");
    }
    const std::uint32_t seen = region.doorbell().rings();
    const bool reached = read_counter(*reinterpret_cast<const std::uint64_t*>(word)) >= value;
    region.table().unpin(region, false);
    const Duration waited = node::clock_now() - start;
    if (reached || waited >= timeout) return reached;
    region.doorbell().wait(seen, timeout - waited);
  }
}

void Region::revoke() {
  if (registration_) registration_->table().revoke(*registration_);
}

}  // namespace stile
