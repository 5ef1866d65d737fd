// Whether a scope is being left by an exception, as a lock's guard needs to know: what
// the lock protects may then be half changed. Rust calls such a lock poisoned.
#pragma once

#include <exception>

namespace stile::node {

class Unwinding {
 public:
  /// Not for an exception that was on its way already, which a destructor may be serving.
  explicit operator bool() const { return std::uncaught_exceptions() > before_; }

 private:
  int before_ = std::uncaught_exceptions();
};

}  // namespace stile::node
