#include "bench/socket.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>
#include <stdexcept>
#include <tuple>

namespace stile::bench {
namespace {

constexpr std::size_t kIpv4At = 12;  // Where SocketAddress keeps the four bytes.

bool would_wait(ssize_t result) {
  return result < 0 && (errno == EAGAIN || errno == EINTR);
}

std::size_t before_the_end(std::size_t received_bytes) {
  if (received_bytes == 0) throw std::runtime_error("the other process hung up");
  return received_bytes;
}

sockaddr_in to_native(const SocketAddress& address) {
  sockaddr_in native{.sin_family = AF_INET, .sin_port = htons(address.port)};
  std::memcpy(&native.sin_addr, &address.ip[kIpv4At], sizeof native.sin_addr);
  return native;
}

std::size_t receive_once(int descriptor, std::span<std::byte> bytes, int flags) {
  for (;;) {
    const ssize_t received = recv(descriptor, bytes.data(), bytes.size(), flags);
    if (!would_wait(received)) return checked(received, "recv");
  }
}

}  // namespace

SocketAddress loopback(unsigned host) {
  return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 127, 0, 0, static_cast<std::uint8_t>(host)}};
}

Socket& Socket::operator=(Socket&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  return *this;
}

Socket::~Socket() {
  if (descriptor_ >= 0) close(descriptor_);
}

std::pair<Socket, Socket> Socket::pair() {
  int ends[2];
  checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends), "socketpair");
  return {Socket(ends[0]), Socket(ends[1])};
}

// Accepted sockets inherit these options from their listener.
Socket Socket::tcp(int flags) {
  Socket socket(checked(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | flags, 0), "socket"));
  socket.set_tcp_option(TCP_NODELAY, 1);
  // The system's default may pace packets, which on loopback only costs time.
  // Reno is in every kernel, and open to every user.
  constexpr std::string_view kReno = "reno";
  setsockopt(socket.descriptor_, IPPROTO_TCP, TCP_CONGESTION, kReno.data(), kReno.size());
  return socket;
}

void Socket::set_tcp_option(int option, int value) const {
  checked(setsockopt(descriptor_, IPPROTO_TCP, option, &value, sizeof value), "setsockopt");
}

Socket Socket::listen(const SocketAddress& address) {
  Socket socket = tcp();
  const int on = 1;
  checked(setsockopt(socket.descriptor_, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on), "setsockopt");
  const sockaddr_in native = to_native(address);
  checked(bind(socket.descriptor_, reinterpret_cast<const sockaddr*>(&native), sizeof native),
          "bind");
  checked(::listen(socket.descriptor_, SOMAXCONN), "listen");
  return socket;
}

Socket Socket::connect(const SocketAddress& address) {
  Socket socket = tcp();
  const sockaddr_in native = to_native(address);
  checked(::connect(socket.descriptor_, reinterpret_cast<const sockaddr*>(&native), sizeof native),
          "connect");
  return socket;
}

Socket Socket::listen_briskly(const SocketAddress& address) {
  constexpr int kSecondsToSpeak = 10;
  Socket socket = listen(address);
  socket.spin();
  socket.set_tcp_option(TCP_DEFER_ACCEPT, kSecondsToSpeak);
  socket.set_tcp_option(TCP_QUICKACK, 0);
  return socket;
}

Socket Socket::dial_briskly(const SocketAddress& address) {
  Socket socket = tcp(SOCK_NONBLOCK);
  socket.set_tcp_option(TCP_QUICKACK, 0);
  const sockaddr_in native = to_native(address);
  std::ignore =
      ::connect(socket.descriptor_, reinterpret_cast<const sockaddr*>(&native), sizeof native);
  return socket;
}

Socket Socket::accept_waiting() const {
  const int accepted = accept4(descriptor_, nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK);
  if (would_wait(accepted) || (accepted < 0 && errno == ECONNABORTED)) return {};
  return Socket(checked(accepted, "accept"));
}

Socket Socket::datagrams(const SocketAddress& address) {
  Socket udp(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "socket"));
  const sockaddr_in native = to_native(address);
  checked(bind(udp.descriptor_, reinterpret_cast<const sockaddr*>(&native), sizeof native), "bind");
  return udp;
}

void Socket::send_to(const SocketAddress& address, std::span<const std::byte> bytes) const {
  const sockaddr_in native = to_native(address);
  sendto(descriptor_, bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&native),
         sizeof native);
}

bool Socket::receive_datagram(std::span<std::byte> bytes) const {
  return recv(descriptor_, bytes.data(), bytes.size(), MSG_TRUNC) == std::ssize(bytes);
}

Socket Socket::accept() const {
  return Socket(checked(accept4(descriptor_, nullptr, nullptr, SOCK_CLOEXEC), "accept"));
}

SocketAddress Socket::local_address() const {
  sockaddr_in native{};
  socklen_t size = sizeof native;
  checked(getsockname(descriptor_, reinterpret_cast<sockaddr*>(&native), &size), "getsockname");
  SocketAddress address = loopback(0);
  std::memcpy(&address.ip[kIpv4At], &native.sin_addr, sizeof native.sin_addr);
  address.port = ntohs(native.sin_port);
  return address;
}

void Socket::prefer_cubic() const {
  constexpr std::string_view kCubic = "cubic";
  setsockopt(descriptor_, IPPROTO_TCP, TCP_CONGESTION, kCubic.data(), kCubic.size());
}

void Socket::spin() {
  checked(fcntl(descriptor_, F_SETFL, O_NONBLOCK), "fcntl");
}

void Socket::send(std::span<const std::byte> bytes) const {
  while (!bytes.empty()) {
    const ssize_t sent = ::send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (!would_wait(sent)) bytes = bytes.subspan(checked(sent, "send"));
  }
}

void Socket::receive(std::span<std::byte> bytes) const {
  while (!bytes.empty()) {
    bytes = bytes.subspan(before_the_end(receive_once(descriptor_, bytes, MSG_WAITALL)));
  }
}

std::size_t Socket::receive_some(std::span<std::byte> bytes) const {
  return receive_once(descriptor_, bytes, 0);
}

std::size_t Socket::receive_waiting(std::span<std::byte> bytes) const {
  const ssize_t received = recv(descriptor_, bytes.data(), bytes.size(), MSG_DONTWAIT);
  return would_wait(received) ? 0 : before_the_end(checked(received, "recv"));
}

bool Socket::await_readable(std::chrono::milliseconds timeout) const {
  pollfd wanted{.fd = descriptor_, .events = POLLIN};
  return poll(&wanted, 1, static_cast<int>(timeout.count())) > 0;
}

void Socket::send_string(std::string_view text) const {
  send_value(text.size());
  send(std::as_bytes(std::span(text)));
}

std::string Socket::receive_string() const {
  std::string text(receive_value<std::size_t>(), '\0');
  receive(std::as_writable_bytes(std::span(text)));
  return text;
}

void Socket::finish_sending() const {
  shutdown(descriptor_, SHUT_WR);
}

// Connecting to no address is Linux's way to abort a connection and keep the
// descriptor, which other threads may still be using. The call is made directly
// because ThreadSanitizer takes the C library's connect() to make a new descriptor.
void Socket::reset() const {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  if (syscall(SYS_connect, descriptor_, &nowhere, sizeof nowhere) != 0) {
    shutdown(descriptor_, SHUT_RDWR);
  }
}

}  // namespace stile::bench
