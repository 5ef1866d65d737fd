#include "node/region_table.hpp"

#include <sodium.h>

#include <algorithm>
#include <mutex>
#include <thread>

namespace stile::node {

void Registration::announce_revocation() {
  revoked_ = true;
  doorbell_.ring();
}

// A pin lasts for one non-blocking system call or until a sleeper has woken, never across a
// wait for bytes.
void Registration::await_unpinned() const {
  while (pins_.load(std::memory_order_acquire) != 0) {
    std::this_thread::sleep_for(std::chrono::microseconds(10));
  }
}

void RegionTable::add(Registration& region) {
  for (;;) {
    randombytes_buf(&region.key, sizeof region.key);
    if (protocol::raw(region.key) < kReservedKeys) continue;
    const std::unique_lock lock(mutex_);
    if (regions_.emplace(region.key, &region).second) return;
  }
}

void RegionTable::replace(Registration& region) {
  const std::unique_lock lock(mutex_);
  regions_[region.key] = &region;
}

void RegionTable::revoke(Registration& region) {
  std::unique_lock lock(mutex_);
  const auto found = regions_.find(region.key);
  if (found != regions_.end() && found->second == &region) {
    regions_.erase(found);
    region.announce_revocation();
  }
  lock.unlock();
  region.await_unpinned();
}

// The lock keeps the regions from being destroyed meanwhile. Giving up a pin does not need it.
void RegionTable::clear() {
  const std::unique_lock lock(mutex_);
  for (const auto& [key, region] : regions_) region->announce_revocation();
  for (const auto& [key, region] : regions_) region->await_unpinned();
  regions_.clear();
}

protocol::RegionView* RegionTable::pin(RegionKey key) {
  const std::shared_lock lock(mutex_);
  const auto found = regions_.find(key);
  if (found == regions_.end()) return nullptr;
  found->second->pins_.fetch_add(1, std::memory_order_relaxed);
  return found->second;
}

void RegionTable::unpin(protocol::RegionView& region, bool signalled) {
  auto& registration = static_cast<Registration&>(region);
  if (signalled) registration.doorbell().ring();
  registration.pins_.fetch_sub(1, std::memory_order_release);
}

std::size_t RegionTable::size() const {
  const std::shared_lock lock(mutex_);
  return std::count_if(regions_.begin(), regions_.end(), [](const auto& entry) {
    return protocol::raw(entry.first) >= kReservedKeys;
  });
}

}  // namespace stile::node
