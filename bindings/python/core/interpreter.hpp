// Living with the interpreter's lock, and with its exit.
//
// The lock guards every object of this module. Stile's own threads never need it,
// so a call may hold it while it waits for them, and gives it up to wait for a peer.
#pragma once

#include <Python.h>
#include <unistd.h>

namespace stile::python {

/// Makes a call in which this thread may have to take the interpreter's lock: any that can run
/// Python code, as the collector does when an object is made. A daemon thread that tries once the
/// interpreter is exiting is ended by unwinding its stack, which would abort in the first
/// destructor. So it sleeps here for the moment that the process has left. The call must not throw.
///
/// A `catch` would abort too, if an exception is being handled already. And inlined into a
/// function that is `noexcept`, the destructor here might be skipped.
template <typename Call>
[[gnu::noinline]] void park_if_exiting(const Call& call) {
  struct Brake {
    bool unwinding = true;
    ~Brake() {
      while (unwinding) ::pause();
    }
  } brake;
  call();
  brake.unwinding = false;
}

/// While it lives, other Python threads run, and this one must touch no Python object.
class Unlocked {
 public:
  Unlocked() : thread_(PyEval_SaveThread()) {}
  Unlocked(const Unlocked&) = delete;
  Unlocked& operator=(const Unlocked&) = delete;
  ~Unlocked() {
    park_if_exiting([this] { PyEval_RestoreThread(thread_); });
  }

 private:
  PyThreadState* thread_;
};

}  // namespace stile::python
