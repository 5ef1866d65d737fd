#include <array>
#include <cstring>
#include <new>
#include <stdexcept>
#include <system_error>

#include "boundary.hpp"

namespace stile::c {
namespace {

static_assert(same(STILE_OK, Errc::ok) && same(STILE_TRY_AGAIN, Errc::try_again) &&
              same(STILE_INVALID_ARGUMENT, Errc::invalid_argument) &&
              same(STILE_CLOSED, Errc::closed) && same(STILE_NOT_FOUND, Errc::not_found) &&
              same(STILE_SYSTEM, Errc::system) && same(STILE_BAD_KEY, Errc::bad_key) &&
              same(STILE_OUT_OF_BOUNDS, Errc::out_of_bounds) &&
              same(STILE_MISALIGNED, Errc::misaligned) &&
              same(STILE_ACCESS_DENIED, Errc::access_denied) &&
              same(STILE_CANCELLED, Errc::cancelled) &&
              same(STILE_PEER_FAILED, Errc::peer_failed) &&
              same(STILE_PEER_RESTARTED, Errc::peer_restarted) &&
              same(STILE_ORIGIN_FAILED, Errc::origin_failed) &&
              same(STILE_DEVICE_FAILED, Errc::device_failed));

static_assert(kErrorCodes == STILE_DEVICE_FAILED + 1, "a new code needs its name in C");

// An array, so that there is room to say that memory has run out.
thread_local std::array<char, 2048> last_error{};

struct Words {
  const char* name;
  const char* description;
};

Words words(stile_status status) {
  if (is_up_to(Errc::device_failed, status)) {
    // Both are views of literals, so a zero follows them.
    return {name(static_cast<Errc>(status)).data(), describe(static_cast<Errc>(status)).data()};
  }
  switch (status) {
    case STILE_TIMED_OUT:
      return {"timed_out", "the time ran out"};
    case STILE_NO_MEMORY:
      return {"no_memory", "memory has run out; free some and call again"};
    case STILE_INTERNAL:
      return {"internal", "Stile has met an exception that it did not expect; please report it"};
    default:
      return {"unknown", "an unknown error"};
  }
}

stile_status report_plainly(stile_status status) {
  return report(status, {words(status).description});
}

}  // namespace

stile_status report(stile_status status, std::initializer_list<std::string_view> message) noexcept {
  std::size_t length = 0;
  for (const std::string_view part : message) {
    length += part.copy(&last_error[length], last_error.size() - 1 - length);
  }
  last_error[length] = '\0';
  return status;
}

stile_status report(const Error& error) noexcept {
  return report(static_cast<stile_status>(error.code()), {error.message()});
}

stile_status report_exception() noexcept {
  try {
    throw;
  } catch (const std::bad_alloc&) {
    return report_plainly(STILE_NO_MEMORY);
  } catch (const std::length_error&) {
    return report(STILE_INVALID_ARGUMENT, {"a count is too large for any array"});
  } catch (const std::system_error& error) {
    return report(STILE_SYSTEM, {error.what()});
  } catch (const std::exception& error) {
    return report(STILE_INTERNAL, {words(STILE_INTERNAL).description, ": ", error.what()});
  } catch (...) {
    return report_plainly(STILE_INTERNAL);
  }
}

stile_status report_wait(const Result<bool>& reached) noexcept {
  if (!reached) return report(reached.error());
  return *reached ? STILE_OK : report_plainly(STILE_TIMED_OUT);
}

Status hand_out_text(const Result<std::string>& text, char** out) {
  if (!text) return tl::unexpected(text.error());
  *out = new char[text->size() + 1];
  std::memcpy(*out, text->c_str(), text->size() + 1);
  return {};
}

}  // namespace stile::c

const char* stile_status_name(stile_status status) {
  return stile::c::words(status).name;
}

const char* stile_status_describe(stile_status status) {
  return stile::c::words(status).description;
}

const char* stile_last_error() {
  return stile::c::last_error.data();
}

void stile_text_free(char* text) {
  delete[] text;
}

const char* stile_version() {
  return STILE_VERSION;
}
