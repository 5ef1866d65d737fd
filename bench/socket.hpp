// Stream sockets for the benchmarks' own plumbing. Failures are thrown.
#pragma once

#include <cerrno>
#include <chrono>
#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <type_traits>
#include <utility>

#include "stile/address.hpp"

namespace stile::bench {

/// The result of a system call, unless that failed.
template <typename T>
T checked(T result, const char* call) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call);
  return result;
}

/// 127.0.0.`host`, with any port.
[[nodiscard]] SocketAddress loopback(unsigned host);

/// One thread may send while another receives. TCP is over IPv4, without Nagle's delay.
class Socket {
 public:
  Socket() = default;
  Socket(Socket&& other) noexcept { *this = std::move(other); }
  Socket& operator=(Socket&& other) noexcept;
  ~Socket();

  /// Two connected Unix sockets.
  [[nodiscard]] static std::pair<Socket, Socket> pair();
  [[nodiscard]] static Socket listen(const SocketAddress& address);
  [[nodiscard]] static Socket connect(const SocketAddress& address);
  [[nodiscard]] Socket accept() const;

  // For a caller that polls, and whose dialler speaks first. No call on these sockets waits, and no
  // segment or wakeup is spent on an acknowledgement that data can carry.
  [[nodiscard]] static Socket listen_briskly(const SocketAddress& address);
  /// If it fails, the first send does.
  [[nodiscard]] static Socket dial_briskly(const SocketAddress& address);
  /// Its descriptor is negative if none was waiting.
  [[nodiscard]] Socket accept_waiting() const;

  /// UDP. Neither call waits or throws: what cannot be sent is lost.
  [[nodiscard]] static Socket datagrams(const SocketAddress& address);
  void send_to(const SocketAddress& address, std::span<const std::byte> bytes) const;
  /// False unless one of just that size was waiting.
  [[nodiscard]] bool receive_datagram(std::span<std::byte> bytes) const;

  [[nodiscard]] SocketAddress local_address() const;
  [[nodiscard]] int descriptor() const { return descriptor_; }

  /// The congestion control that Stile's lanes choose, if the kernel allows it.
  void prefer_cubic() const;
  /// From now on, wait by asking again rather than by sleeping.
  void spin();

  void send(std::span<const std::byte> bytes) const;
  /// Fills `bytes`. An end of stream is a failure.
  void receive(std::span<std::byte> bytes) const;
  /// Waits for at least one byte. 0 is the end of the stream.
  [[nodiscard]] std::size_t receive_some(std::span<std::byte> bytes) const;
  /// Takes what is there, perhaps nothing. An end of stream is a failure.
  [[nodiscard]] std::size_t receive_waiting(std::span<std::byte> bytes) const;
  /// Sleeps until a receive would not wait. False if the time ran out first.
  bool await_readable(std::chrono::milliseconds timeout) const;

  // Messages between two copies of this program.
  template <typename T>
  requires std::is_trivially_copyable_v<T>
  void send_value(const T& value) const { send(std::as_bytes(std::span(&value, 1))); }
  template <typename T>
  requires std::is_trivially_copyable_v<T>
  [[nodiscard]] T receive_value() const {
    T value{};
    receive(std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }
  void send_string(std::string_view text) const;
  [[nodiscard]] std::string receive_string() const;

  /// Tells the peer that nothing more will come.
  void finish_sending() const;
  /// Resets a TCP connection, and wakes the threads that wait on it.
  void reset() const;

 private:
  explicit Socket(int descriptor) : descriptor_(descriptor) {}
  [[nodiscard]] static Socket tcp(int flags = 0);
  void set_tcp_option(int option, int value) const;

  int descriptor_ = -1;
};

}  // namespace stile::bench
