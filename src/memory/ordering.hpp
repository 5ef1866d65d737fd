// Keeping Stile's copies behind the application's own, and out of its graphs.
#pragma once

#include "values/bytes.hpp"

namespace stile::memory {

/// A plain cuMemcpy may return before its bytes have landed, and Stile's streams do not wait for
/// it. After this, one that writes to that memory does not return early, if the driver can do that.
void make_copies_synchronous(Bytes memory, int ordinal);

/// The same for all memory of every device, if the application has initialized the driver. That
/// takes each context's lock, which can deadlock with a thread that is launching a kernel. So it is
/// done as a node starts, and make_copies_synchronous() then has no need to.
void make_all_copies_synchronous();

}  // namespace stile::memory
