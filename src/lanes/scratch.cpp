#include "lanes/scratch.hpp"

#include <algorithm>
#include <new>
#include <utility>

namespace stile::lanes {
namespace {

thread_local Scratch::Shared* shared = nullptr;

}  // namespace

MutableBytes Shelf::take() {
  if (!taken_) {
    if (shared != nullptr) store_ = shared->shelf_.lock();
    if (!store_) store_ = std::make_shared<Store>();
    if (shared != nullptr) {
      shared->shelf_ = store_;
      shared->used_ = true;
    }
    taken_ = !store_->taken.exchange(true, std::memory_order_acquire);
  }
  return taken_ ? store_->pages.bytes() : MutableBytes();
}

MutableBytes Shelf::make_room() {
  const MutableBytes whole = store_->pages.bytes();
  const std::size_t shift = (front - whole.data()) / kCacheLineBytes * kCacheLineBytes;
  if (shift > kept().size()) {
    // Not std::ranges::copy, which in GCC's library takes constant bytes one at a time.
    std::copy_n(front, kept().size(), &whole[front - whole.data() - shift]);
    for (Bytes& chunk : opened) chunk = {chunk.data() - shift, chunk.size()};
    held = {held.data() - shift, held.size()};
    front -= shift;
  }
  return whole.subspan(held.data() + held.size() - whole.data());
}

void Shelf::leave() {
  opened.clear();
  opened_bytes = 0;
  held = {};
  if (std::exchange(taken_, false)) store_->taken.store(false, std::memory_order_release);
}

Scratch::Shared::Shared() {
  shared = this;
}

Scratch::Shared::~Shared() {
  if (const auto buffer = buffer_.lock()) buffer->orphaned = true;
  shared = nullptr;
}

bool Scratch::Shared::keep_or_release(Instant now) {
  if (now >= used_at_ + kKeptFor) {
    kept_buffer_.reset();
    kept_shelf_.reset();
  } else if (made_) {
    kept_buffer_ = buffer_.lock();
  }
  if (kept_buffer_ && !kept_shelf_) kept_shelf_ = shelf_.lock();
  if (std::exchange(used_, false)) used_at_ = now;
  made_ = false;
  return kept_buffer_ != nullptr;
}

MutableBytes Scratch::of_this_thread() {
  if (shared == nullptr && !used_.empty()) return used_.front()->pages.bytes();
  std::shared_ptr<Buffer> buffer = shared != nullptr ? shared->buffer_.lock() : nullptr;
  if (!buffer) {
    buffer = std::make_shared<Buffer>();
    if (buffer->pages.bytes().empty()) throw std::bad_alloc();
    if (shared != nullptr) {
      shared->buffer_ = buffer;
      shared->made_ = true;
    }
  }
  if (shared != nullptr) shared->used_ = true;
  if (std::ranges::find(used_, buffer) == used_.end()) {
    // A connection that is never idle would otherwise keep one for every stand-in that has run it.
    used_.remove_if([](const auto& each) { return each->orphaned.load(); });
    used_.push_front(buffer);
  }
  return buffer->pages.bytes();
}

}  // namespace stile::lanes
