#include "config/cluster_key.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>

#include "os/file.hpp"
#include "os/uncancellable.hpp"
#include "values/text.hpp"

namespace stile {
namespace {

constexpr std::size_t kDigits = 2 * sizeof(ClusterKey::bytes);
constexpr std::size_t kMaxFileBytes = 4096;
constexpr std::string_view kHexadecimal = "0123456789abcdefABCDEF";

/// Less its comment, and the spaces and byte order mark that editors and `cat` leave around it.
std::string_view content_of(std::string_view line) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  line = line.substr(0, line.find('#'));
  line = line.substr(0, line.find_last_not_of(" \t") + 1);
  return line.substr(std::min(line.find_first_not_of(" \t"), line.size()));
}

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  text.remove_prefix(line.size());
  if (!text.empty()) text.remove_prefix(text.starts_with("\r\n") ? 2 : 1);
  return line;
}

std::string_view kind_of(char stray) {
  if (stray == ' ' || stray == '\t') return "a space";
  if (stray == '"' || stray == '\'') return "a quotation mark";
  return stray > ' ' && stray <= '~' ? "some other character"
                                     : "an invisible or non-ASCII character";
}

/// A key that was read from a file. The list only grows, and has no lock that a fork could strand.
struct Sighting {
  using Digest = std::array<std::uint8_t, crypto_auth_hmacsha256_BYTES>;
  Digest digest;
  const Sighting* earlier;
};
std::atomic<const Sighting*> last_sighting{nullptr};

Sighting::Digest digest_of(const ClusterKey& key, const std::filesystem::path& file) {
  std::error_code ignored;
  const std::string name = absolute(file, ignored).lexically_normal();
  Sighting::Digest digest{};
  ::crypto_auth_hmacsha256(digest.data(), reinterpret_cast<const std::uint8_t*>(name.data()),
                           name.size(), key.bytes.data());
  return digest;
}

}  // namespace

void config::note_read(const ClusterKey& key, const std::filesystem::path& file) {
  if (config::was_read_from(key, file)) return;
  auto* const sighting = new Sighting{digest_of(key, file), last_sighting.load()};
  while (!last_sighting.compare_exchange_weak(sighting->earlier, sighting)) continue;
}

bool config::was_read_from(const ClusterKey& key, const std::filesystem::path& file) {
  const Sighting::Digest digest = digest_of(key, file);
  const Sighting* each = last_sighting.load();
  while (each != nullptr && each->digest != digest) each = each->earlier;
  return each != nullptr;
}

Result<std::vector<ClusterKey>> config::parse_keys(std::string_view text) {
  const auto bad = [](std::string_view cause) {
    return fail(
        Errc::invalid_argument,
        fmt::format("expected {} hexadecimal digits on a line, as `stile keygen` writes, but {}",
                    kDigits, cause));
  };
  if (text.find('\0') != std::string_view::npos)
    return bad("it is UTF-16 or binary; save it as UTF-8");
  std::vector<ClusterKey> keys;
  for (unsigned number = 1; !text.empty(); ++number) {
    const std::string_view line = take_line(text);
    const std::string_view digits = content_of(line);
    if (digits.empty()) continue;
    if (const std::size_t at = digits.find_first_not_of(kHexadecimal); at != std::string_view::npos)
      return bad(fmt::format("line {} has {} at byte {}", number, kind_of(digits[at]),
                             &digits[at] - line.data() + 1));
    if (digits.size() != kDigits) return bad(fmt::format("line {} has {}", number, digits.size()));
    if (keys.size() == kMaxClusterKeys)
      return bad(fmt::format("there are more than {} such lines", kMaxClusterKeys));
    ::sodium_hex2bin(keys.emplace_back().bytes.data(), kDigits / 2, digits.data(), kDigits, nullptr,
                     nullptr, nullptr);
  }
  if (keys.empty()) return bad("it has none");
  return keys;
}

Result<std::vector<ClusterKey>> config::load_keys(const std::filesystem::path& file) {
  const os::Uncancellable uncancellable;
  auto text = os::read_small_file(file, kMaxFileBytes);
  if (!text) {
    const std::string why = values::without_keys(std::string(text.error().message()));
    if (why == text.error().message()) return tl::unexpected(text.error());
    return fail(
        Errc::invalid_argument,
        fmt::format("{}; this must be the name of a key file, and not the key itself", why));
  }
  auto keys = parse_keys(*text);
  ::sodium_memzero(text->data(), text->size());
  if (keys) {
    for (const ClusterKey& key : *keys) note_read(key, file);
    return keys;
  }
  return fail(Errc::invalid_argument,
              fmt::format("{} is not a cluster key: {}", file.native(), keys.error().message()));
}

ClusterKey ClusterKey::generate() {
  const os::Uncancellable uncancellable;
  // It fails only if the system has no randomness, and a guessable key is worse than none.
  if (::sodium_init() < 0) std::abort();
  ClusterKey key;
  ::randombytes_buf(key.bytes.data(), key.bytes.size());
  return key;
}

Result<ClusterKey> ClusterKey::load(const std::filesystem::path& file) {
  return config::load_keys(file).map([](const auto& keys) { return keys.front(); });
}

std::string ClusterKey::id() const {
  std::array<std::uint8_t, crypto_hash_sha256_BYTES> hash{};
  ::crypto_hash_sha256(hash.data(), bytes.data(), bytes.size());
  return fmt::format("{:02x}", fmt::join(hash.begin(), hash.begin() + 4, ""));
}

Status ClusterKey::save(const std::filesystem::path& file) const {
  const os::Uncancellable uncancellable;
  const os::File out(
      ::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!out) return os::cannot("create", file);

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
  return os::cannot("write", file, error_number);
}

}  // namespace stile
