// Which of the machine's GPUs the calling thread works with.
#pragma once

#include <cstddef>
#include <optional>

namespace stile::memory {

/// Its number among all of them, and not only among those that CUDA_VISIBLE_DEVICES leaves. Nothing
/// if the thread has no CUDA context, or if that variable does not name it by number.
[[nodiscard]] std::optional<std::size_t> current_gpu();

}  // namespace stile::memory
