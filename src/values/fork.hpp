// Descriptors that a forked child closes at once. While any process holds a copy, a connection
// stays up, a port stays taken and a lock stays held, however its owner has closed it or died.
#pragma once

namespace stile::values {

/// No fork() happens while one lives, so that a child's descriptors agree with the marks below.
/// It is for the length of a system call, and a thread may have only one. It waits for the
/// fork that is under way, and not for those that follow.
class ForkHeldOff {
 public:
  ForkHeldOff();
  ForkHeldOff(const ForkHeldOff&) = delete;
  ForkHeldOff& operator=(const ForkHeldOff&) = delete;
  ~ForkHeldOff();
};

/// Set it as the descriptor is made and clear it as it is closed, each under one hold.
void set_close_on_fork(const ForkHeldOff& hold, int descriptor, bool close);

}  // namespace stile::values
