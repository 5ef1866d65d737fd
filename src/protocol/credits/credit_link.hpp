// What a driver tells the protocol of the link that a connection comes in by.
#pragma once

namespace stile::protocol {

class CreditScheduler;

/// Has a driver's task run soon. Any thread may call it, with any lock held.
struct Waker {
  void (*call)(void* driver) = nullptr;
  void* driver = nullptr;
};

struct CreditLink {
  CreditScheduler* scheduler = nullptr;  ///< Null within one machine, where there is no link.
  Waker waker{};
  bool is_meterable = true;    ///< Its sender will keep to its credit.
  bool sends_to_many = false;  ///< This node has trains of its own, as in an all-to-all.
};

}  // namespace stile::protocol
