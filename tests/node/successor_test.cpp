// A reset that waits for a silent lane, while its peer's successor answers on the others.
#include <gtest/gtest.h>

#include "support/pair.hpp"

namespace stile::test {
namespace {

TEST(SuccessorTimed, AResetThatPutsOneOffFailsOnlyAfterTwoSecondsOfItsSilence) {
  Node origin = must(Node::start({}));
  std::optional<Node> peer = must(Node::start(config_for(private_lanes(4))));
  const Config config = config_for(peer->address());
  Endpoint endpoint = origin.connect(peer->address());
  must(endpoint.ping(Tag{}));
  ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);

  must(origin.inject({.action = FaultAction::drop, .lane = 1}));
  peer.reset();
  peer = must(Node::start(config));
  const auto began = std::chrono::steady_clock::now();
  must(endpoint.reset(Tag{}));
  ASSERT_FALSE(origin.completions().wait(1s));

  must(origin.inject({.action = FaultAction::drop}));
  EXPECT_EQ(next_completion(origin.completions()).code, Errc::peer_failed);
  // Its last answer came within one round of dials before the second fault.
  EXPECT_GT(std::chrono::steady_clock::now() - began, 2400ms);
}

}  // namespace
}  // namespace stile::test
