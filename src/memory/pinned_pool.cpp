#include "memory/pinned_pool.hpp"

#include <sys/mman.h>

#include <new>
#include <utility>

namespace stile::memory {

MutableBytes PinnedBuffer::bytes() const {
  return {data_.get(), data_ ? data_.get_deleter().pool->buffer_bytes_ : 0};
}

void PinnedBuffer::GiveBack::operator()(std::byte* data) const {
  pool->give_back(data);
}

PinnedPool::PinnedPool(std::size_t buffers, std::size_t buffer_bytes, Wake wake)
    : buffer_bytes_(buffer_bytes), wake_(std::move(wake)) {
  free_.reserve(buffers);
  std::construct_at(&pages_, buffers * buffer_bytes, true);
  if (bytes().empty()) throw std::bad_alloc();
  // After a fork, older kernels would move our writes to new pages, while the device kept the old.
  ::madvise(bytes().data(), bytes().size(), MADV_DONTFORK);
  while (buffers > 0) free_.push_back(bytes().data() + --buffers * buffer_bytes);
}

PinnedPool::~PinnedPool() {
  if (unmaps_) std::destroy_at(&pages_);
}

bool PinnedPool::owns(const PinnedBuffer& buffer) const {
  return buffer && buffer.data_.get_deleter().pool.get() == this;
}

PinnedBuffer PinnedPool::take() {
  PinnedBuffer buffer;
  const std::lock_guard lock(mutex_);
  if (closed_ || free_.empty()) {
    was_refused_ = true;
  } else {
    buffer.data_ = {free_.back(), PinnedBuffer::GiveBack{shared_from_this()}};
    free_.pop_back();
  }
  return buffer;
}

std::size_t PinnedPool::watch() {
  const std::lock_guard lock(mutex_);
  was_refused_ = true;
  return free_.size();
}

void PinnedPool::give_back(std::byte* data) {
  const std::lock_guard lock(mutex_);
  if (closed_) return;
  free_.push_back(data);
  if (std::exchange(was_refused_, false)) wake_();
}

void PinnedPool::close() {
  const std::lock_guard lock(mutex_);
  closed_ = true;
}

void PinnedPool::never_unmap() {
  const std::lock_guard lock(mutex_);
  unmaps_ = false;
}

}  // namespace stile::memory
