// How the protocol has a driver's task run, from outside that driver's own calls.
#pragma once

namespace stile::protocol {

/// Any thread may call it, with any lock held.
struct Waker {
  void (*call)(void* driver) = nullptr;
  void* driver = nullptr;
};

}  // namespace stile::protocol
