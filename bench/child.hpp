// A second process, and a socket for talking to it.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string_view>

#include "bench/socket.hpp"

namespace stile::bench {

/// The process never outlives this object, nor the thread that made it.
class Child {
 public:
  /// Forks, so call it before starting any thread. What `body` throws is printed under `name`.
  Child(std::string_view name, const std::function<void(const Socket& parent)>& body);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  [[nodiscard]] const Socket& socket() const { return socket_; }
  [[nodiscard]] pid_t pid() const { return pid_; }

  /// Waits for the process to end. True if `body` returned.
  [[nodiscard]] bool join();

 private:
  Socket socket_;
  pid_t pid_ = 0;
};

}  // namespace stile::bench
