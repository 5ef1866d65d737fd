#include "stile/region.hpp"

#include <optional>

#include "node/devices/copy_pump.hpp"
#include "node/regions/region_table.hpp"
#include "node/threads/task.hpp"

namespace stile {
namespace {

/// Nothing, if the region is revoked first.
std::optional<bool> sleep_until(const node::Registration& region, const std::uint64_t& counter,
                                std::uint64_t value, std::chrono::nanoseconds timeout) {
  const Instant start = node::clock_now();
  for (;;) {
    // In this order, a revocation is either seen here or has yet to ring.
    const std::uint32_t seen = region.doorbell().rings();
    if (region.is_revoked()) return std::nullopt;
    const bool reached = read_counter(counter) >= value;
    const Duration waited = node::clock_now() - start;
    if (reached || waited >= timeout) return reached;
    region.doorbell().wait(seen, timeout - waited);
  }
}

}  // namespace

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
  return {registration_->key, registration_->memory.size(), registration_->rights,
          registration_->table().owner()};
}

std::span<std::byte> Region::memory() const {
  return registration_->memory;
}

std::optional<int> Region::device() const {
  const node::CopyPump* const pump = registration_->pump();
  return pump != nullptr ? std::optional(pump->ordinal()) : std::nullopt;
}

Result<bool> Region::wait_until(std::uint64_t offset, std::uint64_t value,
                                std::chrono::nanoseconds timeout) const {
  if (registration_.inherited()) return Birth::refusal();
  node::Registration& region = *registration_;
  if (region.device != nullptr) {
    return fail(Errc::invalid_argument, "the region is on a GPU; keep counters in host memory");
  }
  if (offset > region.memory.size() || region.memory.size() - offset < sizeof value) {
    return fail(Errc::out_of_bounds, "the counter is not inside the region");
  }
  const std::byte* word = region.memory.data() + offset;
  if (reinterpret_cast<std::uintptr_t>(word) % sizeof value != 0) {
    return fail(Errc::misaligned, "the counter is not aligned to 8 bytes");
  }

  // The pin lasts through the sleep, since whoever revokes may then free the doorbell too.
  const auto revoked = [] { return fail(Errc::closed, "the region has been revoked"); };
  region.table().listen(region);
  if (!region.pin()) return revoked();
  const std::optional<bool> reached =
      sleep_until(region, *reinterpret_cast<const std::uint64_t*>(word), value, timeout);
  region.unpin(false);
  if (!reached) return revoked();
  return *reached;
}

Status Region::revoke() {
  if (!registration_.usable()) return {};
  registration_->table().revoke(*registration_);
  return registration_->is_quiet();
}

}  // namespace stile
