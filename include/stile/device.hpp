// Whether memory is a GPU's. Nothing else in Stile needs to be told (docs/gpu.md).
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "stile/error.hpp"

namespace stile {

/// The ordinal of the CUDA device, or none for the host's memory. It touches none of it. What
/// begins on a device and runs off its allocation is invalid_argument.
[[nodiscard]] Result<std::optional<int>> device_of(std::span<const std::byte> memory);

}  // namespace stile
