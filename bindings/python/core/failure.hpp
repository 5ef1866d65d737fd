// Stile's errors are values and Python's are exceptions. This is where they change over.
#pragma once

#include <exception>
#include <string>
#include <type_traits>
#include <utility>

#include "stile/error.hpp"

namespace stile::python {

/// Reaches Python as the subclass of stile.Error that its code names.
class Failure : public std::exception {
 public:
  explicit Failure(Error error) : error_(std::move(error)) {}
  Failure(Errc code, std::string message) : error_(code, std::move(message)) {}

  [[nodiscard]] const Error& error() const { return error_; }

 private:
  Error error_;
};

/// The target refused the operation.
constexpr bool is_rejection(Errc code) {
  return code == Errc::bad_key || code == Errc::out_of_bounds || code == Errc::misaligned ||
         code == Errc::access_denied;
}

/// Said by an issuing call, it is of earlier work, and stays until a reset.
constexpr bool has_stuck(Errc code) {
  return code != Errc::try_again && code != Errc::invalid_argument && code != Errc::closed;
}

template <typename T>
T must(Result<T> result) {
  if (!result) throw Failure(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace stile::python
