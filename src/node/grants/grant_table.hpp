// The node's grants, by key. They come and go with every request, so no one lock guards them all.
#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "stile/region.hpp"

namespace stile::node {

class GrantedRanges;

class GrantTable {
 public:
  /// False if its key is taken.
  [[nodiscard]] bool add(const std::shared_ptr<GrantedRanges>& grant);
  void remove(RegionKey key);
  [[nodiscard]] std::shared_ptr<GrantedRanges> find(RegionKey key) const;

 private:
  struct Shard {
    std::mutex mutex;
    std::unordered_map<RegionKey, std::weak_ptr<GrantedRanges>> grants;
  };

  [[nodiscard]] Shard& shard_of(RegionKey key) const;

  mutable std::array<Shard, 32> shards_;
};

}  // namespace stile::node
