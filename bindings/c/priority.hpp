// A priority from C, which may be any number.
#pragma once

#include <algorithm>

#include "boundary.hpp"
#include "stile/c/priority.h"
#include "stile/priority.hpp"

namespace stile::c {

static_assert(same(STILE_PRIORITY_BULK, Priority::bulk) &&
              same(STILE_PRIORITY_NORMAL, Priority::normal) &&
              same(STILE_PRIORITY_URGENT, Priority::urgent));

/// One that is not valid stays so, for the library to refuse.
inline Priority priority_of(stile_priority number) {
  return static_cast<Priority>(std::clamp<int>(number, INT8_MIN, INT8_MAX));
}

}  // namespace stile::c
