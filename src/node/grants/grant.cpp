#include "stile/grant.hpp"

#include <fmt/core.h>

#include "node/grants/granted_ranges.hpp"
#include "os/uncancellable.hpp"

namespace stile {

bool Region::is_revoked() const {
  return registration_.inherited() || registration_->is_revoked();
}

Result<Grant> Region::grant(std::span<const ByteRange> ranges, std::optional<Rights> rights) const {
  const os::Uncancellable uncancellable;
  if (registration_.inherited()) return Birth::refusal();
  const node::Registration& region = *registration_;
  if (region.is_revoked()) return fail(Errc::closed, "the region has been revoked");
  const Rights implied =
      allows(region.rights, Rights::atomic) ? Rights::blind_atomic : Rights::none;
  if (rights && !allows(region.rights | implied, *rights)) {
    return fail(Errc::invalid_argument, "a grant cannot have a right that its region lacks");
  }
  for (const ByteRange& range : ranges) {
    // What lies before the region wraps around, to beyond its end.
    const std::uint64_t offset = range.offset - region.first_offset;
    if (offset <= region.memory.size() && range.size_bytes <= region.memory.size() - offset) {
      continue;
    }
    return fail(Errc::out_of_bounds,
                fmt::format("range {} of the grant, {} bytes at offset {}, is not inside the "
                            "region's {} bytes at offset {}",
                            &range - ranges.data(), range.size_bytes, range.offset,
                            region.memory.size(), region.first_offset));
  }
  RegionHandle narrowed = handle();
  narrowed.rights = rights.value_or(region.rights);
  auto granted = node::GrantedRanges::open(registration_.share(), ranges, narrowed.rights);
  narrowed.key = granted->key;
  return Grant(std::move(granted), narrowed);
}

Grant::Grant(std::shared_ptr<node::GrantedRanges> ranges, const RegionHandle& handle)
    : ranges_(std::move(ranges)), handle_(handle) {}

Grant& Grant::operator=(Grant&& other) noexcept {
  if (this != &other) {
    revoke();
    ranges_ = std::move(other.ranges_);
    handle_ = other.handle_;
  }
  return *this;
}

Grant::~Grant() {
  revoke();
}

Status Grant::revoke() {
  if (!ranges_.usable()) return {};
  ranges_->revoke();
  return ranges_->region().is_quiet();
}

bool Grant::try_revoke() {
  return !ranges_.usable() || (ranges_->try_revoke() && ranges_->region().is_quiet());
}

std::chrono::steady_clock::time_point Grant::advanced_at() const {
  return ranges_->advanced_at();
}

}  // namespace stile
