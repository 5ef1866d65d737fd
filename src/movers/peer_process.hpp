// Another process on this machine, whose memory we read.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <cstdint>
#include <memory>
#include <span>

#include "movers/forked_pages.hpp"
#include "os/file.hpp"

namespace stile::movers {

/// A word of the lender's, which has that value for as long as it lends.
struct Guard {
  std::uint64_t address = 0;
  std::uint64_t value = 0;
};

/// Any thread may use it. All the movers to one process share one, and so one descriptor.
class PeerProcess {
 public:
  struct Fetch {
    std::span<const iovec> sources;
    iovec into{};
    Guard guard;
    std::uint32_t forks = 0;  ///< The lender's count_of_forks() as it lent them.
    bool trusts_filters = false;
  };

  /// Null if it has ended, or if there are so many that the program would lack descriptors.
  [[nodiscard]] static std::shared_ptr<PeerProcess> find(pid_t pid);
  PeerProcess(pid_t pid, os::File pidfd) : pid_(pid), pidfd_(std::move(pidfd)) {}

  [[nodiscard]] pid_t pid() const { return pid_; }

  // The peer can block either for ever.
  /// What it brings may be anybody's, unless is_lending() holds afterwards.
  [[nodiscard]] bool fetch(const Fetch& fetch) noexcept;
  /// Whether the process is alive, and its guard intact.
  [[nodiscard]] bool is_lending(const Guard& guard, bool trusts_filters) const;

 private:
  [[nodiscard]] bool has_ended() const;
  [[nodiscard]] bool read(std::span<const iovec> sources, iovec into, bool trusts_filters) const;
  [[nodiscard]] bool read_unpinned(const Fetch& fetch) const;

  const pid_t pid_;
  const os::File pidfd_;
  ForkedPages forked_pages_;
};

/// A seccomp filter may kill the process for a read, and cannot be asked. This thread may get one
/// at any time.
[[nodiscard]] bool is_filtered();

}  // namespace stile::movers
