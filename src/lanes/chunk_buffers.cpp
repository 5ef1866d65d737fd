#include "lanes/chunk_buffers.hpp"

#include <utility>

namespace stile::lanes {

ChunkBuffers::Buffer ChunkBuffers::take() {
  out_.fetch_add(1, std::memory_order_relaxed);
  if (Buffer spare = take_spare()) return spare;
  return std::make_unique_for_overwrite<std::byte[]>(kChunkBufferBytes + kCacheLineBytes);
}

void ChunkBuffers::give_back(Buffer buffer) {
  out_.fetch_sub(1, std::memory_order_relaxed);
  const std::lock_guard lock(mutex_);
  spares_.push_back(std::move(buffer));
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
