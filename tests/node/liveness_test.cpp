#include "protocol/search/liveness.hpp"

#include <gtest/gtest.h>

#include <memory>

#include "node/outbound/issue_times.hpp"
#include "node/peers/peers.hpp"

namespace stile::node {
namespace {

using namespace std::chrono_literals;
using protocol::Liveness;

constexpr Instant kDark = Instant{} + 1h;

class APeer : public testing::Test {
 protected:
  void read(Duration at, Duration age) {
    liveness.heard(kDark + at, [&] { return age; });
  }

  void shake_hands(Duration from, Duration until) {
    for (Duration at = from; at <= until; at += 150ms)
      liveness.greeted(kDark + at, [] { return 0ns; });
  }

  Peers peers;
  const std::shared_ptr<Peer> peer = peers.at(*Address::parse("10.0.0.1:1,10.1.0.1:1"));
  Liveness& liveness = peer->search().liveness;
};

TEST_F(APeer, OwnsTheLatestBareKeysThatItsProcessHasAcceptedAtItsOwnLanes) {
  constexpr protocol::Incarnation kProcess{7};
  constexpr auto kNobody = protocol::Incarnation::unknown;
  const SocketAddress& lane = peer->lanes().lanes[1].socket;
  peers.note_process(*peer, kProcess);
  for (std::uint64_t key = 11; key <= 15; ++key) peers.note_key(kProcess, RegionKey{key});
  EXPECT_EQ(peers.owner_of(RegionKey{11}, lane), kNobody);
  EXPECT_EQ(peers.owner_of(RegionKey{12}, lane), kProcess);
  EXPECT_EQ(peers.owner_of(RegionKey{12}, SocketAddress()), kNobody);
  peers.note_process(*peer, protocol::Incarnation{9});
  EXPECT_EQ(peers.owner_of(RegionKey{12}, lane), kNobody);
}

TEST_F(APeer, HasNoVerdictFromSilenceAlone) {
  read(0s, 0s);
  EXPECT_FALSE(liveness.verdict(kDark + 10s));
}

TEST_F(APeer, DatesAnAnswerThatIsReadLateByItsArrival) {
  read(1500ms, 1500ms);
  liveness.found_failed(kDark);
  EXPECT_FALSE(liveness.verdict(kDark + 2s));
  EXPECT_EQ(liveness.verdict(kDark + 2s + Liveness::kGrace), kDark);
  EXPECT_EQ(liveness.verdict(kDark + 10s), kDark + Liveness::kSpread);
}

TEST_F(APeer, DoesNotPassOnAFailureIfAnyoneHasHeardThePeerMeanwhile) {
  read(1500ms, 0s);
  liveness.found_failed(kDark);
  EXPECT_FALSE(liveness.verdict(kDark + 2100ms));
  EXPECT_FALSE(liveness.verdict(kDark + 10s));
}

TEST_F(APeer, NorWhileOldAnswersAreStillBeingRead) {
  liveness.found_failed(kDark);
  read(2090ms, 3s);
  EXPECT_FALSE(liveness.verdict(kDark + 2100ms));
}

TEST_F(APeer, NorIfHandshakesHaveJustBegunAgain) {
  shake_hands(-2s, 300ms);
  shake_hands(1900ms, 1900ms);
  liveness.found_failed(kDark);
  EXPECT_FALSE(liveness.verdict(kDark + 2100ms));
}

TEST_F(APeer, ButDoesIfTheyHaveLongLedToNothing) {
  shake_hands(300ms, 2100ms);
  liveness.found_failed(kDark);
  EXPECT_TRUE(liveness.verdict(kDark + 2100ms));
  read(2100ms, 0s);
  EXPECT_FALSE(liveness.verdict(kDark + 2300ms));
}

TEST_F(APeer, PassesNoneToAnEndpointThatHasOtherLanesToTry) {
  const auto other = peers.at(*Address::parse("10.0.0.1:1"));
  other->search().liveness.found_failed(kDark);
  EXPECT_FALSE(liveness.verdict(kDark + 3s));
}

TEST_F(APeer, HasItsVerdictHoweverManyOthersAreHeard) {
  std::vector<std::shared_ptr<Peer>> others;
  for (std::uint16_t port = 1; port <= 4096; ++port) {
    Address lanes = peer->lanes();
    lanes.lanes[0].socket.port += port;
    others.emplace_back(peers.at(lanes))->search().liveness.heard(kDark + 2s, [] { return 0ns; });
  }
  liveness.found_failed(kDark);
  EXPECT_TRUE(liveness.verdict(kDark + 3s));
}

TEST_F(APeer, HasOneSpeakerForAPeerUntilThatFallsSilent) {
  const int first = 0;
  const int second = 0;
  EXPECT_TRUE(liveness.take_speakers_part(&first, kDark));
  EXPECT_FALSE(liveness.take_speakers_part(&second, kDark + 100ms));
  EXPECT_TRUE(liveness.take_speakers_part(&first, kDark + 100ms));
  EXPECT_TRUE(liveness.take_speakers_part(&second, kDark + 1s));
}

TEST(IssueTimes, AreThoseOfTheOldestWorkThatHasNotRetired) {
  IssueTimes times;
  times.note(0, kDark, 0);
  times.note(10, kDark + 1s, 0);
  times.note(20, kDark + 2s, 0);
  for (const std::uint64_t retired : {0, 9, 10, 19, 20}) {
    const Duration late = times.oldest(retired) - (kDark + retired / 10 * 1s);
    EXPECT_GE(late, 0s);
    EXPECT_LT(late, 20ms);
  }
}

}  // namespace
}  // namespace stile::node
