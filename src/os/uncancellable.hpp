// Most system calls are cancellation points. An application's thread that was unwound from one of
// ours would take with it a wakeup that it owes, or end the process from a destructor.
#pragma once

#include <pthread.h>

namespace stile::os {

/// For whatever reads, writes, opens, closes, sleeps or joins on an application's thread. A request
/// that comes meanwhile stays pending.
class Uncancellable {
 public:
  Uncancellable() { ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  Uncancellable(const Uncancellable&) = delete;
  Uncancellable& operator=(const Uncancellable&) = delete;
  ~Uncancellable() { ::pthread_setcancelstate(before_, nullptr); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace stile::os
