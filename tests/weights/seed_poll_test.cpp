// The choice of an offer, on a virtual clock.
#include "weights/seed_poll.hpp"

#include <gmock/gmock.h>

namespace stile::weights {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ASeedPoll : public testing::Test {
 protected:
  static constexpr std::uint64_t kVersion = 7;

  void answer(std::size_t seed, const OfferId& offer, bool is_whole = true) {
    poll.handle_report(seed, seed + 1,
                       {.has_name = 1,
                        .is_whole = is_whole ? std::uint8_t{1} : std::uint8_t{0},
                        .version = kVersion,
                        .offer = offer},
                       now);
  }
  void answer_growing(std::size_t seed, const OfferId& offer) {
    poll.handle_report(seed, seed + 1,
                       {.has_name = 1, .is_growing = 1, .version = kVersion, .offer = offer}, now);
  }
  /// Both have answered their first question.
  void settle_on(const OfferId& offer) {
    answer(0, offer);
    answer(1, offer, false);
    now += kOfferLost;
    ASSERT_THAT(poll.take_questions(false, now), IsEmpty());
    ASSERT_THAT(poll.take_questions(true, now), ElementsAre(0, 1));
  }

  Instant now{1h};
  SeedPoll poll{std::vector<Address>(2), kVersion, 0};
  const std::vector<std::size_t> first_questions = poll.take_questions(false, now);
};

TEST_F(ASeedPoll, AsksAgainOneThatMayHaveOfferedSinceItAnswered) {
  answer(0, {1});
  answer(1, {});
  EXPECT_FALSE(poll.is_settled() || poll.may_read(now));
  ASSERT_THAT(poll.take_questions(false, now), ElementsAre(1));
  answer(1, {2});
  ASSERT_TRUE(poll.dissenter());
  EXPECT_EQ(poll.dissenter()->address.incarnation, 2U);
  EXPECT_FALSE(poll.is_settled());
}

TEST_F(ASeedPoll, LetsBytesLandButNoFetchSucceedWhileASeedIsSilent) {
  answer(0, {1});
  EXPECT_TRUE(poll.may_read(now + kHeartbeat));
  poll.handle_failure(1, Error(Errc::peer_restarted));
  EXPECT_FALSE(poll.is_settled());
  ASSERT_THAT(poll.take_questions(false, now), ElementsAre(1));
  poll.handle_failure(1, Error(Errc::peer_failed));
  EXPECT_TRUE(poll.is_settled());
}

TEST_F(ASeedPoll, DoesNotWaitForASeedWhosePortsAStrangerHasInPart) {
  answer(0, {1});
  poll.handle_failure(1, Error(Errc::peer_restarted));
  ASSERT_THAT(poll.take_questions(false, now), ElementsAre(1));
  poll.handle_failure(1, Error(Errc::peer_restarted));
  EXPECT_TRUE(poll.is_settled());
}

TEST_F(ASeedPoll, TakesPlainBytesToAgreeWithAnyTypes) {
  answer(0, {.content = 1, .types = 3});
  answer(1, {.content = 1});
  EXPECT_TRUE(poll.is_settled());
}

TEST_F(ASeedPoll, TakesOtherTypesToDisagree) {
  answer(0, {.content = 1, .types = 3});
  answer(1, {.content = 1, .types = 5});
  EXPECT_TRUE(poll.dissenter());
}

TEST_F(ASeedPoll, KeepsToItsOfferWhileASeedHasThatWhole) {
  settle_on({1});
  answer(0, {1});
  answer(1, {2});
  EXPECT_FALSE(poll.choose_again(now));
}

TEST_F(ASeedPoll, ChoosesAgainThoughASeedHasAPartOfTheLostOffer) {
  settle_on({1});
  answer(0, {2});
  ASSERT_TRUE(poll.choose_again(now));
  answer(1, {1}, false);
  EXPECT_TRUE(poll.is_settled());
  EXPECT_EQ(poll.choice()->report.offer, OfferId{2});
}

TEST_F(ASeedPoll, TakesANewOfferThatASeedIsFetchingButNotAPartThatStandsStill) {
  settle_on({1});
  answer(0, {2}, false);
  answer(1, {1}, false);
  EXPECT_FALSE(poll.choose_again(now));
  answer_growing(0, {2});
  ASSERT_TRUE(poll.choose_again(now));
  EXPECT_EQ(poll.choice()->report.offer, OfferId{2});
}

TEST_F(ASeedPoll, LeavesAnOfferThatStillGrowsOnlyForAWholeOne) {
  settle_on({1});
  answer_growing(0, {2});
  answer_growing(1, {1});
  EXPECT_FALSE(poll.choose_again(now));
  answer(0, {2});
  EXPECT_TRUE(poll.choose_again(now));
}

TEST_F(ASeedPoll, FollowsItsSeedBackToAnEarlierOfferButDoesNotLetPartsTakeTurnsForEver) {
  settle_on({1});
  answer(1, {});
  for (Digest change = 0; change <= SeedPoll::kMostChanges; ++change) {
    answer_growing(0, {2 - change % 2});
    ASSERT_EQ(poll.choose_again(now), change < SeedPoll::kMostChanges);
  }
  answer(0, {2});
  EXPECT_TRUE(poll.choose_again(now));
}

TEST_F(ASeedPoll, DoesNotQuoteASeedThatHasFallenSilent) {
  settle_on({1});
  now += kSourceSilence;
  answer(1, {1}, false);
  EXPECT_THAT(poll.describe(now),
              testing::ContainsRegex("has stopped answering.*has a part of it"));
}

TEST(ASeedPollOfThousands, AsksAFewAtATime) {
  SeedPoll poll(std::vector<Address>(Weights::kMaxSeeds), 1, 0);
  const Instant now{1h};
  EXPECT_EQ(poll.take_questions(false, now).size(), 32U);
  EXPECT_THAT(poll.take_questions(false, now), IsEmpty());
  poll.handle_report(0, 1, {}, now);
  EXPECT_THAT(poll.take_questions(false, now), ElementsAre(32));
  EXPECT_EQ(poll.take_questions(false, now + kHeartbeat).size(), 32U);
}

}  // namespace
}  // namespace stile::weights
