// An OpenMP runtime that binds its threads binds the main one too, often as it loads, and threads
// inherit their creator's cores. That says nothing of where the process may run.
#pragma once

#include "os/cores.hpp"

namespace stile::os {

/// Those that the calling thread may run on. But if they are one of OpenMP's places, those of all
/// its places, which the runtime took from the process before it bound anything.
[[nodiscard]] Cores unbound_cores();

/// For a new thread whose creator has called that. It asks no runtime, and takes no memory.
void leave_openmp_place() noexcept;

}  // namespace stile::os
