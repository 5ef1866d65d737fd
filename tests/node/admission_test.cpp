// Who may listen where, who is let in, and what they can look up.
#include "support/pair.hpp"

namespace stile::test {
namespace {

Errc add_one(Node& origin, const PeerProcess& target) {
  Endpoint endpoint = origin.connect(target.address());
  must(endpoint.add(target.at(kCounter), 1, Tag{}));
  return next_completion(origin.completions()).code;
}

TEST(Admission, NodesThatShareTheKeyTalk) {
  const ClusterKey key = ClusterKey::generate();
  const PeerProcess target({.key = key});
  Node origin = must(Node::start({.key = key}));
  EXPECT_EQ(add_one(origin, target), Errc::ok);
  EXPECT_EQ(target.counter(kCounter), 1U);
}

TEST(Admission, AKeyThatDiffersInOneBitGetsNothingEvenWithTheHandleAndDisturbsNobody) {
  const ClusterKey key = ClusterKey::generate();
  ClusterKey wrong = key;
  wrong.bytes.back() ^= 1U;
  PeerProcess target({.key = key});
  Node stranger = must(Node::start({.key = wrong}));
  Node member = must(Node::start({.key = key}));

  Endpoint intruding = stranger.connect(target.address());
  must(intruding.add(target.at(kOtherCounter), 1, Tag{}));
  EXPECT_EQ(add_one(member, target), Errc::ok);

  EXPECT_EQ(next_completion(stranger.completions()).code, Errc::peer_failed);
  EXPECT_NE(intruding.error().value().message().find("key"), std::string_view::npos)
      << intruding.error()->message();
  EXPECT_EQ(target.counter(kOtherCounter), 0U);
  EXPECT_GT(target.counters().connections_refused, 0U);
}

TEST(Admission, AnOriginWithoutAKeyIsRefused) {
  const PeerProcess target({.key = ClusterKey::generate()});
  Node origin = must(Node::start({}));
  EXPECT_NE(add_one(origin, target), Errc::ok);
  EXPECT_EQ(target.counter(kCounter), 0U);
}

TEST(Admission, AnOriginWithAKeySendsNothingToATargetWithoutIt) {
  const PeerProcess target;
  Node origin = must(Node::start({.key = ClusterKey::generate()}));
  EXPECT_NE(add_one(origin, target), Errc::ok);
  EXPECT_EQ(target.counter(kCounter), 0U);
}

TEST(Listening, BeyondLoopbackNeedsAKeyOrTheInsecureFlag) {
  const std::vector<LaneConfig> everywhere{{.listen = "0.0.0.0:0", .advertise = "127.0.0.1:0"}};
  EXPECT_EQ(code_of(Node::start({.lanes = everywhere})), Errc::invalid_argument);
  EXPECT_EQ(code_of(Node::start({.lanes = everywhere, .insecure = true})), Errc::ok);

  const ClusterKey key = ClusterKey::generate();
  Node keyed = must(Node::start({.lanes = everywhere, .key = key}));
  must(keyed.publish("name", "value"));
  EXPECT_TRUE(keyed.address().lanes[0].socket.is_loopback());
  EXPECT_EQ(must(must(Node::start({.key = key})).lookup(keyed.address(), "name")), "value");
}

TEST(Listening, APortInUseIsAnErrorThatNamesIt) {
  const Node holder = must(Node::start({}));
  const std::string taken = holder.address().lanes[1].socket.to_string();
  const auto second = Node::start({.lanes = {{.listen = "127.0.0.1:0"}, {.listen = taken}}});
  ASSERT_EQ(code_of(second), Errc::system);
  EXPECT_NE(second.error().message().find(taken), std::string_view::npos)
      << second.error().message();
}

TEST(Listening, AConfigurationThatMakesNoSenseIsRefused) {
  const LaneConfig good{.listen = "127.0.0.1:0"};
  const std::vector<Config> nonsense{
      {.lanes = {}},
      {.lanes = std::vector(kMaxLanes + 1, good)},
      {.lanes = {{.listen = "127.0.0.1:0", .fallback = true}}},
      {.lanes = {{.listen = "127.0.0.1"}}},
      {.lanes = {{.listen = "127.0.0.1:65536"}}},
      {.lanes = {{.listen = "0.0.0.0:0"}}, .insecure = true},
      {.streams = 17},
      {.queue_depth = 0},
  };
  for (std::size_t i = 0; i < nonsense.size(); ++i) {
    EXPECT_EQ(code_of(Node::start(nonsense[i])), Errc::invalid_argument) << "number " << i;
  }
}

class Directory : public testing::Test {
 protected:
  Result<std::string> look_up(std::string_view name) {
    return asker_.lookup(owner_.address(), name);
  }

  ClusterKey key_ = ClusterKey::generate();
  Node owner_ = must(Node::start({.key = key_}));
  Node asker_ = must(Node::start({.key = key_}));
};

TEST_F(Directory, AnEntryCanBePublishedReplacedAndWithdrawn) {
  EXPECT_EQ(code_of(look_up("ring")), Errc::not_found);
  must(owner_.publish("ring", "first"));
  must(owner_.publish("rings", "a=b\nc"));
  EXPECT_EQ(must(look_up("ring")), "first");
  EXPECT_EQ(must(look_up("rings")), "a=b\nc");
  must(owner_.publish("ring", "second"));
  EXPECT_EQ(must(look_up("ring")), "second");
  must(owner_.publish("ring", ""));
  EXPECT_EQ(code_of(look_up("ring")), Errc::not_found);
}

TEST_F(Directory, EntriesShareSixteenKibibytesAndOneThatDoesNotFitChangesNothing) {
  const std::string large(15 * kKiB, 'x');
  must(owner_.publish("large", large));
  EXPECT_FALSE(owner_.publish("more", std::string(2 * kKiB, 'y')));
  EXPECT_FALSE(owner_.publish("large", std::string(17 * kKiB, 'y')));
  EXPECT_EQ(must(look_up("large")), large);
  must(owner_.publish("large", ""));
  EXPECT_TRUE(owner_.publish("more", std::string(2 * kKiB, 'y')));
}

TEST_F(Directory, AnEntryIsTextAndHasAName) {
  EXPECT_EQ(code_of(owner_.publish("", "value")), Errc::invalid_argument);
  EXPECT_EQ(code_of(owner_.publish("ring", std::string("a\0b", 3))), Errc::invalid_argument);
  EXPECT_EQ(code_of(look_up("ring")), Errc::not_found);
}

TEST_F(Directory, AStrangerCannotReadIt) {
  must(owner_.publish("ring", "secret"));
  EXPECT_EQ(code_of(must(Node::start({})).lookup(owner_.address(), "ring")), Errc::peer_failed);
}

TEST_F(Directory, ALookupWorksOverTheFallbackAlone) {
  must(owner_.publish("ring", "here"));
  for (unsigned lane = 0; lane < kFabricLanes; ++lane) {
    must(owner_.inject({.action = FaultAction::drop, .lane = lane}));
  }
  EXPECT_EQ(must(look_up("ring")), "here");
}

TEST_F(Directory, ALookupFailsOnASilentPeerOrAnInvalidAddress) {
  must(owner_.inject(kStallEverything));
  EXPECT_EQ(code_of(look_up("ring")), Errc::peer_failed);
  EXPECT_EQ(code_of(asker_.lookup(Address{}, "ring")), Errc::invalid_argument);
  EXPECT_FALSE(asker_.completions().wait(0s));
}

}  // namespace
}  // namespace stile::test
