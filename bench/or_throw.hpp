#pragma once

#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>

#include "stile/endpoint.hpp"
#include "stile/error.hpp"

namespace stile::bench {

/// For calls that have no reason to fail, so that the run is void if one does.
template <typename T>
T or_throw(Result<T> result) {
  if (!result) throw std::runtime_error(std::string(result.error().message()));
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

/// For a completion that is not ok, with the whole story if its endpoint has it.
[[noreturn]] inline void throw_failure(const Endpoint& endpoint, const Completion& completion) {
  throw std::runtime_error(
      std::string(endpoint.error().value_or(Error(completion.code)).message()));
}

}  // namespace stile::bench
