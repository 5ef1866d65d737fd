// What peers are told while an agent starts.
#include <gmock/gmock.h>

#include <future>

#include "support/pair.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

TEST(Starting, AnAgentNeverSaysThatItHasNoRegion) {
  Node asker = must(Node::start({}));
  const Address address{must(Node::start(config_for(private_lanes(1)))).address().lanes};
  for (int round = 0; round < 10; ++round) {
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

class WaitingLookup : public testing::Test {
 protected:
  WaitingLookup() {
    await("the lookup to ask again",
          [&] { return starting_->snapshot().counters.applied_operations >= 2; });
  }

  Node asker_ = must(Node::start({}));
  std::optional<Node> starting_ = must(Node::start_unpublished(config_for(private_lanes(1))));
  std::future<Result<std::string>> found_ = std::async(
      std::launch::async,
      [this, address = starting_->address()] { return asker_.lookup(address, "region"); });
};

TEST_F(WaitingLookup, GetsWhatTheNodeThenPublishes) {
  must(starting_->publish("region", "here"));
  EXPECT_EQ(must(found_.get()), "here");
}

TEST_F(WaitingLookup, FindsNothingIfThatIsSomethingElse) {
  must(starting_->publish("other", "here"));
  EXPECT_EQ(code_of(found_.get()), Errc::not_found);
}

TEST_F(WaitingLookup, FailsIfTheNodeStopsInstead) {
  starting_.reset();
  EXPECT_EQ(code_of(found_.get()), Errc::peer_failed);
}

}  // namespace
}  // namespace stile::test
