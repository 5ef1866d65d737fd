// What the system lets a process have, and what it has used.
#pragma once

#include <sys/types.h>

#include <chrono>

namespace stile::bench {

/// A node has some sixteen sockets for each peer that it both sends to and receives from.
void allow_all_descriptors();

/// Of the calling thread.
[[nodiscard]] std::chrono::nanoseconds thread_cpu();
/// Of all the caller's threads.
[[nodiscard]] std::chrono::nanoseconds process_cpu();
/// Zero if there is no such process.
[[nodiscard]] std::chrono::nanoseconds process_cpu(pid_t process);

}  // namespace stile::bench
