#pragma once

#include <sys/resource.h>

#include <filesystem>
#include <iterator>

#include "stile/node.hpp"

namespace stile::test {

/// For a test that holds both ends of hundreds of connections. A node reads the limit as it starts.
inline void allow_all_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

inline std::ptrdiff_t open_descriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

/// The same without those of the node's I/O threads, which start when they are needed and then
/// stay.
inline std::ptrdiff_t open_descriptors_beside_the_threads_of(const Node& node) {
  for (;;) {
    const unsigned threads = node.snapshot().io_threads_started;
    const std::ptrdiff_t open = open_descriptors();
    if (threads == node.snapshot().io_threads_started) return open - 3 * std::ptrdiff_t{threads};
  }
}

}  // namespace stile::test
