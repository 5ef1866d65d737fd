#include "lanes/ports/vacated.hpp"

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <charconv>
#include <string_view>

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
  char* end = std::ranges::copy(std::string_view("stile/vacated/"), &name.sun_path[1]).out;
  for (const std::uint8_t byte : socket.ip) {
    for (const int digit : {byte / 16, byte % 16}) end = std::to_chars(end, end + 1, digit, 16).ptr;
  }
  *end++ = ':';
  end = std::to_chars(end, std::end(name.sun_path), socket.port).ptr;
  const auto size = static_cast<socklen_t>(end - reinterpret_cast<const char*>(&name));
  return file && call(file.get(), reinterpret_cast<const sockaddr*>(&name), size) == 0;
}

}  // namespace

// If the name is taken, this node has told an id there that no other will.
void VacatedSockets::mark(const SocketAddress& socket) noexcept {
  values::File name = open_unix_socket();
  if (!at_name_of(socket, name, ::bind)) return;
  ::shutdown(name.get(), SHUT_RD);
  std::rotate(marks_.begin(), marks_.end() - 1, marks_.end());
  marks_.front() = {socket, std::move(name)};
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
