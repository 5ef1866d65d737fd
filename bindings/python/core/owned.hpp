// Objects that can be closed, and that a forked child must leave alone.
#pragma once

#include <memory>
#include <string>
#include <utility>

#include "failure.hpp"
#include "stile/process_local.hpp"

namespace stile::python {

/// A forked child has a copy of the object, but none of the threads that may hold its locks, and
/// its sockets and files are still the parent's. So there it is neither used nor destroyed.
template <typename T>
class Owned {
 public:
  template <typename... Arguments>
  explicit Owned(const char* noun, Arguments&&... arguments)
      : noun_(noun),
        object_(new T(std::forward<Arguments>(arguments)...), [birth = birth_](T* object) {
          if (!birth.inherited()) delete object;
        }) {}

  [[nodiscard]] bool inherited() const { return birth_.inherited(); }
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
  Birth birth_;
  std::shared_ptr<T> object_;
};

}  // namespace stile::python
