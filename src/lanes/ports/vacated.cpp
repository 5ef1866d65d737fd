#include "lanes/ports/vacated.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>

namespace stile::ports {
namespace {

values::File open_unix_socket() {
  return values::File::closed_on_fork(
      [] { return ::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0); });
}

/// `call` is bind or connect. Every release must spell the name alike.
template <typename Call>
bool at_name_of(const SocketAddress& socket, const values::File& file, const Call& call) {
  sockaddr_un name{.sun_family = AF_UNIX};
  const char* end = fmt::format_to(&name.sun_path[1], "stile/vacated/{:02x}:{}",
                                   fmt::join(socket.ip, ""), socket.port);
  const auto size = static_cast<socklen_t>(end - reinterpret_cast<const char*>(&name));
  return file && call(file.get(), reinterpret_cast<const sockaddr*>(&name), size) == 0;
}

}  // namespace

// If the name is taken, this node has told an id there that no other will.
void VacatedSockets::mark(const SocketAddress& socket) noexcept {
  try {
    values::File name = open_unix_socket();
    if (!at_name_of(socket, name, ::bind)) return;
    ::shutdown(name.get(), SHUT_RD);
    std::rotate(marks_.begin(), marks_.end() - 1, marks_.end());
    marks_.front() = {socket, std::move(name)};
  } catch (const std::bad_alloc&) {
    return;
  }
}

void VacatedSockets::unmark(const SocketAddress& socket) noexcept {
  auto* const found = std::ranges::find(marks_, socket, &Mark::socket);
  if (found == marks_.end()) return;
  *found = {};
  std::rotate(found, found + 1, marks_.end());
}

std::vector<SocketAddress> VacatedSockets::among(std::vector<SocketAddress> sockets) {
  if (sockets.empty()) return sockets;
  const values::File probe = open_unix_socket();
  std::erase_if(sockets,
                [&](const SocketAddress& each) { return !at_name_of(each, probe, ::connect); });
  return sockets;
}

}  // namespace stile::ports
