#include "node/inbound/session.hpp"

#include <gtest/gtest.h>

#include <new>

namespace stile::node {
namespace {

class ASessionsLock : public testing::Test {
 protected:
  ASessionsLock() {
    context.staging = std::make_shared<StagingArea>();
    session.emplace(context, protocol::SessionId{1}, 1, SocketAddress(), SocketAddress());
    const protocol::wire::Hello hello{.start = protocol::Sequence::first,
                                      .era = protocol::Era{1},
                                      .generation = protocol::Generation{1}};
    channel = &Session::Access(*session)->handle_hello(hello);
  }

  Context context;
  std::optional<Session> session;
  protocol::TargetChannel* channel = nullptr;
  bool woken = false;
};

TEST_F(ASessionsLock, ClosesItsConnectionsIfAnExceptionLeavesIt) {
  const auto run_out = [&] {
    const Session::Access target(*session, channel, &woken);
    throw std::bad_alloc();
  };
  EXPECT_THROW(run_out(), std::bad_alloc);
  EXPECT_TRUE(channel->is_closed());
  EXPECT_TRUE(woken);
}

TEST_F(ASessionsLock, DoesNotIfItWasTakenWhileOneWasOnItsWay) {
  const auto look = [&](const void* /*unused*/) { Session::Access(*session, channel, &woken); };
  const auto run_out = [&] {
    const std::unique_ptr<void, decltype(look)> guard(this, look);
    throw std::bad_alloc();
  };
  EXPECT_THROW(run_out(), std::bad_alloc);
  EXPECT_FALSE(channel->is_closed());
}

}  // namespace
}  // namespace stile::node
