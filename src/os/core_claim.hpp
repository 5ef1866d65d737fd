// Keeps a thread to one core or a few, which no other thread of the process is kept to.
// An exclusive claim is respected by other processes too.
//
// When many threads wake each other, Linux often puts several on one core though others are idle,
// and leaves them there for milliseconds. A thread that has a core of its own wakes on it.
// Or it puts them on cores with adjacent numbers, which on a virtual machine are often halves of
// one.
#pragma once

#include <atomic>
#include <cstddef>
#include <string_view>

#include "os/cores.hpp"
#include "os/file.hpp"

namespace stile::os {

/// On its thread's stack, and for that thread alone.
class CoreClaim {
 public:
  CoreClaim();
  CoreClaim(const CoreClaim&) = delete;
  CoreClaim& operator=(const CoreClaim&) = delete;
  ~CoreClaim();

  /// The cores that it may run on make groups of `width` adjacent ones. It takes the group that it
  /// is in or, if that is claimed, the next. False if there is none, or the system refuses.
  [[nodiscard]] bool take(std::size_t width = 1);
  /// Moves to the next of these cores, beyond the one that it is on, which no other process has
  /// taken this way either. If there is none, it keeps what it has. `root` is that of /sys.
  [[nodiscard]] bool take_exclusive(const Cores& among, std::string_view root);
  /// It may run where it could before, unless someone else has said otherwise meanwhile.
  void release();
  [[nodiscard]] bool is_held() const { return mark_ != nullptr; }
  [[nodiscard]] bool is_exclusive() const { return is_exclusive_; }
  /// Zero unless it is held.
  [[nodiscard]] std::size_t width() const { return held_.size(); }

  /// For a thread that is about to start another, which would inherit its one core.
  static void release_this_threads();

 private:
  void hold(std::atomic<bool>& mark);

  Cores allowed_;
  Cores held_;
  std::atomic<bool>* mark_ = nullptr;
  File lock_;
  bool is_exclusive_ = false;
};

}  // namespace stile::os
