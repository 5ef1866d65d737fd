#include "mooncake/fresh_port.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <ctime>

#include "os/file.hpp"

namespace stile::mooncake {
namespace {

constexpr int kMostDraws = 64;
/// Seconds since 1970, in network byte order. Zero is never.
using Entry = std::uint32_t;

/// Gives the port, or zero. The kernel knows which are free, and which are reserved.
std::uint16_t try_to_bind(std::uint16_t port) {
  const auto probe =
      os::File::closed_on_fork([] { return ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0); });
  const int reuses = port != 0 ? 1 : 0;
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  socklen_t size = sizeof address;
  auto* const any = reinterpret_cast<sockaddr*>(&address);
  const bool is_bound =
      probe && ::setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &reuses, sizeof reuses) == 0 &&
      ::bind(probe.get(), any, size) == 0 && ::getsockname(probe.get(), any, &size) == 0;
  return is_bound ? ntohs(address.sin_port) : 0;
}

off_t place_of(std::uint16_t port) {
  return static_cast<off_t>(port * sizeof(Entry));
}

}  // namespace

std::uint16_t choose_fresh_port(const std::string& file) {
  const std::string path =
      file.empty() ? fmt::format("/dev/shm/stile-engine-ports-{}", ::geteuid()) : file;
  const os::File record(
      ::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status {};
  if (!record || ::fstat(record.get(), &status) != 0 || status.st_uid != ::geteuid() ||
      status.st_nlink != 1) {
    return 0;
  }
  std::uint16_t best = 0;
  Entry best_chosen_at = UINT32_MAX;
  for (int draws = 0; draws < kMostDraws && best_chosen_at != 0; ++draws) {
    const std::uint16_t port = try_to_bind(0);
    Entry entry = 0;
    if (port == 0 || ::pread(record.get(), &entry, sizeof entry, place_of(port)) < 0) return 0;
    if (ntohl(entry) > best_chosen_at) continue;
    best = port;
    best_chosen_at = ntohl(entry);
  }
  const Entry now = htonl(static_cast<Entry>(std::time(nullptr)));
  return ::pwrite(record.get(), &now, sizeof now, place_of(best)) < 0 ? 0 : best;
}

bool is_free(std::uint16_t port) {
  return try_to_bind(port) != 0;
}

}  // namespace stile::mooncake
