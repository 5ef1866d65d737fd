// What peers are told while an agent starts.
#include <gmock/gmock.h>

#include "stile/prepared_start.hpp"
#include "support/pair.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

TEST(Starting, ANodeAnswersNoLookupUntilItIsPrepared) {
  Node asker = must(Node::start({}));
  const Node node = must(start_prepared({}, [&](Node& starting) {
    EXPECT_EQ(code_of(asker.lookup(starting.address(), "a")), Errc::peer_failed);
    return starting.publish("a", "b");
  }));
  EXPECT_EQ(must(asker.lookup(node.address(), "a")), "b");
}

TEST(Starting, AnAgentNeverSaysThatItHasNoRegion) {
  Node asker = must(Node::start({}));
  const Address address{must(Node::start(config_for(private_lanes(1)))).address().lanes};
  for (int round = 0; round < 3; ++round) {
    const ScratchDirectory directory;
    const Program agent(stile_command(),
                        agent_in(directory, {"--listen", address.lanes[0].socket.to_string(),
                                             "--region-size", "256MiB"}));
    Errc code{};
    await("an answer", [&] {
      code = code_of(asker.lookup(address, "region"));
      return code != Errc::peer_failed;
    });
    EXPECT_EQ(code, Errc::ok);
  }
}

}  // namespace
}  // namespace stile::test
