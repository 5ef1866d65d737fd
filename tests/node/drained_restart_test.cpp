// An endpoint whose address names no process, across its peer's drain and restart.
#include <gtest/gtest.h>

#include "support/pair.hpp"

namespace stile::test {
namespace {

TEST(ADrainedPeer, ThatHasRestartedTakesWorkRightBehindAReset) {
  Node origin = must(Node::start({}));
  std::optional<Node> peer = must(Node::start(config_for(private_lanes(2))));
  const Address typed{peer->address().lanes};
  const std::array<std::byte, 1> note{};
  Endpoint endpoint = origin.connect(typed);
  must(endpoint.notify(note, Tag{}));
  ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
  ASSERT_TRUE(peer->notifications().poll());
  must(peer->drain(kPatience));
  EXPECT_EQ(code_of(endpoint.notify(note)), Errc::peer_restarted);

  peer.reset();
  peer = must(Node::start(config_for(typed)));
  must(origin.inject(kStallEverything));
  must(endpoint.reset());
  ASSERT_EQ(code_of(endpoint.notify(note, Tag{})), Errc::ok);
  origin.clear_faults();
  EXPECT_EQ(next_completion(origin.completions()).code, Errc::ok);
}

}  // namespace
}  // namespace stile::test
