// Whether the machine may have crashed since a file was written, and so lost some of its pages.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>

namespace stile::control {

struct Boot {
  using Id = std::array<char, 32>;

  Id id{};  ///< Zeros if it is not known, or does not matter.
  /// When the kernel started, by the wall clock. Zero unless `id` is a container's own: some get a
  /// new one at each start, so it does not tell of the kernel.
  std::int64_t began_at_ns = 0;
  /// What the wall clock showed at one moment of the kernel's start, or zero. No container, step of
  /// the clock or suspension changes it.
  std::int64_t stamp_ns = 0;

  [[nodiscard]] static Boot current();

  /// Whether that file still has all that was written to it in this boot, though none was synced.
  [[nodiscard]] bool vouches_for(const std::filesystem::path& file) const;
};

}  // namespace stile::control
