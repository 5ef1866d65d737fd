#include "lanes/datagram_socket.hpp"

#include <cerrno>

#include "lanes/system_address.hpp"

namespace stile::lanes {
namespace {

/// For the questions of thousands of peers at once. The system may allow less.
constexpr int kBufferBytes = 4 << 20;

struct Control {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))> bytes{};
};

template <typename Info>
void attach(msghdr& message, int level, int type, const Info& info) {
  cmsghdr* const header = CMSG_FIRSTHDR(&message);
  *header = {.cmsg_len = CMSG_LEN(sizeof info), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(header), &info, sizeof info);
  message.msg_controllen = CMSG_SPACE(sizeof info);
}

template <typename Info>
Info info_in(const cmsghdr& header) {
  Info info{};
  std::memcpy(&info, CMSG_DATA(&header), sizeof info);
  return info;
}

}  // namespace

DatagramSocket DatagramSocket::like(const SocketAddress& address) {
  DatagramSocket socket;
  socket.descriptor_ = os::File::one_of_many([&] {
    return ::socket(address.is_ipv4() ? AF_INET : AF_INET6,
                    SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  });
  set_option(socket.fd(), SOL_SOCKET, SO_RCVBUF, kBufferBytes);
  set_option(socket.fd(), SOL_SOCKET, SO_SNDBUF, kBufferBytes);
  return socket;
}

DatagramSocket DatagramSocket::bind(const SocketAddress& address) {
  DatagramSocket socket = like(address);
  if (address.is_ipv4()) {
    set_option(socket.fd(), IPPROTO_IP, IP_PKTINFO, 1);
  } else {
    set_option(socket.fd(), IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  }
  return socket.take(address) ? std::move(socket) : DatagramSocket();
}

bool DatagramSocket::is_taken(const SocketAddress& address) {
  const DatagramSocket socket = like(address);
  return !socket.take(address) && errno == EADDRINUSE;
}

bool DatagramSocket::take(const SocketAddress& address) const {
  set_option(fd(), IPPROTO_IP, IP_FREEBIND, 1);
  const SystemAddress at = to_system(address);
  return ::bind(fd(), &at.any, at.size) == 0;
}

bool DatagramSocket::send(Bytes bytes, const Way& way) const {
  SystemAddress to = to_system(way.remote);
  iovec slice{const_cast<std::byte*>(bytes.data()), bytes.size()};
  Control control;
  msghdr message{.msg_name = &to.any,
                 .msg_namelen = to.size,
                 .msg_iov = &slice,
                 .msg_iovlen = 1,
                 .msg_control = control.bytes.data(),
                 .msg_controllen = control.bytes.size()};
  const bool has_source = way.local && way.local->is_ipv4() == way.remote.is_ipv4();
  const SystemAddress from = has_source ? to_system(*way.local) : SystemAddress();
  if (way.remote.is_ipv4()) {
    attach(message, IPPROTO_IP, IP_PKTINFO,
           in_pktinfo{static_cast<int>(way.interface), from.v4.sin_addr, {}});
  } else {
    attach(message, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{from.v6.sin6_addr, way.interface});
  }
  return ::sendmsg(fd(), &message, 0) >= 0 || errno != EAGAIN;
}

std::optional<DatagramSocket::Arrival> DatagramSocket::receive(MutableBytes into) const {
  SystemAddress from;
  iovec slice{into.data(), into.size()};
  Control control;
  msghdr message{.msg_name = &from.any,
                 .msg_namelen = from.size,
                 .msg_iov = &slice,
                 .msg_iovlen = 1,
                 .msg_control = control.bytes.data(),
                 .msg_controllen = control.bytes.size()};
  const ssize_t count = ::recvmsg(fd(), &message, MSG_TRUNC);
  if (count < 0) return std::nullopt;
  Arrival arrival{static_cast<std::size_t>(count), {from_system(from)}};
  const cmsghdr* const header = CMSG_FIRSTHDR(&message);
  if (header == nullptr) return arrival;
  SystemAddress to;
  if (header->cmsg_level == IPPROTO_IP) {
    const auto info = info_in<in_pktinfo>(*header);
    to.v4 = {.sin_family = AF_INET, .sin_addr = info.ipi_spec_dst};
    arrival.way.interface = static_cast<unsigned>(info.ipi_ifindex);
  } else {
    const auto info = info_in<in6_pktinfo>(*header);
    to.v6 = {.sin6_family = AF_INET6, .sin6_addr = info.ipi6_addr};
    arrival.way.interface = info.ipi6_ifindex;
  }
  arrival.way.local = from_system(to);
  return arrival;
}

}  // namespace stile::lanes
