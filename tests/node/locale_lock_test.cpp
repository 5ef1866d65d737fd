// strerror() holds the locale's lock, which a child that is forked meanwhile waits for in exit().
#include <gmock/gmock.h>

#include <atomic>
#include <cstring>

#include "support/pair.hpp"

namespace {

std::atomic<int> strerror_calls = 0;

}  // namespace

// It stands in for the C library's, in all of this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" char* strerror(int number) noexcept {
  ++strerror_calls;
  const char* const text = ::strerrordesc_np(number);
  return const_cast<char*>(text != nullptr ? text : "Unknown error");
}

namespace stile::test {
namespace {

TEST(LocaleLock, IsNotTakenToSayWhyALaneFailed) {
  const Node node = must(Node::start({}));
  Node origin = must(Node::start({}));
  Address address = node.address();
  address.lanes[1].socket.port = 1;
  const int before = strerror_calls;

  Endpoint endpoint = origin.connect(address);
  await("the lane is refused", [&] {
    must(endpoint.ping(Tag{}));
    EXPECT_EQ(next_completion(origin.completions()).code, Errc::ok);
    return origin.snapshot().endpoints.at(0).lanes.at(1).last_error == "Connection refused";
  });

  EXPECT_EQ(strerror_calls, before);
}

}  // namespace
}  // namespace stile::test
