// Spreads work that is bound by one core's reads of memory over a few cores.
#pragma once

#include <cstddef>
#include <functional>

namespace stile::weights {

/// Calls `work`, which must not throw, once for each number below `count`, and returns when all
/// have ended. Up to `helpers` threads take some, if there are the cores and the memory for them.
void share_out(std::size_t count, std::size_t helpers,
               const std::function<void(std::size_t)>& work);

}  // namespace stile::weights
