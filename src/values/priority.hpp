// What the library needs of a Priority besides its order.
#pragma once

#include <cstddef>

#include "stile/error.hpp"
#include "stile/priority.hpp"

namespace stile {

inline constexpr std::size_t kPriorities = 3;

/// From 0 for bulk.
[[nodiscard]] constexpr std::size_t index_of(Priority priority) {
  return static_cast<std::size_t>(static_cast<int>(priority) + 1);
}

[[nodiscard]] inline Status check_priority(Priority priority) {
  if (is_valid(priority)) return {};
  return fail(Errc::invalid_argument, "a priority is urgent, normal or bulk");
}

}  // namespace stile
