// Keeping Stile's copies behind the application's own, and out of its graphs.
#pragma once

#include "values/bytes.hpp"

namespace stile::memory {

/// A plain cuMemcpy may return before its bytes have landed, and Stile's streams do not wait for
/// it. After this, one that writes to that memory does not return early, if the driver can do that.
void make_copies_synchronous(Bytes memory, int ordinal);

}  // namespace stile::memory
