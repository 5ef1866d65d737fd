#include "node/grants/grant_table.hpp"

#include "node/grants/granted_ranges.hpp"

namespace stile::node {

GrantTable::Shard& GrantTable::shard_of(RegionKey key) const {
  return shards_[protocol::raw(key) % shards_.size()];
}

bool GrantTable::add(const std::shared_ptr<GrantedRanges>& grant) {
  Shard& shard = shard_of(grant->key);
  const std::lock_guard lock(shard.mutex);
  return shard.grants.emplace(grant->key, grant).second;
}

void GrantTable::remove(RegionKey key) {
  Shard& shard = shard_of(key);
  const std::lock_guard lock(shard.mutex);
  shard.grants.erase(key);
}

std::shared_ptr<GrantedRanges> GrantTable::find(RegionKey key) const {
  Shard& shard = shard_of(key);
  const std::lock_guard lock(shard.mutex);
  const auto found = shard.grants.find(key);
  return found == shard.grants.end() ? nullptr : found->second.lock();
}

}  // namespace stile::node
