#include "lanes/scratch.hpp"

#include <algorithm>
#include <cstdint>

namespace stile::lanes {

std::weak_ptr<Scratch::Buffer>& Scratch::own() {
  thread_local std::weak_ptr<Buffer> buffer;
  return buffer;
}

MutableBytes Scratch::of_this_thread() {
  std::shared_ptr<Buffer> buffer = own().lock();
  // Not make_shared, whose memory would stay for as long as the weak pointer.
  if (!buffer) own() = buffer = std::make_unique_for_overwrite<Buffer>();
  if (std::ranges::find(used_, buffer) == used_.end()) used_.push_back(buffer);
  const std::size_t skew = -reinterpret_cast<std::uintptr_t>(buffer->data()) % kCacheLineBytes;
  return MutableBytes(*buffer).subspan(skew);
}

}  // namespace stile::lanes
