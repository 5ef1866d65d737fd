// Touching memory that its owner may have unmapped, or whose file is too short or cannot grow, so
// that a peer's operation on it fails and the process lives (journal/surviving-page-faults.md).
#pragma once

#include "values/bytes.hpp"

namespace stile::os {

/// Installs a handler for SIGSEGV and SIGBUS, the first time, and again if the process has none.
/// It passes on every signal but those of try_access().
void catch_page_faults() noexcept;

[[nodiscard]] bool try_access(Bytes memory, void (*access)(const void*), const void* context,
                              MutableBytes abortable) noexcept;

/// Calls `access`, and returns false if that was cut short by a fault in `memory`. Nothing is
/// unwound then, so it must own nothing.
template <typename Access>
[[nodiscard]] bool try_access(Bytes memory, const Access& access) noexcept {
  return try_access(memory, [](const void* it) { (*static_cast<const Access*>(it))(); }, &access,
                    {});
}

/// The same for a restartable sequence, which a signal aborts, so that its fault does not recur.
template <typename Write>
[[nodiscard]] bool try_abortable_write(MutableBytes memory, const Write& write) noexcept {
  return try_access(
      memory, [](const void* it) { (*static_cast<const Write*>(it))(); }, &write, memory);
}

}  // namespace stile::os
