#include "lanes/sealed_pair.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <bit>
#include <csignal>

#include "support/checks.hpp"

namespace stile::lanes {
namespace {

constexpr std::size_t kLongestSliceBytes = 128 << 10;
constexpr std::size_t kMostSlices = 8;

bool is_readable(const Socket& socket) {
  pollfd wanted{.fd = socket.fd(), .events = POLLIN};
  return ::poll(&wanted, 1, 0) == 1;
}

// As test::await, without the sleep: this thread is the one that does the work.
template <typename Step>
void repeat_until(std::string_view what, Step step) {
  const auto deadline = test::Clock::now() + test::kPatience;
  while (!step()) {
    if (test::Clock::now() > deadline) test::give_up(what, __FILE__, __LINE__);
  }
}

}  // namespace

SealedPair::SealedPair(std::optional<int> socket_bytes, std::uint64_t seed)
    : random(seed), scratch_(kMostSlices * (kLongestSliceBytes + kCacheLineBytes)) {
  std::signal(SIGPIPE, SIG_IGN);  // A node's threads block it.
  const Socket listener =
      test::must(Socket::listen(test::must(SocketAddress::parse("127.0.0.1:0"))));
  const auto shrink = [&](const Socket& socket, int option) {
    if (socket_bytes) ::setsockopt(socket.fd(), SOL_SOCKET, option, &*socket_bytes, sizeof(int));
  };
  shrink(listener, SO_RCVBUF);
  sending.emplace(test::must(Socket::dial({}, listener.local_address())), faults, Path{.lane = 0});
  shrink(sending->socket(), SO_SNDBUF);
  test::await("a connection", [&] { return is_readable(listener); });
  receiving.emplace(listener.accept().value(), faults, Path{.lane = 1});
}

std::size_t SealedPair::any_size(std::size_t most) {
  const std::size_t scale = std::size_t{2} << (random() % std::bit_width(most));
  return 1 + random() % std::min(scale, most);
}

std::size_t SealedPair::offer(std::vector<Bytes>& slices) {
  const IoResult sent = writer.write(*sending, slices, {snapshot});
  EXPECT_EQ(sent.error, 0);
  if (++offers_ % 3 == 0) writer.trim();
  for (std::size_t left = sent.bytes; left > 0;) {
    const std::size_t taken = std::min(left, slices.at(0).size());
    slices.front() = slices.front().subspan(taken);
    left -= taken;
    if (slices.front().empty()) slices.erase(slices.begin());
  }
  return sent.bytes;
}

void SealedPair::send(std::vector<Bytes> slices) {
  repeat_until("the slices were never taken", [&] {
    offer(slices);
    receive_some();
    return slices.empty() || error != 0;
  });
}

void SealedPair::send_raw(Bytes bytes) {
  repeat_until("the bytes were never taken", [&] {
    bytes = bytes.subspan(sending->write({&bytes, 1}).bytes);
    receive_some();
    return bytes.empty() || error != 0;
  });
}

void SealedPair::deposit(Bytes stream) {
  test::await("the stream to arrive", [&, unsent = stream]() mutable {
    if (!unsent.empty()) unsent = unsent.subspan(sending->write({&unsent, 1}).bytes);
    int count = 0;
    ::ioctl(receiving->socket().fd(), FIONREAD, &count);
    return static_cast<std::size_t>(count) == stream.size();
  });
}

void SealedPair::receive_some() {
  if (error != 0 || (!read_was_full_ && !is_readable(receiving->socket()))) return;
  // With tiny buffers, every delayed acknowledgement would stop the sender.
  const int on = 1;
  ::setsockopt(receiving->socket().fd(), IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);
  std::vector<MutableBytes> slices(any_size(kMostSlices));
  std::size_t at = 0;
  for (MutableBytes& slice : slices) {
    at += random() % 2 * (random() % kCacheLineBytes);
    slice = MutableBytes(scratch_).subspan(at, any_size(kLongestSliceBytes));
    at += slice.size();
  }
  const IoResult got = reader.read(*receiving, slices);
  error = got.error;
  read_was_full_ = got.bytes == total_size<MutableBytes>(slices);
  std::size_t left = got.bytes;
  for (const MutableBytes slice : slices) {
    const Bytes filled = slice.first(std::min(left, slice.size()));
    received.insert(received.end(), filled.begin(), filled.end());
    left -= filled.size();
  }
  if (random() % 8 == 0) reader.trim();
}

void SealedPair::receive(std::size_t bytes) {
  repeat_until("the bytes never came", [&] {
    receive_some();
    return received.size() >= bytes || error != 0;
  });
}

void SealedPair::finish() {
  ::shutdown(sending->socket().fd(), SHUT_WR);
  receive(SIZE_MAX);
}

}  // namespace stile::lanes
