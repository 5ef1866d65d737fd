// Touching memory that its owner may have unmapped, or whose file is too short or cannot grow, so
// that a peer's operation on it fails and the process lives (journal/surviving-page-faults.md).
#pragma once

#include "values/bytes.hpp"

namespace stile::os {

/// Installs a handler for SIGSEGV and SIGBUS in front of any other. It passes on every signal but
/// those of try_access(), which puts it back in front if a tick of the kernel's clock has passed.
void catch_page_faults() noexcept;

[[nodiscard]] bool try_access(Bytes memory, void (*access)(const void*),
                              const void* context) noexcept;

/// Calls `access`, and returns false if that was cut short by a fault in `memory`. Nothing is
/// unwound then, so it must own nothing.
template <typename Access>
[[nodiscard]] bool try_access(Bytes memory, const Access& access) noexcept {
  return try_access(
      memory, [](const void* it) { (*static_cast<const Access*>(it))(); }, &access);
}

}  // namespace stile::os
