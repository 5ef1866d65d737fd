#pragma once

namespace stile::os {

/// For each turn of a loop that waits awake. A core often has two threads, and the other one then
/// gets nearly all of it.
inline void spin_politely() {
  for (int count = 0; count < 8; ++count) {
#if defined(__x86_64__)
    __builtin_ia32_pause();
#elif defined(__aarch64__)
    asm volatile("isb");
#endif
  }
}

}  // namespace stile::os
