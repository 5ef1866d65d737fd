// With --memory cuda, each buffer of this process that holds blocks has a mirror on the GPU. Any
// thread may use them, and they last until the process ends.
#pragma once

#include "bench/device_mirror.hpp"

namespace stile::bench::replay {

/// Returns the mirror's memory.
std::span<std::byte> add_mirror(std::span<std::byte> host);
/// That of the buffer which holds this byte. Null if the process has none.
[[nodiscard]] const DeviceMirror* mirror_of(const std::byte* host);

}  // namespace stile::bench::replay
