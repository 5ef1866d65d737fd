// The process's limit on descriptors, and where among them a node's sockets go.
//
// The usual soft limit is 1,024, since select() can watch no higher number. So a node raises it
// only once it has many sockets, and moves those out of select()'s way. A program that has lowered
// the limit itself is taken at its word.
#pragma once

#include <cerrno>
#include <cstddef>

namespace stile::os {

/// How many the process can come to have.
[[nodiscard]] std::size_t descriptor_limit();

/// Once a process has threads, each doubling of its table stops all that want a descriptor for 15
/// to 30 ms. This makes room for so many at one go, or for as many as the soft limit allows.
void grow_descriptor_table(std::size_t count);

/// False if it is as high as it may go. It leaves errno alone.
bool raise_descriptor_limit();
/// Gives the number that the descriptor has from now on.
[[nodiscard]] int move_out_of_the_way(int descriptor);

/// What `make()` returns, under a number that the application can spare. Forks must be held off.
template <typename Make>
[[nodiscard]] int open_out_of_the_way(const Make& make) {
  int descriptor = make();
  if (descriptor < 0 && errno == EMFILE && raise_descriptor_limit()) descriptor = make();
  return move_out_of_the_way(descriptor);
}

}  // namespace stile::os
