// A listener's task, run by hand on a node that has no threads.
#include "node/inbound/listener.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sodium.h>

#include "support/pair.hpp"

namespace stile::node {
namespace {

unsigned queue_length(int listening) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(listening, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_unacked;
}

TEST(Listener, OneTurnChallengesEveryoneInALongQueue) {
  ASSERT_GE(sodium_init(), 0);
  Context context;
  context.scheduler.stop();  // So that no connection gets a turn of its own.
  auto socket = lanes::Socket::listen(*SocketAddress::resolve("127.0.0.1:0"));
  context.cap = std::make_shared<ConnectionCap>(context.roster, 0);

  std::vector<lanes::Socket> callers;
  while (callers.size() < 100) {
    callers.push_back(*lanes::Socket::dial(std::nullopt, socket->local_address()));
  }
  test::await("all are queued", [&] { return queue_length(socket->fd()) == callers.size(); });
  Listener(context, std::move(*socket), 0, 1).run(0);

  for (const lanes::Socket& caller : callers) {
    test::await("it is challenged", [&] { return caller.unread_bytes() > 0; });
  }
}

// Linux would repeat it five times for a dialler that has long gone.
TEST(Listener, RepeatsItsAnswerToADialOnlyOnce) {
  const auto socket = lanes::Socket::listen(*SocketAddress::resolve("127.0.0.1:0"));
  int retries = 0;
  socklen_t size = sizeof retries;
  ASSERT_EQ(getsockopt(socket->fd(), IPPROTO_TCP, TCP_SYNCNT, &retries, &size), 0);
  EXPECT_EQ(retries, 1);
}

}  // namespace
}  // namespace stile::node
