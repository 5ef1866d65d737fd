#include "bench/relay/relay.hpp"

#include <gtest/gtest.h>

#include <array>
#include <system_error>
#include <thread>
#include <vector>

#include "bench/pattern.hpp"

namespace stile::bench::relay {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

class RelayedConnection : public testing::Test {
 protected:
  static constexpr auto kRoundTrip = 4ms;

  RelayedConnection() {
    const Socket listener = Socket::listen(loopback(99));  // Where no node listens.
    front = front_of(listener.local_address());
    relay.serve(front);
    client = Socket::connect(front);
    server = listener.accept();
  }

  Relay relay{kRoundTrip};
  SocketAddress front;
  Socket client;
  Socket server;
  std::array<std::byte, 1> byte{};
};

TEST_F(RelayedConnection, TakesAtLeastHalfTheRoundTripEachWay) {
  for (const auto& [from, to] : {std::pair(&client, &server), std::pair(&server, &client)}) {
    const auto start = Clock::now();
    from->send_value(7);
    EXPECT_EQ(to->receive_value<int>(), 7);
    EXPECT_GE(Clock::now() - start, kRoundTrip / 2);
  }
}

TEST_F(RelayedConnection, CarriesMoreThanItCanHoldAndThenTheEnd) {
  std::vector<std::byte> sent((64 << 20) + 1);
  std::vector<std::byte> received(sent.size());
  Pattern{}.fill(sent, 1);
  const std::jthread sender([&] {
    client.send(sent);
    client.finish_sending();
  });
  server.receive(received);
  EXPECT_TRUE(Pattern{}.matches(received, 1));
  EXPECT_EQ(server.receive_some(byte), 0U);
}

TEST_F(RelayedConnection, PassesOnAReset) {
  server.reset();
  EXPECT_THROW((void)client.receive_some(byte), std::system_error);
}

TEST_F(RelayedConnection, IsResetIfNobodyListensBehindTheRelay) {
  EXPECT_THROW((void)Socket::connect(front).receive_some(byte), std::system_error);
}

}  // namespace
}  // namespace stile::bench::relay
