#pragma once

#include <sys/resource.h>

namespace stile::test {

/// For a test that holds both ends of hundreds of connections. A node reads the limit as it starts.
inline void allow_all_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace stile::test
