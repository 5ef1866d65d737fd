// Descriptors for a program to wait on.
#pragma once

#include "stile/process_local.hpp"

namespace stile::python {

/// Takes what a system call has just returned, and throws if that failed. The result is none of the
/// standard three, which may be closed though the program still prints to them.
[[nodiscard]] int checked_descriptor(int made);

/// A descriptor that is readable while another is, and while it is forced to be.
class Readiness {
 public:
  explicit Readiness(int other);
  Readiness(const Readiness&) = delete;
  Readiness& operator=(const Readiness&) = delete;
  ~Readiness();

  [[nodiscard]] int descriptor() const { return either_; }
  /// Does nothing in a forked child, which shares the descriptor with its parent.
  void force(bool is_forced);

 private:
  Readiness() = default;

  Birth birth_;
  int either_ = -1;
  int event_ = -1;
  bool is_forced_ = false;
};

}  // namespace stile::python
