#include "lanes/scratch.hpp"

#include <algorithm>
#include <new>

namespace stile::lanes {

std::weak_ptr<Pages>& Scratch::own() {
  thread_local std::weak_ptr<Pages> buffer;
  return buffer;
}

MutableBytes Scratch::of_this_thread() {
  std::shared_ptr<Pages> buffer = own().lock();
  if (!buffer) {
    buffer = std::make_shared<Pages>(2 * kBatchBytes, false);
    if (buffer->bytes().empty()) throw std::bad_alloc();
    own() = buffer;
  }
  if (std::ranges::find(used_, buffer) == used_.end()) used_.push_back(buffer);
  return buffer->bytes();
}

}  // namespace stile::lanes
