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
    if (shared != nullptr) shared->shelf_ = store_;
    taken_ = !store_->taken.exchange(true, std::memory_order_acquire);
  }
  return taken_ ? store_->pages.bytes() : MutableBytes();
}

void Shelf::leave() {
  held = {};
  if (std::exchange(taken_, false)) store_->taken.store(false, std::memory_order_release);
}

Scratch::Shared::Shared() {
  shared = this;
}

Scratch::Shared::~Shared() {
  shared = nullptr;
}

MutableBytes Scratch::of_this_thread() {
  if (shared == nullptr && !used_.empty()) return used_.front()->bytes();
  std::shared_ptr<Pages> buffer = shared != nullptr ? shared->buffer_.lock() : nullptr;
  if (!buffer) {
    buffer = std::make_shared<Pages>(2 * kBatchBytes, false);
    if (buffer->bytes().empty()) throw std::bad_alloc();
    if (shared != nullptr) shared->buffer_ = buffer;
  }
  if (std::ranges::find(used_, buffer) == used_.end()) used_.push_front(buffer);
  return buffer->bytes();
}

}  // namespace stile::lanes
