#pragma once

#include <malloc.h>

namespace stile::os {

/// glibc gives the system back only what is free at the very top of a heap, unless it is asked. It
/// is the application's heap too, and this takes milliseconds, so it is done only for much.
inline void trim_heap() {
#ifdef __GLIBC__
  ::malloc_trim(0);
#endif
}

}  // namespace stile::os
