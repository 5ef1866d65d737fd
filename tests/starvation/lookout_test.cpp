// A node that has no memory still says that it lives.
#include <poll.h>

#include "lanes/datagram.hpp"
#include "lanes/datagram_socket.hpp"
#include "starvation/shortage.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

TEST(ALookoutWithoutMemory, AnswersDatagramsBesideAnInjectedFault) {
  const ClusterKey key = ClusterKey::generate();
  Threads threads;
  Node node = noting_threads(threads, [&] { return must(Node::start({.key = key})); });
  must(node.inject({.lane = 1}));
  const SocketAddress at = node.address().lanes[0].socket;
  const lanes::DatagramSocket socket = lanes::DatagramSocket::like(at);
  const Shortage shortage(threads, 0, Shortage::kEndless);
  for (int count = 0; count < 3; ++count) {
    lanes::SignedDatagram bytes = lanes::sign({.kind = lanes::Datagram::Kind::question}, key);
    ASSERT_TRUE(socket.send(bytes, {at}));
    pollfd readable{.fd = socket.fd(), .events = POLLIN, .revents = 0};
    ASSERT_EQ(::poll(&readable, 1, static_cast<int>(kPatience / 1ms)), 1);
    ASSERT_TRUE(socket.receive(bytes));
  }
}

}  // namespace
}  // namespace stile::test
