// A descriptor for event loops, which is readable while it is raised.
#pragma once

#include <fmt/core.h>
#include <sys/eventfd.h>

#include <system_error>

#include "os/file.hpp"

namespace stile::nixl {

class Flag {
 public:
  [[nodiscard]] static Result<Flag> make() {
    os::File file(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
    if (file) return Flag(std::move(file));
    return fail(Errc::system, fmt::format("cannot make a descriptor to wait on: {}",
                                          std::generic_category().message(errno)));
  }

  [[nodiscard]] int descriptor() const { return file_.get(); }
  void raise() const { ::eventfd_write(file_.get(), 1); }
  void lower() const {
    eventfd_t count = 0;
    ::eventfd_read(file_.get(), &count);
  }

 private:
  explicit Flag(os::File file) : file_(std::move(file)) {}

  os::File file_;
};

}  // namespace stile::nixl
