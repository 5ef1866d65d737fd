// Which user is at the other end of a connection on this machine.
//
// A node without a key has nothing else by which to tell its own programs from other users'.
#pragma once

#include <sys/types.h>

#include <mutex>
#include <optional>

#include "lanes/socket.hpp"

namespace stile::lanes {

/// Any thread may use it. It keeps its socket open, so that it works with no descriptor to spare.
class LocalUsers {
 public:
  LocalUsers();

  /// False in a sandbox that has no socket diagnostics.
  [[nodiscard]] bool can_tell() const;
  /// The other end is open in a process of root, or of this process's user, now or at its start.
  /// The overflow user, `nobody`, never counts: every user that a namespace lacks is shown as that.
  [[nodiscard]] bool trusts(const Socket& accepted) const;

 private:
  [[nodiscard]] std::optional<uid_t> owner_of(const SocketAddress& local,
                                              const SocketAddress& remote) const;

  const os::File diagnostics_;
  const uid_t first_user_;
  const uid_t overflow_user_;
  mutable std::mutex asking_;
};

}  // namespace stile::lanes
