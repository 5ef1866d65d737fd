#pragma once

#include <cstddef>

namespace stile::os {

/// glibc gives the system back only what is free at the very top of a heap, unless it is asked. It
/// then walks the application's heap too, which stops its threads for a time in proportion. So it
/// is asked only if `freed_bytes` is a fair part of the process's memory. Says whether it was.
bool trim_heap(std::size_t freed_bytes);

}  // namespace stile::os
