// What every C function does: refuse NULL, turn errors and exceptions into a status
// and a message, and hand results out.
#pragma once

#include <algorithm>
#include <chrono>
#include <initializer_list>
#include <string>
#include <string_view>
#include <utility>

#include "stile/c/status.h"
#include "stile/error.hpp"

namespace stile::c {

/// These keep the message for stile_last_error(). None allocates.
stile_status report(stile_status status, std::initializer_list<std::string_view> message) noexcept;
stile_status report(const Error& error) noexcept;
stile_status report_exception() noexcept;

inline stile_status report(const Status& status) noexcept {
  return status ? STILE_OK : report(status.error());
}
inline stile_status report(stile_status already_reported) noexcept {
  return already_reported;
}

/// For the waits, which give false when the time runs out.
stile_status report_wait(const Result<bool>& reached) noexcept;

/// C callers may pass any number, and the library subtracts from what it is given.
inline std::chrono::nanoseconds timeout(int64_t timeout_ns) {
  return std::chrono::nanoseconds(std::max<int64_t>(timeout_ns, 0));
}

/// Runs `body`, which returns a Status or what report() gave it, unless one of `required` is NULL.
template <typename Body>
stile_status guard(std::initializer_list<const void*> required, const Body& body,
                   const char* function = __builtin_FUNCTION()) noexcept {
  for (const void* pointer : required) {
    if (pointer == nullptr) {
      return report(STILE_INVALID_ARGUMENT, {function, " was given NULL where it needs a value"});
    }
  }
  try {
    return report(body());
  } catch (...) {
    return report_exception();
  }
}

/// Makes a result NULL before anything can fail, so that callers may always free it.
template <typename T>
T** cleared(T** out) noexcept {
  if (out != nullptr) *out = nullptr;
  return out;
}

template <typename Object, typename T>
Status hand_out(Result<T> result, Object** out) {
  if (!result) return tl::unexpected(result.error());
  *out = new Object{std::move(*result)};
  return {};
}

/// The copy is for stile_text_free().
Status hand_out_text(const Result<std::string>& text, char** out);

/// Whether a number from C is one of an enumeration that counts from 0 to `last`.
template <typename Enum>
bool is_up_to(Enum last, int number) {
  return number >= 0 && number <= static_cast<int>(last);
}

template <typename Enum>
constexpr bool same(int number, Enum enumerator) {
  return number == static_cast<int>(enumerator);
}

}  // namespace stile::c
