#include "hostile/raw_peer.hpp"

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <random>

#include "values/check.hpp"

namespace stile::test {

using namespace protocol;

RawPeer::RawPeer() : socket_(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  STILE_CHECK(socket_);
  // Resetting on close leaves no thousands of ports in TIME_WAIT for other tests to trip over.
  const linger reset{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
}

void RawPeer::connect(const SocketAddress& to) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(to.port)};
  std::ranges::copy(std::span(to.ip).last<4>(), reinterpret_cast<std::uint8_t*>(&address.sin_addr));
  STILE_CHECK(::connect(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0);
}

void RawPeer::send(Bytes bytes) {
  recording_.insert(recording_.end(), bytes.begin(), bytes.end());
  ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

std::size_t RawPeer::send_until_stuck(Bytes bytes) {
  // That a peer has stopped reading is not an event. Giving up early only makes an attack milder.
  constexpr int kStuckAfterMilliseconds = 500;
  std::size_t sent = 0;
  pollfd writable{.fd = socket_.get(), .events = POLLOUT};
  while (sent < bytes.size() && ::poll(&writable, 1, kStuckAfterMilliseconds) > 0) {
    const ssize_t count =
        ::send(socket_.get(), &bytes[sent], bytes.size() - sent, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (count < 0 && errno != EAGAIN) break;
    sent += std::max<ssize_t>(count, 0);
  }
  return sent;
}

void RawPeer::finish_sending() {
  ::shutdown(socket_.get(), SHUT_WR);
}

bool RawPeer::receive(MutableBytes into) {
  return into.empty() ||
         ::recv(socket_.get(), into.data(), into.size(), MSG_WAITALL) == std::ssize(into);
}

std::vector<std::byte> RawPeer::receive_to_end() {
  std::vector<std::byte> said;
  for (std::byte byte{}; receive({&byte, 1});) said.push_back(byte);
  return said;
}

bool RawPeer::shake_hands(const ClusterKey& key) {
  const lanes::Credentials credentials{.key = key};
  lanes::Handshake handshake(lanes::Handshake::Role::dialler, credentials);
  while (!handshake.admitted()) {
    const MutableBytes into = handshake.input();
    if (!receive(into) || !handshake.received(into.size())) return false;
    send(handshake.output());
    handshake.wrote(handshake.output().size());
  }
  return true;
}

bool RawPeer::say_hello() {
  ByteQueue frame;
  wire::append_frame(frame, wire::FrameType::hello, new_hello());
  send(frame.bytes());
  return receive_frame(wire::FrameType::welcome).has_value();
}

std::optional<wire::Ack> RawPeer::receive_ack() {
  const auto body = receive_frame(wire::FrameType::ack);
  if (!body) return std::nullopt;
  return wire::exactly<wire::Ack>(Bytes(*body).first(sizeof(wire::Ack)));
}

std::optional<std::vector<std::byte>> RawPeer::receive_frame(wire::FrameType type) {
  for (wire::Header header; receive(std::as_writable_bytes(std::span(&header, 1)));) {
    std::vector<std::byte> body(header.body_bytes);
    if (receive(body) && header.type == type) return body;
  }
  return std::nullopt;
}

wire::Hello new_hello() {
  std::random_device random;
  return {.endpoint = EndpointId{std::uint64_t{random()} << 32U | random()},
          .start = Sequence::first,
          .era = Era{1},
          .generation = Generation{1}};
}

}  // namespace stile::test
