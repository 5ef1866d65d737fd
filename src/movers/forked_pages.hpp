// Private pages that a process shares with its parent or its children. To pin one, as
// process_vm_readv does, gives that process a copy of its own for good.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <bitset>
#include <cstdint>
#include <mutex>
#include <span>
#include <unordered_map>

#include "os/file.hpp"

namespace stile::movers {

/// Zero in a process that shares no such pages. It changes whenever more may have become shared.
/// It makes no system call.
[[nodiscard]] std::uint32_t count_of_forks();
/// Counts one if this process may have been forked, or have forked, before the library was loaded.
void note_earlier_forks();

/// To read. It owns nothing if it cannot.
[[nodiscard]] os::File open_in_proc(pid_t pid, const char* name);

/// Of one other process. Any thread may use it.
class ForkedPages {
 public:
  /// `forks` is that process's count. A wrong answer costs only time or memory, and it is no if the
  /// kernel will not say. The process can block it for ever.
  [[nodiscard]] bool has_any(pid_t pid, std::uint32_t forks,
                             std::span<const iovec> sources) noexcept;

 private:
  static constexpr std::size_t kPagesInAChunk = 512;
  using Pages = std::bitset<kPagesInAChunk>;

  [[nodiscard]] static Pages look_up(const os::File& page_map, std::uint64_t chunk);
  [[nodiscard]] bool are_unshared(std::uint32_t forks, std::uint64_t chunk, const Pages& pages);
  void remember(std::uint32_t forks, std::uint64_t chunk, const Pages& shared) noexcept;

  std::mutex mutex_;
  std::uint32_t forks_ = 0;
  // By chunk. Until the next fork, a page can only cease to be shared.
  std::unordered_map<std::uint64_t, Pages> shared_;
};

}  // namespace stile::movers
