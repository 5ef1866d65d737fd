#include <fcntl.h>
#include <fmt/core.h>
#include <sodium.h>
#include <sys/stat.h>

#include <cstdlib>

#include "stile/config.hpp"
#include "values/file.hpp"
#include "values/uncancellable.hpp"

namespace stile {
namespace {

constexpr std::size_t kDigits = 2 * sizeof(ClusterKey::bytes);
constexpr std::size_t kMaxFileBytes = 256;

}  // namespace

ClusterKey ClusterKey::generate() {
  const values::Uncancellable uncancellable;
  // It fails only if the system has no randomness, and a guessable key is worse than none.
  if (::sodium_init() < 0) std::abort();
  ClusterKey key;
  ::randombytes_buf(key.bytes.data(), key.bytes.size());
  return key;
}

Result<ClusterKey> ClusterKey::load(const std::filesystem::path& file) {
  const values::Uncancellable uncancellable;
  auto text = values::read_small_file(file, kMaxFileBytes);
  if (!text) return tl::unexpected(text.error());

  ClusterKey key;
  const std::size_t digits = text->find_last_not_of(" \t\r\n") + 1;
  const bool valid =
      digits == kDigits && ::sodium_hex2bin(key.bytes.data(), key.bytes.size(), text->data(),
                                            digits, nullptr, nullptr, nullptr) == 0;
  ::sodium_memzero(text->data(), text->size());
  if (valid) return key;
  // The message quotes none of the file, which may be some other secret.
  return fail(Errc::invalid_argument,
              fmt::format("{} is not a cluster key: expected {} hexadecimal digits, as `stile "
                          "keygen` writes",
                          file.native(), kDigits));
}

Status ClusterKey::save(const std::filesystem::path& file) const {
  const values::Uncancellable uncancellable;
  const values::File out(
      ::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!out) return values::cannot("create", file);

  std::array<char, kDigits + 1> line{};
  ::sodium_bin2hex(line.data(), line.size(), bytes.data(), bytes.size());
  line.back() = '\n';
  errno = ENOSPC;  // What a short write means, though it does not say so.
  const bool written =
      ::write(out.get(), line.data(), line.size()) == std::ssize(line) && ::fsync(out.get()) == 0;
  const int error_number = errno;
  ::sodium_memzero(line.data(), line.size());
  if (written) return {};
  ::unlink(file.c_str());
  return values::cannot("write", file, error_number);
}

}  // namespace stile
