// Whose bytes a fetch takes, and what it says of seeds that fail it.
#include "rank.hpp"

namespace stile::test {
namespace {

using testing::AllOf;

class AFetchsSeeds : public testing::Test {
 protected:
  Rank seed{1};
  Rank worker;
};

TEST_F(AFetchsSeeds, AreNamedIfTheyDisagree) {
  Rank other(2);
  seed.offer();
  other.offer();
  const std::vector seeds{seed.node.address(), other.node.address()};
  EXPECT_THAT(worker.fetch(seeds).wait(),
              AllOf(FailsWith(Errc::invalid_argument, "disagree on the bytes of version 1"),
                    FailsWith(Errc::invalid_argument, seeds[0].to_string()),
                    FailsWith(Errc::invalid_argument, seeds[1].to_string())));

  Rank twin(1);
  twin.offer();
  EXPECT_THAT(worker.fetch({seeds[0], twin.node.address()}).wait(), Succeeds());
  EXPECT_TRUE(worker.tensors == seed.tensors);
  EXPECT_THAT(twin.fetch({worker.node.address(), seeds[1]}).wait(),
              FailsWith(Errc::invalid_argument, "disagree"));
}

TEST_F(AFetchsSeeds, DisagreeIfSmallTensorsHaveOnlyChangedPlaces) {
  const Sizes sizes{{"a", 4}, {"b", 4}, {"c", 4}, {"d", 4}};
  const auto x = pattern(4, 1);
  const auto y = pattern(4, 2);
  Rank one(0, sizes);
  Rank other(0, sizes);
  one.tensors = {{"a", x}, {"b", y}, {"c", y}, {"d", x}};
  other.tensors = {{"a", y}, {"b", x}, {"c", x}, {"d", y}};
  one.offer();
  other.offer();
  EXPECT_THAT(Rank(0, sizes).fetch({one.node.address(), other.node.address()}).wait(),
              FailsWith(Errc::invalid_argument, "disagree on the bytes of version 1"));
}

TEST_F(AFetchsSeeds, NeedNotAllLive) {
  const Address dead = Rank().node.address();
  seed.offer();
  EXPECT_THAT(worker.fetch({dead, seed.node.address()}).wait(), Succeeds());
  EXPECT_TRUE(worker.tensors == seed.tensors);
}

TEST_F(AFetchsSeeds, AreNotSucceededByWhoeverIsGivenTheirPorts) {
  seed.offer();
  Address of_a_dead_rank = seed.node.address();
  of_a_dead_rank.incarnation ^= 2U;
  EXPECT_THAT(worker.fetch({of_a_dead_rank}, 1, 1s).wait(), FailsWith(Errc::not_found, "policy"));
  EXPECT_TRUE(worker.tensors == model(0));
  EXPECT_THAT(worker.fetch({{of_a_dead_rank.lanes}}).wait(), Succeeds());
}

TEST_F(AFetchsSeeds, AloneSayWhichOfferItTakes) {
  const Sizes sizes{{"a", 64 * kMiB}};
  Rank dead(1, sizes);
  Rank resumed(2, sizes);
  Rank first(0, sizes);
  Rank second(0, sizes);
  Rank third(0, sizes);
  dead.offer();
  first.fetch_a_part(dead);
  const Fetch middle = second.fetch(first);
  await("the first relay has served some", [&] { return middle.landed_bytes() > 0; });
  const Fetch last = third.fetch(second);
  await("the second has too", [&] { return last.landed_bytes() > 0; });

  // The third turns to the first, which by then waits for another seed.
  const Fetch waiting = first.fetch({resumed.node.address()}, 1, 1s);
  must(middle.close());
  dead.node.clear_faults();
  EXPECT_THAT(waiting.wait(), FailsWith(Errc::not_found, "policy"));
  EXPECT_EQ(waiting.landed_bytes(), 0U);
}

TEST_F(AFetchsSeeds, DoNotTakeTurnsToOutlastItsTimeout) {
  Rank twin(1);
  for (Rank* const rank : {&seed, &twin}) {
    rank->offer();
    // Messages pass, and no read does.
    must(rank->node.inject({.action = FaultAction::stall,
                            .direction = FaultDirection::sent,
                            .after_bytes = 32 * kKiB}));
  }
  const Fetch fetch = worker.fetch({seed.node.address(), twin.node.address()}, 1, 4s);
  EXPECT_THAT(fetch.wait(kPatience), FailsWith(Errc::peer_failed, "stopped at 0 of"));
}

TEST_F(AFetchsSeeds, AreNotSaidToLackAnOfferIfTheyCannotDialIt) {
  const SocketAddress gone = Rank().node.address().lanes[0].socket;
  Config config;
  config.lanes = {{.listen = "127.0.0.1:0", .advertise = gone.to_string()}};
  Rank hidden(0, kSizes, config);
  seed.offer();
  EXPECT_THAT(hidden.fetch({seed.node.address()}, 1, 3s).wait(),
              AllOf(FailsWith(Errc::peer_failed, "has not dialled this node"),
                    FailsWith(Errc::peer_failed, "loopback")));
}

TEST_F(AFetchsSeeds, AreRefusedIfTheirReleaseHasNoDigests) {
  // 0.4.0 takes any call of this service, with no result, and drops what it cannot decode.
  struct : CallHandler {
    CallResult handle(const Caller& /*caller*/,
                      std::span<const std::byte> /*request*/) noexcept override {
      return {};
    }
  } deaf;
  Node old = must(Node::start({}));
  const Serving serving = must(old.serve(Service{65}, deaf));
  EXPECT_THAT(worker.fetch({old.address()}).wait(), FailsWith(Errc::invalid_argument, "upgrade"));
  seed.offer();
  EXPECT_THAT(worker.fetch({old.address(), seed.node.address()}).wait(), Succeeds());
}

}  // namespace
}  // namespace stile::test
