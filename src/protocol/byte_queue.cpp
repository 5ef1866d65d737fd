#include "protocol/byte_queue.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "values/check.hpp"

namespace stile::protocol {

void ByteQueue::make_room(std::size_t count) {
  const Bytes kept = bytes();
  std::unique_ptr<std::byte[]> old;
  if (kept.size() + count > capacity_) {
    const std::size_t capacity = std::bit_ceil(std::max<std::size_t>(kept.size() + count, 256));
    STILE_CHECK(capacity <= UINT32_MAX);
    old = std::exchange(storage_, std::make_unique_for_overwrite<std::byte[]>(capacity));
    capacity_ = static_cast<std::uint32_t>(capacity);
  }
  if (!kept.empty()) std::memmove(storage_.get(), kept.data(), kept.size());
  begin_ = 0;
  end_ = static_cast<std::uint32_t>(kept.size());
}

}  // namespace stile::protocol
