// Threads of the module's own, which never take the interpreter's lock.
#pragma once

#include <csignal>
#include <system_error>
#include <thread>

#include "failure.hpp"

namespace stile::python {

template <typename Body>
std::thread start_thread(Body body) {
  sigset_t all{};
  sigset_t before{};
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);  // They are for the application's threads.
  const auto restore = [](const sigset_t* mask) { pthread_sigmask(SIG_SETMASK, mask, nullptr); };
  const std::unique_ptr<const sigset_t, decltype(restore)> blocked(&before);
  try {
    return std::thread(std::move(body));
  } catch (const std::system_error& error) {
    throw Failure(Errc::system, std::string("cannot start a thread: ") + error.what());
  }
}

}  // namespace stile::python
