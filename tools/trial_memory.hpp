// Memory that `stile qualify` moves: the host's, or a GPU's.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>

#include "stile/error.hpp"

namespace stile::tools {

/// For the thread that made it.
class TrialMemory {
 public:
  [[nodiscard]] static Result<std::unique_ptr<TrialMemory>> make(std::size_t size_bytes,
                                                                 std::optional<int> gpu);
  virtual ~TrialMemory() = default;

  /// The CPU may be unable to touch them.
  [[nodiscard]] virtual std::span<std::byte> bytes() = 0;
  // Both are of its first bytes, and have finished on return.
  [[nodiscard]] virtual Status write(std::span<const std::byte> from) = 0;
  [[nodiscard]] virtual Status read(std::span<std::byte> into) = 0;
};

}  // namespace stile::tools
