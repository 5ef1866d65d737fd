#include "readiness.hpp"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <system_error>
#include <utility>

#include "failure.hpp"

namespace stile::python {
namespace {

[[noreturn]] void throw_last_error() {
  throw Failure(Errc::system,
                "cannot make a descriptor to wait on: " + std::generic_category().message(errno));
}

}  // namespace

int checked_descriptor(int made) {
  int descriptor = made;
  if (made >= 0 && made <= STDERR_FILENO) {
    descriptor = fcntl(made, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
    close(made);
  }
  if (descriptor < 0) throw_last_error();
  return descriptor;
}

// It delegates, so that the destructor runs if this throws.
Readiness::Readiness(int other) : Readiness() {
  either_ = checked_descriptor(epoll_create1(EPOLL_CLOEXEC));
  event_ = checked_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  for (const int each : {other, event_}) {
    epoll_event readable{.events = EPOLLIN, .data = {}};
    if (epoll_ctl(either_, EPOLL_CTL_ADD, each, &readable) != 0) throw_last_error();
  }
}

Readiness::~Readiness() {
  if (birth_.inherited()) return;  // The child may have closed them, and used their numbers again.
  for (const int each : {either_, event_}) {
    if (each >= 0) close(each);
  }
}

void Readiness::force(bool is_forced) {
  if (birth_.inherited() || std::exchange(is_forced_, is_forced) == is_forced) return;
  if (eventfd_t count = 1; is_forced) {
    eventfd_write(event_, count);
  } else {
    eventfd_read(event_, &count);
  }
}

}  // namespace stile::python
