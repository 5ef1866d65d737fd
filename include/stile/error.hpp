// Errors are values. Nothing in Stile throws, except when memory runs out.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace stile {

enum class Errc : std::uint8_t {
  ok = 0,

  // The call was refused. Nothing was issued, and the endpoint is as it was.
  try_again,         ///< A queue is full. Not a failure: take completions and call again.
  invalid_argument,  ///< The call, an address or a configuration makes no sense.
  closed,            ///< The node or the endpoint has been shut down.
  not_found,         ///< The peer publishes nothing under that name.
  system,            ///< The operating system said no: a port in use, no descriptors left.

  // The target rejected this operation. The error sticks to the endpoint.
  bad_key,        ///< No such region: never registered, or revoked.
  out_of_bounds,  ///< The range is not inside the region.
  misaligned,     ///< An atomic's word is not aligned to its size.
  access_denied,  ///< The region's rights do not allow it.

  // The operation was applied at most once; whether it was is unknown. These stick too.
  cancelled,       ///< An earlier operation failed, or the endpoint was reset or closed.
  peer_failed,     ///< No lane has worked for two seconds.
  peer_restarted,  ///< The peer's address now belongs to a process that does not know us.
};
inline constexpr std::size_t kErrorCodes = static_cast<std::size_t>(Errc::peer_restarted) + 1;

/// The enumerator's own name, such as "peer_failed".
[[nodiscard]] std::string_view name(Errc code);

/// One sentence on what the code means and what to do about it.
[[nodiscard]] std::string_view describe(Errc code);

class Error {
 public:
  explicit Error(Errc code) : code_(code) {}
  Error(Errc code, std::string message)
      : code_(code), message_(std::make_shared<const std::string>(std::move(message))) {}

  [[nodiscard]] Errc code() const { return code_; }

  /// What happened, to which peer, and what to do next. Lives as long as the error.
  [[nodiscard]] std::string_view message() const { return message_ ? *message_ : describe(code_); }

 private:
  Errc code_;
  std::shared_ptr<const std::string> message_;
};

template <typename T>
using Result = tl::expected<T, Error>;
using Status = Result<void>;

/// `return fail(Errc::system, "...")` from any function that returns a Result.
[[nodiscard]] inline tl::unexpected<Error> fail(Errc code) {
  return tl::unexpected(Error(code));
}
[[nodiscard]] inline tl::unexpected<Error> fail(Errc code, std::string message) {
  return tl::unexpected(Error(code, std::move(message)));
}

}  // namespace stile
