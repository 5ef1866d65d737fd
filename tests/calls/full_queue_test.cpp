// An endpoint whose queue is full behind a notification that its peer has no room for.
#include "nodes.hpp"

namespace stile::test {
namespace {

using HeldEndpoint = TwoNodes;

TEST_F(HeldEndpoint, CanBeResetHoweverOftenItWasFlushed) {
  const std::vector<std::byte> note(kMaxNotificationBytes);
  await("it is held", [&] {
    while (endpoint.notify(note)) {
    }
    return sender.snapshot().endpoints.front().held == Held::by_target;
  });
  while (endpoint.flush({})) {
  }
  ASSERT_THAT(endpoint.reset(Tag{1}), Succeeds());
  Completion completion;
  while (completion.tag != 1) completion = next();
  EXPECT_EQ(completion.code, Errc::ok);
}

}  // namespace
}  // namespace stile::test
