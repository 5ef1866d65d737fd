// Objects that can be closed, and that a forked child must leave alone.
#pragma once

#include <pthread.h>

#include <atomic>
#include <memory>
#include <string>
#include <utility>

#include "failure.hpp"

namespace stile::python {

/// Tells a process from its descendants, without a system call.
inline unsigned fork_depth() {
  static std::atomic<unsigned> depth{0};
  [[maybe_unused]] static const int counting = pthread_atfork(nullptr, nullptr, [] { ++depth; });
  return depth.load(std::memory_order_relaxed);
}

/// A forked child has a copy of the object, but none of the threads that may hold its locks, and
/// its sockets and files are still the parent's. So there it is neither used nor destroyed.
template <typename T>
class Owned {
 public:
  template <typename... Arguments>
  explicit Owned(const char* noun, Arguments&&... arguments)
      : noun_(noun),
        depth_(fork_depth()),
        object_(new T(std::forward<Arguments>(arguments)...), [depth = depth_](T* object) {
          if (depth == fork_depth()) delete object;
        }) {}

  [[nodiscard]] bool inherited() const { return depth_ != fork_depth(); }
  [[nodiscard]] bool closed() const { return !object_ || inherited(); }

  /// Whoever gives up the interpreter's lock keeps a copy, in case another thread closes this.
  [[nodiscard]] const std::shared_ptr<T>& share() const {
    if (!closed()) return object_;
    throw Failure(Errc::closed, std::string("the ") + noun_ +
                                    (inherited() ? " belongs to the process that this one was "
                                                   "forked from; make a new one here"
                                                 : " has been closed"));
  }
  T& operator*() const { return *share(); }
  T* operator->() const { return share().get(); }

  std::shared_ptr<T> close() { return std::exchange(object_, nullptr); }

 private:
  const char* noun_;
  unsigned depth_;
  std::shared_ptr<T> object_;
};

}  // namespace stile::python
