// Our own invariants are checked in release builds too: stopping is better than
// serving garbage. A peer's bytes are validated instead, and never checked with this.
#pragma once

#include <cstdio>
#include <cstdlib>

namespace stile {

[[noreturn, gnu::cold]] inline void invariant_broken(const char* what, const char* file, int line) {
  std::fprintf(stderr, "stile: %s:%d: invariant broken: %s\n", file, line, what);
  std::abort();
}

}  // namespace stile

#define STILE_CHECK(condition)                            \
  (__builtin_expect(static_cast<bool>(condition), 1) != 0 \
       ? static_cast<void>(0)                             \
       : ::stile::invariant_broken(#condition, __FILE__, __LINE__))
