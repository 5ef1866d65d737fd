#include "tcp_counts.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

namespace stile::tools {
namespace {

/// Descriptors are given from the lowest up, and `stile ping` has a few dozen.
constexpr int kDescriptors = 256;

SocketAddress peer_of(int descriptor) {
  sockaddr_in6 end{};
  socklen_t size = sizeof end;
  SocketAddress peer;
  if (::getpeername(descriptor, reinterpret_cast<sockaddr*>(&end), &size) != 0) return peer;
  if (end.sin6_family == AF_INET6) {
    peer = {std::to_array(end.sin6_addr.s6_addr), ntohs(end.sin6_port)};
  } else if (end.sin6_family == AF_INET) {
    sockaddr_in four{};
    std::memcpy(&four, &end, sizeof four);
    peer.ip[10] = peer.ip[11] = 0xff;
    std::memcpy(&peer.ip[12], &four.sin_addr, sizeof four.sin_addr);
    peer.port = ntohs(four.sin_port);
  }
  return peer;
}

template <typename Value>
bool get_option(int descriptor, int level, int name, Value& value) {
  socklen_t size = sizeof value;
  return ::getsockopt(descriptor, level, name, &value, &size) == 0;
}

}  // namespace

TcpCounts TcpCounter::read() {
  for (int descriptor = 0; descriptor < kDescriptors; ++descriptor) {
    tcp_info info{};
    std::uint64_t cookie = 0;
    std::uint64_t cookie_after = 0;  // The descriptor may be closed and used again meanwhile.
    if (!get_option(descriptor, SOL_SOCKET, SO_COOKIE, cookie) || peer_of(descriptor) != to_ ||
        !get_option(descriptor, IPPROTO_TCP, TCP_INFO, info) ||
        !get_option(descriptor, SOL_SOCKET, SO_COOKIE, cookie_after) || cookie != cookie_after)
      continue;
    sockets_[cookie] = {.sent_packets = info.tcpi_data_segs_out,
                        .resent_packets = info.tcpi_total_retrans -
                                          std::min(info.tcpi_dsack_dups, info.tcpi_total_retrans),
                        .received_packets = info.tcpi_data_segs_in,
                        .early_packets = info.tcpi_rcv_ooopack,
                        .segment_bytes = info.tcpi_snd_mss,
                        .own_segment_bytes = info.tcpi_advmss};
  }
  TcpCounts all;
  for (const auto& [cookie, each] : sockets_) {
    all.sent_packets += each.sent_packets;
    all.resent_packets += each.resent_packets;
    all.received_packets += each.received_packets;
    all.early_packets += each.early_packets;
    all.segment_bytes = std::max(all.segment_bytes, each.segment_bytes);
    all.own_segment_bytes = each.own_segment_bytes;
  }
  return all;
}

}  // namespace stile::tools
