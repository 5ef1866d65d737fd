// With --memory cuda, each buffer of this process that holds blocks has a twin on the GPU. Any
// thread may use them, and they last until the process ends.
#pragma once

#include "bench/device_twin.hpp"

namespace stile::bench::replay {

/// Returns the twin's memory.
std::span<std::byte> add_twin(std::span<std::byte> host);
/// That of the buffer which holds this byte. Null if the process has none.
[[nodiscard]] const DeviceTwin* twin_of(const std::byte* host);

}  // namespace stile::bench::replay
