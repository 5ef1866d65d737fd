// Checking results and waiting for events. What a test cannot go on without throws.
#pragma once

#include <chrono>
#include <ostream>
#include <stdexcept>
#include <string>
#include <string_view>
#include <thread>
#include <type_traits>

#include "stile/error.hpp"

namespace stile {

inline std::ostream& operator<<(std::ostream& out, Errc code) {
  return out << name(code);
}

namespace test {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// How long a test waits for something that must happen. Only a failing test spends it.
inline constexpr auto kPatience = 60s;

[[noreturn]] inline void give_up(std::string_view why, const char* file, int line) {
  throw std::runtime_error(std::string(file) + ":" + std::to_string(line) + ": " +
                           std::string(why));
}

template <typename T>
T must(Result<T> result, const char* file = __builtin_FILE(), int line = __builtin_LINE()) {
  if (!result) give_up(result.error().message(), file, line);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <typename T>
Errc code_of(const Result<T>& result) {
  return result ? Errc::ok : result.error().code();
}

/// Polls for a state that nothing announces, such as a change in a snapshot.
template <typename Condition>
void await(std::string_view what, Condition condition, const char* file = __builtin_FILE(),
           int line = __builtin_LINE()) {
  const auto deadline = Clock::now() + kPatience;
  while (!condition()) {
    if (Clock::now() > deadline) give_up("never happened: " + std::string(what), file, line);
    std::this_thread::sleep_for(200us);
  }
}

/// Repeats an issuing call for as long as it says try_again.
template <typename Call>
void insist(Call call, const char* file = __builtin_FILE(), int line = __builtin_LINE()) {
  Status status;
  await(
      "room in the queue", [&] { return code_of(status = call()) != Errc::try_again; }, file, line);
  must(status, file, line);
}

}  // namespace test
}  // namespace stile
