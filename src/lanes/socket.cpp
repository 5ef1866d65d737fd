#include "lanes/socket.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

#include "lanes/ports/host.hpp"
#include "lanes/slices.hpp"
#include "lanes/system_address.hpp"
#include "values/check.hpp"
#include "values/errno_text.hpp"

namespace stile::lanes {
namespace {

// An IPv6 socket may carry either kind of packet. Linux derives a band of its own queue from the
// older meaning of these bits, and a lower band can starve, so that is undone.
void set_dscp(int fd, unsigned dscp) {
  const auto field = static_cast<int>(dscp << 2U);
  set_option(fd, IPPROTO_IP, IP_TOS, field);
  set_option(fd, IPPROTO_IPV6, IPV6_TCLASS, field);
  set_option(fd, SOL_SOCKET, SO_PRIORITY, 0);
}

// Accepted sockets inherit these from their listener.
os::File open_socket(const SocketAddress& address, int type = SOCK_STREAM) {
  auto descriptor = os::File::one_of_many([&] {
    return ::socket(address.is_ipv4() ? AF_INET : AF_INET6, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  });
  if (!descriptor || type != SOCK_STREAM) return descriptor;
  const int fd = descriptor.get();
  set_option(fd, IPPROTO_TCP, TCP_NODELAY, 1);
  // Only to reclaim connections to machines that vanished while we were idle.
  // Where work waits, the protocol finds out a hundred times sooner.
  set_option(fd, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(fd, IPPROTO_TCP, TCP_KEEPIDLE, 300);
  set_option(fd, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  // A lane should take from the queue what it can send soon, and leave the rest
  // to its siblings.
  set_option(fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, 1 << 20);
  // BBR paces its packets, which on a fast path costs a third more CPU and sends
  // no sooner. Cubic may be barred to unprivileged processes; Reno never is.
  for (const std::string_view control : {"cubic", "reno"}) {
    const auto size = static_cast<socklen_t>(control.size());
    if (::setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, control.data(), size) == 0) break;
  }
  return descriptor;
}

tcp_info info_of(int fd) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

bool bind_to_device(int fd, const std::string& device) {
  const auto size = static_cast<socklen_t>(device.size());
  return ::setsockopt(fd, SOL_SOCKET, SO_BINDTODEVICE, device.data(), size) == 0;
}

/// `prepare` sets the options that must come before bind(), and says whether it could.
template <typename Prepare>
Result<Socket> open_listener(const SocketAddress& address, const Prepare& prepare) {
  const std::string attempt = "listen on " + address.to_string();
  os::File descriptor = open_socket(address);
  if (!descriptor) return system_failure(attempt);
  set_option(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  const SystemAddress at = to_system(address);
  if (!prepare(descriptor.get()) || ::bind(descriptor.get(), &at.any, at.size) != 0 ||
      ::listen(descriptor.get(), SOMAXCONN) != 0) {
    return system_failure(attempt);
  }
  // Each message of a handshake is answered at once, and the answer can carry its ACK.
  set_option(descriptor.get(), IPPROTO_TCP, TCP_QUICKACK, 0);
  // A dialler that is still there repeats its SYN. To answer one that has gone five times over only
  // fills a link that is losing packets already.
  set_option(descriptor.get(), IPPROTO_TCP, TCP_SYNCNT, 1);
  return Socket(std::move(descriptor));
}

template <typename Slice>
msghdr gather(std::span<const Slice> slices, std::size_t limit,
              std::array<iovec, kMaxSlices>& vectors) {
  STILE_CHECK(slices.size() <= kMaxSlices);
  msghdr message{.msg_iov = vectors.data()};
  for (const Slice& slice : slices) {
    const std::size_t size = std::min(slice.size(), limit);
    vectors[message.msg_iovlen++] = {const_cast<std::byte*>(slice.data()), size};
    limit -= size;
  }
  return message;
}

IoResult outcome(ssize_t result) {
  if (result > 0) return {.bytes = static_cast<std::size_t>(result)};
  if (result == 0) return {.error = ECONNRESET};
  return {.error = errno == EAGAIN || errno == EINTR ? 0 : errno};
}

}  // namespace

tl::unexpected<Error> system_failure(const std::string& attempt) {
  return fail(Errc::system, fmt::format("cannot {}: {}", attempt, values::errno_text(errno)));
}

// With ip_nonlocal_bind any address may be bound, so routing is asked too, which sends nothing.
// IPv4 has no route from an address that is not ours. IPv6 has, but chooses as a source only
// what an interface has, so its local routes are looked up.
bool is_local(const SocketAddress& address) {
  if (!Socket::listen({.ip = address.ip})) return false;
  const SystemAddress from = to_system({.ip = address.ip});
  const SystemAddress to = to_system({.ip = address.ip, .port = 1});
  const Socket probe(os::File::closed_on_fork(
      [&] { return ::socket(to.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0); }));
  // A sandbox may bar UDP.
  if (probe.fd() < 0 || (address.is_ipv4() && ::bind(probe.fd(), &from.any, from.size) != 0)) {
    return true;
  }
  if (::connect(probe.fd(), &to.any, to.size) != 0) return false;
  return probe.local_address().ip == address.ip ||
         (!address.is_ipv4() && ports::has_local_ipv6_route(address));
}

Result<Socket> Socket::listen(const SocketAddress& address) {
  return open_listener(address, [](int /*fd*/) { return true; });
}

Result<Socket> Socket::listen_ahead(const SocketAddress& address) {
  return open_listener(address, [](int fd) {
    set_option(fd, IPPROTO_IP, IP_FREEBIND, 1);
    return true;
  });
}

// The port is made shareable only now that it is ours. So a second node, which does not
// ask to share it, is still told that it is in use.
Result<Socket> Socket::listen_also_on(const std::string& device) const {
  set_option(fd(), SOL_SOCKET, SO_REUSEPORT, 1);
  return open_listener(local_address(), [&](int second) {
    set_option(second, SOL_SOCKET, SO_REUSEPORT, 1);
    set_option(second, IPPROTO_IP, IP_FREEBIND, 1);
    return bind_to_device(second, device);
  });
}

void Socket::hang_up() const {
  ::shutdown(fd(), SHUT_RDWR);
}

void Socket::stop_listening() const {
  if (descriptor_) ::shutdown(fd(), SHUT_RDWR);
}

Result<Socket> Socket::duplicate() const {
  auto descriptor = os::File::one_of_many([&] { return ::fcntl(fd(), F_DUPFD_CLOEXEC, 0); });
  if (!descriptor) return system_failure("duplicate a socket");
  return Socket(std::move(descriptor));
}

Result<Socket> Socket::dial(const std::optional<SocketAddress>& from, const SocketAddress& to,
                            const std::string& device, bool speaks_first, unsigned dscp) {
  const std::string attempt = "connect to " + to.to_string();
  os::File descriptor = open_socket(to);
  if (!descriptor) return system_failure(attempt);
  // So that a port which we happen to leave from cannot keep a node from restarting on it.
  set_option(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (dscp != 0) set_dscp(descriptor.get(), dscp);
  if (speaks_first) set_option(descriptor.get(), IPPROTO_TCP, TCP_QUICKACK, 0);
  if (!device.empty() && !bind_to_device(descriptor.get(), device)) return system_failure(attempt);
  if (from) {
    // Choose the port at connect(), when it can be shared between destinations.
    set_option(descriptor.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    const SystemAddress at = to_system({.ip = from->ip});
    if (::bind(descriptor.get(), &at.any, at.size) != 0) return system_failure(attempt);
  }
  const SystemAddress at = to_system(to);
  if (::connect(descriptor.get(), &at.any, at.size) != 0 && errno != EINPROGRESS) {
    return system_failure(attempt);
  }
  return Socket(std::move(descriptor));
}

void Socket::mark(unsigned dscp) const {
  set_dscp(fd(), dscp);
}

void Socket::knock(const std::optional<SocketAddress>& from, const SocketAddress& to,
                   const std::string& device) {
  const os::File descriptor = open_socket(to, SOCK_DGRAM);
  if (!descriptor || (!device.empty() && !bind_to_device(descriptor.get(), device))) return;
  if (from) {
    const SystemAddress at = to_system({.ip = from->ip});
    if (::bind(descriptor.get(), &at.any, at.size) != 0) return;
  }
  const SystemAddress at = to_system(to);
  ::sendto(descriptor.get(), "", 0, 0, &at.any, at.size);
}

tl::expected<Socket, int> Socket::accept() const {
  auto descriptor = os::File::one_of_many(
      [&] { return ::accept4(fd(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC); });
  if (!descriptor) return tl::unexpected(errno);
  return Socket(std::move(descriptor));
}

std::size_t Socket::backlog() const {
  return info_of(fd()).tcpi_unacked;  // That is what it means for a listener.
}

std::chrono::microseconds Socket::round_trip() const {
  return std::chrono::microseconds(info_of(fd()).tcpi_rtt);
}

// With no measure, the kernel gives the largest number for this, and zero for the mean.
std::chrono::microseconds Socket::least_round_trip() const {
  const tcp_info info = info_of(fd());
  return std::chrono::microseconds(std::min(info.tcpi_min_rtt, info.tcpi_rtt));
}

std::chrono::microseconds Socket::round_trip_deviation() const {
  return std::chrono::microseconds(info_of(fd()).tcpi_rttvar);
}

std::optional<std::chrono::milliseconds> Socket::unacknowledged_for() const {
  const tcp_info info = info_of(fd());
  // What comes while our own timeouts follow each other acknowledges nothing new. It is the peer's
  // retransmissions, which an outage of one direction lets through.
  if (info.tcpi_retransmits >= 2) return std::nullopt;
  int unsent_bytes = 0;
  if (info.tcpi_unacked == 0 &&
      (::ioctl(fd(), SIOCOUTQNSD, &unsent_bytes) != 0 || unsent_bytes > 0))
    return std::nullopt;
  return std::chrono::milliseconds(info.tcpi_last_ack_recv);
}

// The SYN is one.
std::optional<std::uint32_t> Socket::packets_delivered() const {
  const std::uint32_t packets = info_of(fd()).tcpi_delivered;
  return packets != 0 ? std::optional(packets) : std::nullopt;
}

std::size_t Socket::segment_bytes() const {
  return std::max<std::size_t>(info_of(fd()).tcpi_snd_mss, 536);
}

bool Socket::has_all_left() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  int unsent_bytes = 0;
  return ::getsockopt(fd(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size) == 0 &&
         memory[SK_MEMINFO_WMEM_ALLOC] == 0 && ::ioctl(fd(), SIOCOUTQNSD, &unsent_bytes) == 0 &&
         unsent_bytes == 0;
}

std::chrono::milliseconds Socket::age() const {
  return std::chrono::milliseconds(info_of(fd()).tcpi_last_data_sent);
}

IoResult Socket::read(std::span<const MutableBytes> into, std::size_t limit) const {
  std::array<iovec, kMaxSlices> vectors;
  msghdr message = gather(into, limit, vectors);
  return outcome(::recvmsg(fd(), &message, 0));
}

IoResult Socket::write(std::span<const Bytes> from, std::size_t limit, Sending how) const {
  if (burst_bytes_ != 0) return write_bursts(from, limit);
  std::array<iovec, kMaxSlices> vectors;
  const msghdr message = gather(from, limit, vectors);
  return outcome(::sendmsg(fd(), &message, MSG_NOSIGNAL | (how == Sending::more ? MSG_MORE : 0)));
}

// The kernel joins nothing to what ends a record.
IoResult Socket::write_bursts(std::span<const Bytes> from, std::size_t limit) const {
  const std::size_t total = std::min(total_size(from), limit);
  SliceCursor<Bytes> cursor(from);
  for (std::size_t done = 0; done < total;) {
    SliceList<Bytes> burst;
    burst.push(cursor, std::min<std::size_t>(total - done, burst_bytes_));
    std::array<iovec, kMaxSlices> vectors;
    const msghdr message = gather(burst.slices(), SIZE_MAX, vectors);
    const IoResult sent = outcome(::sendmsg(fd(), &message, MSG_NOSIGNAL | MSG_EOR));
    done += sent.bytes;
    if (sent.bytes < burst.bytes()) return {done, sent.error};
    cursor.skip(sent.bytes);
  }
  return {.bytes = total};
}

IoResult Socket::discard() const {
  std::array<std::byte, 16 << 10> sink;
  return outcome(::recv(fd(), sink.data(), sink.size(), 0));
}

std::size_t Socket::unread_bytes() const {
  int count = 0;
  return ::ioctl(fd(), FIONREAD, &count) == 0 ? count : 0;
}

bool Socket::has_ended() const {
  pollfd asked{.fd = fd(), .events = POLLRDHUP, .revents = 0};
  return ::poll(&asked, 1, 0) > 0;
}

void Socket::push() const {
  set_option(fd(), IPPROTO_TCP, TCP_NODELAY, 1);
}

void Socket::wake_for(std::size_t bytes) const {
  set_option(fd(), SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(bytes));
}

// SO_RCVBUF would switch the kernel's own tuning off, and is capped low on most
// systems. Raising the low-water mark grows the buffer to fit, and it stays grown.
void Socket::widen_receive_buffer() const {
  wake_for(4 << 20);
  wake_for(1);
}

void Socket::abort_on_close(bool abort) const {
  const linger how{.l_onoff = abort ? 1 : 0, .l_linger = 0};
  ::setsockopt(fd(), SOL_SOCKET, SO_LINGER, &how, sizeof how);
}

void Socket::keep_alive_after(std::chrono::seconds idle) const {
  set_option(fd(), IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(idle.count()));
}

Socket::KeepAlive Socket::keep_alive() const {
  const auto seconds = [&](int option) {
    int value = 0;
    socklen_t size = sizeof value;
    ::getsockopt(fd(), IPPROTO_TCP, option, &value, &size);
    return static_cast<std::uint16_t>(value);
  };
  return {.idle_s = seconds(TCP_KEEPIDLE), .interval_s = seconds(TCP_KEEPINTVL)};
}

void Socket::set_keep_alive(KeepAlive timing) const {
  set_option(fd(), IPPROTO_TCP, TCP_KEEPINTVL, timing.interval_s);
  set_option(fd(), IPPROTO_TCP, TCP_KEEPIDLE, timing.idle_s);
}

Socket::Silence Socket::silence() const {
  const tcp_info info = info_of(fd());
  const std::uint32_t length_ms = std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv);
  return {.length = std::chrono::milliseconds(length_ms),
          .unanswered = std::max(info.tcpi_probes, info.tcpi_retransmits)};
}

bool Socket::has_undelivered_bytes() const {
  int bytes = 0;
  return ::ioctl(fd(), SIOCOUTQ, &bytes) == 0 && bytes > 0;
}

SocketAddress Socket::local_address() const {
  SystemAddress at;
  ::getsockname(fd(), &at.any, &at.size);
  return from_system(at);
}

SocketAddress Socket::remote_address() const {
  SystemAddress at;
  ::getpeername(fd(), &at.any, &at.size);
  return from_system(at);
}

}  // namespace stile::lanes
