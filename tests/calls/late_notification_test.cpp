// A thread that is stopped as it queues a notification.
#include <future>
#include <thread>

#include "node/calls/session_calls.hpp"
#include "nodes.hpp"

namespace stile::test {
namespace {

struct LateNotification : testing::Test, protocol::BootClock {
  Duration boot_time() override { return read(); }

  std::function<Duration()> read;
  const protocol::LeaseEnd expiry{*this, 2s};
  node::Services services;
  node::NotificationQueue queue;
  node::SessionCalls calls{services, queue, {}};
};

TEST_F(LateNotification, IsTurnedDownAndCanComeAgain) {
  const NotificationNumber number{.stream = 1, .serial = 1};
  const auto numbered = std::as_bytes(std::span(&number, 1));
  read = [] { return 2s; };
  EXPECT_FALSE(calls.notify({}, expiry));
  EXPECT_EQ(calls.handle(Service::notifications, {}, expiry).status, Errc::try_again);
  EXPECT_EQ(calls.handle(Service::transfers, numbered, expiry).status, Errc::try_again);
  EXPECT_EQ(queue.size(), 0U);
  read = [] { return 1s; };
  EXPECT_EQ(calls.handle(Service::transfers, numbered, expiry).status, Errc::ok);
  EXPECT_EQ(queue.size(), 1U);
}

TEST_F(LateNotification, ThatWasInTimeIsSeenByEveryPollAfterTheClockWasRead) {
  const auto aside = queue.set_aside("aside");
  for (const std::string_view text : {"plain", "aside"}) {
    node::NotificationQueue& its = text == "aside" ? *aside : queue;
    std::future<bool> is_seen;
    read = [&] {
      is_seen = std::async(std::launch::async, [&] { return its.poll().has_value(); });
      is_seen.wait_for(200ms);
      return 1s;
    };
    EXPECT_TRUE(calls.notify(std::as_bytes(std::span(text)), expiry));
    EXPECT_TRUE(is_seen.get());
  }
}

}  // namespace
}  // namespace stile::test
