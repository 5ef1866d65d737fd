// What TCP's own measures say of the way to a peer.
#include "lanes/socket.hpp"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "lanes/system_address.hpp"
#include "support/checks.hpp"

namespace stile::lanes {
namespace {

using namespace std::chrono_literals;

TEST(ADialWhoseAnswerWasLost, DoesNotTakeTheWaitForItsRepeatForARoundTrip) {
  const Socket listener = test::must(Socket::listen(*SocketAddress::parse("127.0.0.1:0")));
  const Socket dial(os::File(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)));
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{.len = 1, .filter = &drop};
  ASSERT_EQ(::setsockopt(dial.fd(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  const SystemAddress to = to_system(listener.local_address());
  ASSERT_EQ(::connect(dial.fd(), &to.any, to.size), -1);
  const int unused = 0;
  ASSERT_EQ(::setsockopt(dial.fd(), SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused), 0);
  EXPECT_EQ(dial.least_round_trip(), 0us);

  test::await("TCP to repeat itself", [&] { return ::send(dial.fd(), "x", 1, MSG_NOSIGNAL) == 1; });
  test::await("an acknowledgement", [&] {
    int unacknowledged_bytes = 0;
    return ::ioctl(dial.fd(), SIOCOUTQ, &unacknowledged_bytes) == 0 && unacknowledged_bytes == 0;
  });
  EXPECT_GT(dial.least_round_trip(), 0us);
  EXPECT_LT(dial.least_round_trip(), 500ms) << "their mean is " << dial.round_trip() / 1ms << " ms";
}

}  // namespace
}  // namespace stile::lanes
