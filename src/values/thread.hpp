// How the library starts a thread.
//
// In a library that was loaded late, as by Python, a thread gets its thread-local storage at first
// use, and so does the C++ runtime, at the thread's first exception. If there is no memory then,
// the C library ends the process. So that memory is set aside first, and claimed at once.
#pragma once

#include <memory>
#include <system_error>
#include <thread>
#include <utility>

#include "values/pages.hpp"
#include "values/signals_blocked.hpp"

namespace stile::values {

/// The new thread gives back `reserve`, and takes its storage out of that.
void claim_thread_storage(std::unique_ptr<Pages> reserve) noexcept;

/// It takes none of the application's signals. Throws as the constructor of `Thread` does.
template <typename Thread = std::thread, typename Body>
[[nodiscard]] Thread start_thread(Body body) {
  constexpr std::size_t kReserveBytes = 1 << 20;  // The most by which malloc grows for a few bytes.
  auto reserve = std::make_unique<Pages>(kReserveBytes, false);
  if (reserve->bytes().empty()) {
    throw std::system_error(std::make_error_code(std::errc::not_enough_memory));
  }
  const SignalsBlocked blocked;
  return Thread([reserve = std::move(reserve), body = std::move(body)](auto... stop) mutable {
    claim_thread_storage(std::move(reserve));
    body(stop...);
  });
}

}  // namespace stile::values
