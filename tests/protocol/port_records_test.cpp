// What one endpoint's finding about a lane does to the node's others.
#include "protocol/multipath/port_records.hpp"

#include <gtest/gtest.h>

namespace stile::protocol {
namespace {

using Kind = LaneFinding::Kind;

class PortRecordsTest : public testing::Test {
 protected:
  static constexpr unsigned kPort = 1;

  /// Of work that has left since the last finding.
  void note(std::uint64_t peer, Kind kind) {
    now += 1ms;
    records.note({kPort, peer}, {.kind = kind, .since = now}, now);
  }
  bool is_unanswered(std::uint64_t peer, unsigned port = kPort) const {
    return records.read({port, peer}, now).is_unanswered(now);
  }
  bool is_on_probation(std::uint64_t peer, unsigned port = kPort) const {
    return records.read({port, peer}, now).is_on_probation(now);
  }
  /// How long it has to pass trials for.
  Duration term(std::uint64_t peer) {
    const Instant began = now;
    while (is_on_probation(peer)) note(peer, Kind::passed);
    return now - began;
  }

  PortRecords records;
  Instant now = Instant{} + 1h;
};

TEST_F(PortRecordsTest, OneSilenceMakesEveryPeerAskFirstUntilAnyAnswers) {
  EXPECT_TRUE(records.is_clean(now));
  note(1, Kind::stalled);
  EXPECT_FALSE(records.is_clean(now));
  EXPECT_TRUE(is_unanswered(2));
  EXPECT_FALSE(is_unanswered(2, kPort + 1));
  note(3, Kind::answered);
  EXPECT_FALSE(is_unanswered(2));
  EXPECT_TRUE(is_unanswered(1));
}

TEST_F(PortRecordsTest, APeerWhosePortStaysDeadDoesNotKeepOthersAsking) {
  note(1, Kind::stalled);
  note(2, Kind::answered);
  for (int train = 0; train < 10; ++train) {
    note(1, Kind::unanswered);
    note(1, Kind::stalled);
  }
  EXPECT_FALSE(is_unanswered(2));
  EXPECT_FALSE(is_on_probation(2));
  EXPECT_TRUE(is_on_probation(1));
}

TEST_F(PortRecordsTest, StrikesFromTwoPeersPutOurPortOnProbationAndAnyPeersTrialsEndThat) {
  note(1, Kind::slow);
  EXPECT_FALSE(is_on_probation(3));
  note(2, Kind::slow);
  EXPECT_TRUE(is_on_probation(3));
  EXPECT_FALSE(is_on_probation(3, kPort + 1));
  EXPECT_LT(term(4), 50ms);
  EXPECT_FALSE(is_on_probation(3));
}

TEST_F(PortRecordsTest, PeersThatAreKnownToBeSlowDoNotKeepOurPortOnProbation) {
  for (const std::uint64_t peer : {1, 2, 1, 2}) note(peer, Kind::slow);
  term(3);
  for (const std::uint64_t peer : {1, 2, 1, 2}) note(peer, Kind::slow);
  EXPECT_FALSE(is_on_probation(3));
  EXPECT_TRUE(is_on_probation(1));
}

TEST_F(PortRecordsTest, OneOutageIsOneStrikeHoweverManyPeersItMeets) {
  const Instant left_at = now;
  for (std::uint64_t peer = 1; peer < 100; ++peer) {
    now += 1ms;
    records.note({kPort, peer}, {.kind = Kind::stalled, .since = left_at}, now);
  }
  note(7, Kind::answered);
  EXPECT_FALSE(is_on_probation(100));
  EXPECT_FALSE(is_unanswered(100));
}

TEST_F(PortRecordsTest, ALaneThatFailsBetweenPassesServesALongerTermThanOneThatAlwaysFailed) {
  for (int trial = 0; trial < 10; ++trial) note(1, Kind::slow);
  EXPECT_LT(term(1), 50ms);
  note(1, Kind::slow);
  const Duration second = term(1);
  EXPECT_GT(second, 300ms);
  EXPECT_LT(second, kLongestRest);
  note(1, Kind::slow);
  const Duration third = term(1);
  EXPECT_GT(third, 2 * second);
  EXPECT_LT(third, kStableAfter);
}

TEST_F(PortRecordsTest, AllIsForgottenInTime) {
  for (const std::uint64_t peer : {1, 2, 1}) note(peer, Kind::stalled);
  now += LaneRecord::kRemembered;
  EXPECT_TRUE(records.is_clean(now));
  note(1, Kind::slow);
  EXPECT_FALSE(is_on_probation(1));
  EXPECT_FALSE(is_unanswered(1));
}

}  // namespace
}  // namespace stile::protocol
