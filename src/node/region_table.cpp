#include "node/region_table.hpp"

#include <sodium.h>

#include <algorithm>
#include <mutex>
#include <thread>

namespace stile::node {

void Registration::announce_revocation() {
  if (!revoked_.exchange(true)) doorbell_.ring();
}

bool Registration::pin() {
  ++pins_;
  if (!revoked_) return true;
  unpin(false);
  return false;
}

void Registration::unpin(bool signalled) {
  if (signalled) doorbell_.ring();
  --pins_;
}

// A pin lasts for one non-blocking system call or until a sleeper has woken, never across a
// wait for bytes.
void Registration::await_unpinned() const {
  while (pins_ != 0) {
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
  if (found != regions_.end() && found->second == &region) regions_.erase(found);
  region.announce_revocation();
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

std::shared_ptr<Registration> RegionTable::find(RegionKey key) const {
  const std::shared_lock lock(mutex_);
  const auto found = regions_.find(key);
  return found == regions_.end() ? nullptr : found->second->shared_from_this();
}

std::size_t RegionTable::size() const {
  const std::shared_lock lock(mutex_);
  return std::count_if(regions_.begin(), regions_.end(), [](const auto& entry) {
    return protocol::raw(entry.first) >= kReservedKeys;
  });
}

protocol::RegionView* SessionRegions::pin(RegionKey key) {
  for (std::shared_ptr<Registration>& region : recent_) {
    if (!region || region->key != key) continue;
    if (region->pin()) return region.get();
    region.reset();
  }
  // What is found may be revoked before it is pinned, and have a successor by then.
  while (std::shared_ptr<Registration> region = table_.find(key)) {
    if (!region->pin()) continue;
    recent_.back() = std::exchange(recent_.front(), std::move(region));
    return recent_.front().get();
  }
  return nullptr;
}

void SessionRegions::unpin(protocol::RegionView& region, bool signalled) {
  auto& registration = static_cast<Registration&>(region);
  if (signalled && signalled_ == nullptr) {
    signalled_ = &registration;
  } else {
    registration.unpin(signalled && signalled_ != &registration);
  }
}

}  // namespace stile::node
