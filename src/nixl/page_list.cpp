#include "nixl/page_list.hpp"

#include <algorithm>

namespace stile::nixl {

void PageList::add(const Registration& memory, std::uint64_t address, std::uint64_t size_bytes) {
  if (size_bytes == 0) return;
  const std::uint64_t index = (address - memory.address) / size_bytes;
  const std::uint64_t skipped = (address - memory.address) % size_bytes;
  const Registration pool{memory.address + skipped, memory.size_bytes - skipped, memory.key};
  if (pool != pool_ || size_bytes != page_bytes_) {
    end_pool();
    if (keys_.empty() || keys_.back() != pool.key) keys_.push_back(pool.key);
    pool_ = pool;
    page_bytes_ = size_bytes;
  }
  indices_.push_back(index);
}

const Pages& PageList::pages() {
  end_pool();
  return pages_;
}

Footprint PageList::take_footprint() {
  end_pool();
  return std::move(footprint_);
}

std::vector<RegionKey> PageList::keys() const {
  std::vector<RegionKey> keys = keys_;
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
}

void PageList::end_pool() {
  if (indices_.empty()) return;
  if (is_destination_) footprint_.add(pool_.address, page_bytes_, indices_);
  if (indices_.size() == 1) {
    const std::uint64_t address = pool_.address + indices_.front() * page_bytes_;
    owner_ == 0 ? pages_.append(memory_at(address, page_bytes_))
                : pages_.append({pool_.key, address, owner_}, page_bytes_);
  } else {
    const PageLayout layout{page_bytes_};
    const Result<PagePool> pool =
        owner_ == 0
            ? PagePool::local(memory_at(pool_.address, pool_.size_bytes), layout)
            : PagePool::remote({pool_.key, pool_.address, owner_}, pool_.size_bytes, layout);
    pages_.append(pool.value().pages(indices_).value());
  }
  indices_.clear();
}

}  // namespace stile::nixl
