// One host:port is enough to learn a peer's lanes and what it has published.
#include <gmock/gmock.h>

#include "os/boot_time.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

class Discovery : public testing::Test {
 protected:
  [[nodiscard]] std::string lane(unsigned index) const {
    return owner_.address().lanes.at(index).socket.to_string();
  }

  Node owner_ = must(Node::start({}));
  Node asker_ = must(Node::start({}));
};

TEST_F(Discovery, AnyOneLaneTellsThemAll) {
  for (unsigned index = 0; index <= kFallbackLane; ++index) {
    EXPECT_EQ(must(asker_.resolve(lane(index))), owner_.address()) << "lane " << index;
  }
  EXPECT_FALSE(asker_.completions().wait(0s));
  EXPECT_THAT(asker_.snapshot().endpoints, testing::IsEmpty());
}

TEST_F(Discovery, ANodeReadsItsClockAsItAnswersAndLetsNothingElseBeDoneThere) {
  Endpoint endpoint = asker_.connect(owner_.address());
  std::array<std::int64_t, 2> words{};
  const auto bytes = std::as_writable_bytes(std::span(words));
  const auto outcome = [&](const Status& issued) {
    must(issued);
    const Errc code = next_completion(asker_.completions()).code;
    must(endpoint.reset(Tag{}));
    EXPECT_EQ(next_completion(asker_.completions()).code, Errc::ok);
    return code;
  };
  EXPECT_EQ(outcome(endpoint.get(bytes, kNodeClock, Tag{})), Errc::bad_key);
  EXPECT_EQ(outcome(endpoint.get(bytes.first(8), kNodeClock + 1, Tag{})), Errc::bad_key);
  EXPECT_EQ(outcome(endpoint.put(bytes.first(8), kNodeClock, Tag{})), Errc::bad_key);
  for (int turn = 0; turn < 2; ++turn) {
    const std::int64_t before = os::boot_time().count();
    EXPECT_EQ(outcome(endpoint.get(bytes.first(8), kNodeClock, Tag{})), Errc::ok);
    EXPECT_GE(words[0], before);
    EXPECT_LE(words[0], os::boot_time().count());
  }
}

TEST_F(Discovery, TheHostMayBeAName) {
  const std::string port = std::to_string(owner_.address().lanes[0].socket.port);
  EXPECT_EQ(must(asker_.resolve("localhost:" + port)), owner_.address());
}

TEST_F(Discovery, ALaneThatIsDownFailsAndAnotherGivenBesideItAnswers) {
  must(owner_.inject({.action = FaultAction::drop, .lane = 1}));
  EXPECT_THAT(asker_.resolve(lane(1)), FailsWith(Errc::peer_failed, lane(1)));
  EXPECT_EQ(must(asker_.resolve(lane(1) + "," + lane(2))), owner_.address());
  EXPECT_EQ(must(asker_.resolve(owner_.address().to_string())), owner_.address());
}

TEST_F(Discovery, AnyOneOfTheAskersOwnLanesWillDo) {
  for (unsigned index = 0; index < kFabricLanes; ++index) {
    must(asker_.inject({.action = FaultAction::drop, .lane = index}));
  }
  EXPECT_EQ(must(asker_.resolve(lane(0))), owner_.address());
}

TEST_F(Discovery, AStrangerLearnsNothingAndIsToldWhy) {
  Node stranger = must(Node::start({.key = ClusterKey::generate()}));
  EXPECT_THAT(stranger.resolve(lane(0)), FailsWith(Errc::peer_failed, "cluster key"));
}

TEST_F(Discovery, WhatIsNotAHostAndPortIsRefused) {
  for (const char* text : {"", "127.0.0.1", "127.0.0.1:0", "0.0.0.0:7000", "127.0.0.1:7000,"}) {
    EXPECT_THAT(asker_.resolve(text), FailsWith(Errc::invalid_argument, "bad address")) << text;
  }
}

TEST_F(Discovery, TheLongestAddressSurvivesAFullDirectory) {
  const LaneConfig longest{.listen = "127.0.0.1:0",
                           .advertise = "[fd00:1111:2222:3333:4444:5555:6666:7777]:65535",
                           .fallback = true};
  Config config{.lanes = std::vector(kMaxLanes, longest)};
  config.lanes.front() = {.listen = "127.0.0.1:0"};
  owner_ = must(Node::start(config));
  must(owner_.publish("a", std::string(16 * kKiB - 3, 'x')));
  EXPECT_EQ(must(asker_.resolve(lane(0))), owner_.address());
}

TEST_F(Discovery, EverythingPublishedIsListedAndNothingElse) {
  EXPECT_EQ(must(asker_.published(owner_.address())), Publications());
  for (const char* name : {"keys", "values", "withdrawn"}) must(owner_.publish(name, name));
  must(owner_.publish("withdrawn", ""));
  EXPECT_EQ(must(asker_.published(owner_.address())),
            Publications({{"keys", "keys"}, {"values", "values"}}));
}

TEST_F(Discovery, ANodeOnOneHostHasFourLanesThereAndTheFirstHasTheGivenPort) {
  const Config config = must(Config::on_host("localhost:7000"));
  ASSERT_EQ(config.lanes.size(), 4U);
  EXPECT_EQ(config.lanes[0].listen, "127.0.0.1:7000");
  EXPECT_EQ(config.lanes[3].listen, "127.0.0.1:0");
  EXPECT_EQ(must(Config::on_host("[fd00::1]")).lanes[0].listen, "[fd00::1]:0");
  EXPECT_EQ(must(Config::on_host("fd00::1")).lanes[0].listen, "[fd00::1]:0");
  EXPECT_EQ(must(Config::on_host("fd00::1:12345")).lanes[0].listen, "[fd00::1]:12345");
  EXPECT_THAT(Config::on_host(""), FailsWith(Errc::invalid_argument, "HOST:PORT"));

  owner_ = must(Node::start(must(Config::on_host("127.0.0.9"))));
  EXPECT_THAT(lane(kFallbackLane), testing::StartsWith("127.0.0.9:"));
  EXPECT_EQ(must(asker_.resolve(lane(0))), owner_.address());
}

}  // namespace
}  // namespace stile::test
