#include "hostile/raw_peer.hpp"

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <bit>
#include <random>
#include <utility>

#include "values/check.hpp"

namespace stile::test {

using namespace protocol;

RawPeer::RawPeer() : socket_(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  STILE_CHECK(socket_);
  // Resetting on close leaves no thousands of ports in TIME_WAIT for other tests to trip over.
  const linger reset{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
}

void RawPeer::connect(const SocketAddress& to, const std::optional<SocketAddress>& from) {
  const auto call = [&](auto function, const SocketAddress& at) {
    sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(at.port)};
    std::ranges::copy(std::span(at.ip).last(4), reinterpret_cast<std::uint8_t*>(&address.sin_addr));
    STILE_CHECK(function(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) ==
                0);
  };
  if (from) call(::bind, *from);
  call(::connect, to);
}

void RawPeer::queue(Bytes& bytes) {
  const Bytes chunk = bytes.first(std::min(bytes.size(), lanes::kMaxChunkBytes));
  bytes = bytes.subspan(chunk.size());
  if (sealing_) {
    const lanes::RecordHeader seal = sending_.seal(chunk, seals_sent_++);
    std::ranges::copy(bytes_of(seal), std::back_inserter(unsent_));
  }
  unsent_.insert(unsent_.end(), chunk.begin(), chunk.end());
}

void RawPeer::send(Bytes bytes) {
  if (!sealing_) recording_.insert(recording_.end(), bytes.begin(), bytes.end());
  while (!bytes.empty()) queue(bytes);
  const std::vector<std::byte> wire = std::exchange(unsent_, {});
  ::send(socket_.get(), wire.data(), wire.size(), MSG_NOSIGNAL);
}

void RawPeer::send_all_but_a_byte(Bytes bytes) {
  while (!bytes.empty()) queue(bytes);
  ::send(socket_.get(), unsent_.data(), unsent_.size() - 1, MSG_NOSIGNAL);
  unsent_ = std::vector{unsent_.back()};
}

void RawPeer::send_sealed(Bytes bytes) {
  const bool was_sealing = std::exchange(sealing_, true);
  send(bytes);
  sealing_ = was_sealing;
}

std::size_t RawPeer::send_until_stuck(Bytes bytes) {
  // That a peer has stopped reading is not an event. Giving up early only makes an attack milder.
  constexpr int kStuckAfterMilliseconds = 500;
  std::vector<std::byte>& wire = unsent_;
  Bytes rest = bytes;
  pollfd writable{.fd = socket_.get(), .events = POLLOUT};
  while ((!rest.empty() || !wire.empty()) && ::poll(&writable, 1, kStuckAfterMilliseconds) > 0) {
    if (wire.empty()) queue(rest);
    const ssize_t count =
        ::send(socket_.get(), wire.data(), wire.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (count < 0 && errno != EAGAIN) break;
    wire.erase(wire.begin(), wire.begin() + std::max<ssize_t>(count, 0));
  }
  return bytes.size() - std::min(bytes.size(), rest.size() + wire.size());
}

void RawPeer::finish_sending() {
  ::shutdown(socket_.get(), SHUT_WR);
}

bool RawPeer::receive(MutableBytes into) {
  if (!sealing_) return receive_bare(into);
  // A target lends nothing, so each of its runs is one chunk.
  for (lanes::RecordHeader seal; unsealed_.size() < into.size();) {
    if (!receive_bare(std::as_writable_bytes(std::span(&seal, 1)))) return false;
    std::vector<std::byte> chunk(seal.chunk_bytes);
    if (!receive_bare(chunk)) return false;
    STILE_CHECK(seal.flags == 0 && receiving_.open(seal, chunk, seals_received_++));
    unsealed_.insert(unsealed_.end(), chunk.begin(), chunk.end());
  }
  std::copy_n(unsealed_.begin(), into.size(), into.begin());
  unsealed_.erase(unsealed_.begin(), unsealed_.begin() + std::ssize(into));
  return true;
}

bool RawPeer::receive_bare(MutableBytes into) {
  return into.empty() ||
         ::recv(socket_.get(), into.data(), into.size(), MSG_WAITALL) == std::ssize(into);
}

bool RawPeer::was_hung_up_on() const {
  pollfd watched{.fd = socket_.get(), .events = POLLRDHUP, .revents = 0};
  return ::poll(&watched, 1, 0) == 1;
}

bool RawPeer::has_unread_bytes() const {
  pollfd watched{.fd = socket_.get(), .events = POLLIN, .revents = 0};
  return ::poll(&watched, 1, 0) == 1;
}

std::vector<std::byte> RawPeer::receive_to_end() {
  std::vector<std::byte> said;
  for (std::byte byte{}; receive({&byte, 1});) said.push_back(byte);
  return said;
}

bool RawPeer::shake_hands(const ClusterKey& key, const Address& name) {
  // One for all, so that connections can be of one endpoint.
  static const auto pair = std::make_shared<lanes::KeyPair>();
  return shake_hands(lanes::Handshake::Role::dialler,
                     {.key = key, .identity = {.address = name}, .pair = pair});
}

bool RawPeer::shake_hands(lanes::Handshake::Role role, const lanes::Credentials& credentials) {
  lanes::Handshake handshake(role, credentials);
  return shake_hands(handshake);
}

bool RawPeer::shake_hands(lanes::Handshake& handshake) {
  while (true) {
    if (const auto preview = handshake.preview()) preview_ = std::bit_cast<wire::Preview>(*preview);
    send(handshake.output());
    handshake.wrote(handshake.output().size());
    if (handshake.admitted()) break;
    const MutableBytes into = handshake.input();
    if (!receive(into) || !handshake.received(into.size())) return false;
  }
  if (const auto keys = handshake.take_record_keys()) {
    sending_.set_key(keys->sending, handshake.terms().cipher);
    receiving_.set_key(keys->receiving, handshake.terms().cipher);
  }
  sealing_ = true;
  return true;
}

bool RawPeer::say_hello(const wire::Hello& hello) {
  ByteQueue frame;
  wire::append_frame(frame, wire::FrameType::hello, hello);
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
