#include "node/peer_board.hpp"

#include <gtest/gtest.h>

#include <memory>

#include "node/issue_times.hpp"

namespace stile::node {
namespace {

using namespace std::chrono_literals;

constexpr Instant kDark = Instant{} + 1h;

class APeerBoard : public testing::Test {
 protected:
  void read(Duration at, Duration age) {
    board->heard(peer, kDark + at, [&] { return age; });
  }

  void shake_hands(Duration from, Duration until) {
    for (Duration at = from; at <= until; at += 150ms)
      board->greeted(peer, kDark + at, [] { return 0ns; });
  }

  std::unique_ptr<PeerBoard> board = std::make_unique<PeerBoard>();
  PeerBoard::Key peer = PeerBoard::key_of(*Address::parse("10.0.0.1:1,10.1.0.1:1"));
};

TEST_F(APeerBoard, HasNoVerdictFromSilenceAlone) {
  read(0s, 0s);
  EXPECT_FALSE(board->verdict(peer, kDark + 10s));
}

TEST_F(APeerBoard, DatesAnAnswerThatIsReadLateByItsArrival) {
  read(1500ms, 1500ms);
  board->found_failed(peer, kDark);
  EXPECT_FALSE(board->verdict(peer, kDark + 2s));
  EXPECT_EQ(board->verdict(peer, kDark + 2s + PeerBoard::kGrace), kDark);
  EXPECT_EQ(board->verdict(peer, kDark + 10s), kDark + PeerBoard::kSpread);
}

TEST_F(APeerBoard, DoesNotPassOnAFailureIfAnyoneHasHeardThePeerMeanwhile) {
  read(1500ms, 0s);
  board->found_failed(peer, kDark);
  EXPECT_FALSE(board->verdict(peer, kDark + 2100ms));
  EXPECT_FALSE(board->verdict(peer, kDark + 10s));
}

TEST_F(APeerBoard, NorWhileOldAnswersAreStillBeingRead) {
  board->found_failed(peer, kDark);
  read(2090ms, 3s);
  EXPECT_FALSE(board->verdict(peer, kDark + 2100ms));
}

TEST_F(APeerBoard, NorIfHandshakesHaveJustBegunAgain) {
  shake_hands(-2s, 300ms);
  shake_hands(1900ms, 1900ms);
  board->found_failed(peer, kDark);
  EXPECT_FALSE(board->verdict(peer, kDark + 2100ms));
}

TEST_F(APeerBoard, ButDoesIfTheyHaveLongLedToNothing) {
  shake_hands(300ms, 2100ms);
  board->found_failed(peer, kDark);
  EXPECT_TRUE(board->verdict(peer, kDark + 2100ms));
  read(2100ms, 0s);
  EXPECT_FALSE(board->verdict(peer, kDark + 2300ms));
}

TEST_F(APeerBoard, PassesNoneToAnEndpointThatHasOtherLanesToTry) {
  board->found_failed(PeerBoard::key_of(*Address::parse("10.0.0.1:1")), kDark);
  EXPECT_FALSE(board->verdict(peer, kDark + 3s));
}

TEST_F(APeerBoard, HasOneSpeakerForAPeerUntilThatFallsSilent) {
  const int first = 0;
  const int second = 0;
  EXPECT_TRUE(board->take_speakers_part(peer, &first, kDark));
  EXPECT_FALSE(board->take_speakers_part(peer, &second, kDark + 100ms));
  EXPECT_TRUE(board->take_speakers_part(peer, &first, kDark + 100ms));
  EXPECT_TRUE(board->take_speakers_part(peer, &second, kDark + 1s));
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
