// Descriptors that a forked child closes at once. While any process holds a copy, a connection
// stays up, a port stays taken and a lock stays held, however its owner has closed it or died.
#pragma once

#include <cstdint>

namespace stile::os {

/// No fork() happens while one lives, so that a child's descriptors agree with the marks below.
/// A thread may have one of each kind, in their order. It waits for the fork that is under way, and
/// not for those that follow.
class ForkHeldOff {
 public:
  /// While a fork waits for a library's calls, which may take milliseconds, system calls go on.
  /// For lookups of hosts' names it waits only 100 ms: by then they are waiting for a name server,
  /// and have none of the resolver's locks.
  enum class For : std::uint8_t { host_lookup, library_call, system_call };

  explicit ForkHeldOff(For what = For::system_call);
  ForkHeldOff(const ForkHeldOff&) = delete;
  ForkHeldOff& operator=(const ForkHeldOff&) = delete;
  ~ForkHeldOff();

 private:
  For what_;
};

/// Set it as the descriptor is made and clear it as it is closed, each under one hold.
void set_close_on_fork(const ForkHeldOff& hold, int descriptor, bool close);

}  // namespace stile::os
