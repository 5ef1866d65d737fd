// What peers are told while an agent starts.
#include <gmock/gmock.h>

#include "support/pair.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

// journal/bugs/starting-agent-publishes-nothing.md
TEST(Starting, KnownIssueAnAgentMaySayThatItHasNoRegion) {
  Node asker = must(Node::start({}));
  const Address address{must(Node::start(config_for(private_lanes(1)))).address().lanes};
  for (int round = 0; round < 60; ++round) {
    const ScratchDirectory directory;
    const Program agent(stile_command(),
                        agent_in(directory, {"--listen", address.lanes[0].socket.to_string(),
                                             "--region-size", "256MiB"}));
    Errc code{};
    await("an answer", [&] {
      code = code_of(asker.lookup(address, "region"));
      return code != Errc::peer_failed;
    });
    if (code == Errc::not_found) return;
    EXPECT_EQ(code, Errc::ok);
  }
  FAIL() << "every lookup came after the region";
}

}  // namespace
}  // namespace stile::test
