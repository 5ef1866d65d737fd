// Taking memory before the point of no return.
#pragma once

#include <cstddef>
#include <vector>

namespace stile {

/// Lets the vector reach `count` items without allocating. Unlike reserve(), it may be
/// called for each item, since it grows by doubling.
template <typename T>
void make_room(std::vector<T>& items, std::size_t count) {
  if (items.capacity() < count) items.reserve(2 * count);
}

}  // namespace stile
