// Keeps a thread to one core, which no other thread of the process is kept to.
//
// When many threads wake each other, Linux often puts several on one core though others are idle,
// and leaves them there for milliseconds. A thread that has a core of its own wakes on it.
#pragma once

#include "values/cores.hpp"

namespace stile::values {

/// On its thread's stack, and for that thread alone.
class CoreClaim {
 public:
  CoreClaim();
  CoreClaim(const CoreClaim&) = delete;
  CoreClaim& operator=(const CoreClaim&) = delete;
  ~CoreClaim();

  /// The core that it is on or, if that is claimed, another that it may run on. False if there is
  /// none, or the system refuses.
  [[nodiscard]] bool take();
  /// It may run where it could before, unless someone else has said otherwise meanwhile.
  void release();
  [[nodiscard]] bool is_held() const { return held_; }

  /// For a thread that is about to start another, which would inherit its one core.
  static void release_this_threads();

 private:
  Cores allowed_;
  unsigned core_ = 0;
  bool held_ = false;
};

}  // namespace stile::values
