// What the system lets a process have, and what it has used.
#pragma once

#include <sys/types.h>

#include <array>
#include <chrono>
#include <cstdint>

namespace stile::bench {

/// A node has some sixteen sockets for each peer that it both sends to and receives from.
void allow_all_descriptors();

/// Of the calling thread.
[[nodiscard]] std::chrono::nanoseconds thread_cpu();
/// Of all the caller's threads.
[[nodiscard]] std::chrono::nanoseconds process_cpu();
/// Zero if there is no such process.
[[nodiscard]] std::chrono::nanoseconds process_cpu(pid_t process);

struct ProcessEvents {
  std::int64_t switches = 0;  ///< Of the threads that it has now: how often one left its core.
  std::int64_t page_faults = 0;

  friend ProcessEvents operator+(ProcessEvents a, ProcessEvents b) {
    return {a.switches + b.switches, a.page_faults + b.page_faults};
  }
  friend ProcessEvents operator-(ProcessEvents a, ProcessEvents b) {
    return {a.switches - b.switches, a.page_faults - b.page_faults};
  }
};
/// Zeros if there is no such process. It reads a file for each thread.
[[nodiscard]] ProcessEvents process_events(pid_t process);

/// The largest number, if the kernel does not say.
[[nodiscard]] std::uint64_t available_memory_bytes();

/// Since boot, of the cores that the caller may use, whoever used them.
struct CoreTicks {
  static constexpr std::size_t kColumns = 8;  ///< Later ones are counted in the first two.

  std::array<std::uint64_t, kColumns> columns{};  ///< As in /proc/stat.
  std::uint64_t busy = 0;
  std::uint64_t all = 0;

  [[nodiscard]] int busy_percent_since(const CoreTicks& before) const {
    return all == before.all ? 0
                             : static_cast<int>(100 * (busy - before.busy) / (all - before.all));
  }
};
[[nodiscard]] CoreTicks core_ticks();

}  // namespace stile::bench
