// Makes one of this thread's C++ allocations throw, as when memory runs out.
#pragma once

#include <stile.h>

STILE_BEGIN_C

/// Lets `count` succeed, and fails the next.
void fail_allocation_after(int count);
/// Calls the failure off, and says whether it had happened.
bool allocation_failed(void);

STILE_END_C
