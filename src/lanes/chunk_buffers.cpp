#include "lanes/chunk_buffers.hpp"

#include <new>
#include <utility>

namespace stile::lanes {

ChunkBuffers::Buffer ChunkBuffers::take() {
  Buffer buffer = take_spare();
  if (!buffer) {
    buffer = std::make_unique_for_overwrite<std::byte[]>(kChunkBufferBytes + kCacheLineBytes);
  }
  out_.fetch_add(1, std::memory_order_relaxed);
  return buffer;
}

void ChunkBuffers::give_back(Buffer buffer) noexcept {
  out_.fetch_sub(1, std::memory_order_relaxed);
  const std::lock_guard lock(mutex_);
  try {
    spares_.push_back(std::move(buffer));
  } catch (const std::bad_alloc&) {
    buffer.reset();
  }
}

void ChunkBuffers::trim() {
  take_spare().reset();
}

ChunkBuffers::Buffer ChunkBuffers::take_spare() {
  const std::lock_guard lock(mutex_);
  if (spares_.empty()) return nullptr;
  Buffer spare = std::move(spares_.back());
  spares_.pop_back();
  return spare;
}

}  // namespace stile::lanes
