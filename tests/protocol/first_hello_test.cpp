// Work that leaves with an endpoint's first hello, and the session that is reserved for it.
#include <gmock/gmock.h>

#include "protocol/session_ids.hpp"
#include "rigs.hpp"

namespace stile::protocol {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AFirstHello : public testing::Test {
 protected:
  AFirstHello() { rig.dials_every_lane = rig.challenged = false; }

  void add(std::uint64_t tag, Incarnation owner = kIncarnation) {
    rig.origin.issue({.opcode = wire::Opcode::atomic,
                      .tagged = true,
                      .tag = tag,
                      .at = {kKey, kCounter, raw(owner)},
                      .length = sizeof(std::uint64_t),
                      .operand = 1});
  }

  /// The newest dial's handshake proves that process.
  Transcript prove(Incarnation process = kIncarnation) {
    OriginEnd& end = rig.ends.back();
    std::ignore = rig.origin.greet_with_work(*end.channel, process, {kSession, 1h}, rig.now);
    end.challenged = true;
    rig.run(&end);
    return end.take();
  }

  OriginEnd& next_dial() {
    for (const std::size_t before = rig.ends.size(); rig.ends.size() == before;) rig.advance(1ms);
    return rig.ends.back();
  }

  OriginRig rig;
};

TEST_F(AFirstHello, TakesWorkWithItThatNamesTheSessionAndHasALease) {
  add(1);
  rig.send();
  const Transcript sent = prove();
  EXPECT_THAT(sent.types, ElementsAre(wire::FrameType::hello, wire::FrameType::bundle));
  EXPECT_EQ(sent.hellos.at(0).incarnation, kIncarnation);
  EXPECT_EQ(sent.hellos.at(0).session, kSession);
  EXPECT_GT(sent.hellos.at(0).deadline, 1h);
  EXPECT_LT(sent.hellos.at(0).deadline, 1h + kLeaseTerm);

  const StreamProgress& progress = rig.ends.back().channel->progress;
  EXPECT_EQ(progress.written_bytes(), forge::bundle(1_s, {forge::add()}).size());
  EXPECT_EQ(progress.composed_bytes(), progress.written_bytes());

  rig.tell(rig.ends.back(), forge::welcome() + forge::ack(2_s));
  EXPECT_THAT(rig.succeeded(), ElementsAre(1));
  EXPECT_THAT(rig.take_sent(), IsEmpty());
}

TEST_F(AFirstHello, TakesOnlyOnePieceAndTheRestFollowsTheWelcome) {
  Tuning tuning = small_pieces();
  tuning.bundle_bytes = 16 * kPieceBytes;
  OriginRig narrow(tuning);
  narrow.dials_every_lane = narrow.challenged = false;
  const Buffer block = filled(3 * kPieceBytes, 'a');
  narrow.origin.issue({.opcode = wire::Opcode::put,
                       .at = {kKey, slot(0), raw(kIncarnation)},
                       .length = block.size(),
                       .local = const_cast<std::byte*>(block.data())});
  narrow.send();
  OriginEnd& end = narrow.ends.back();
  ASSERT_TRUE(narrow.origin.greet_with_work(*end.channel, kIncarnation, {kSession}, narrow.now));
  narrow.run(&end);
  EXPECT_THAT(narrow.take_sent(), ElementsAre(1));
  narrow.tell(end, forge::welcome());
  EXPECT_THAT(narrow.take_sent(), ElementsAre(2, 3));
}

TEST_F(AFirstHello, TakesNoneToAProcessThatDoesNotOwnIt) {
  add(1);
  rig.send();
  EXPECT_THAT(prove(Incarnation{99}).bundles, IsEmpty());
  EXPECT_FALSE(rig.origin.is_bound());
}

TEST_F(AFirstHello, TakesNoneThatNamesNoOwner) {
  add(1, Incarnation::unknown);
  rig.send();
  EXPECT_THAT(prove().bundles, IsEmpty());
}

TEST_F(AFirstHello, TakesNoneBehindAReset) {
  rig.origin.reset({});
  add(1);
  rig.send();
  EXPECT_THAT(prove().bundles, IsEmpty());
}

TEST_F(AFirstHello, TakesNoneToAProcessThatIsOwedADebt) {
  rig.debts.add(kIncarnation);
  add(1);
  rig.send();
  EXPECT_THAT(prove().bundles, IsEmpty());
}

TEST_F(AFirstHello, TakesNoneIfItsNodeWasStoppedSinceTheDial) {
  add(1);
  rig.send();
  rig.now += 55s;
  const Transcript sent = prove();
  EXPECT_EQ(sent.hellos.at(0).session, SessionId::unknown);
  EXPECT_THAT(sent.bundles, IsEmpty());
}

TEST_F(AFirstHello, TakesWorkBehindAQueueToo) {
  rig.origin.set_grace(60ms);
  add(1);
  rig.send();
  EXPECT_THAT(prove().sequences(), ElementsAre(1));
}

// The first may have begun a session under another number.
TEST_F(AFirstHello, IsTheOnlyOneToTakeAny) {
  add(1);
  rig.send();
  ASSERT_THAT(prove(Incarnation{99}).hellos, testing::SizeIs(1));
  rig.origin.handle_closed(*std::exchange(rig.ends.back().channel, nullptr), rig.now);
  next_dial();
  const Transcript second = prove();
  EXPECT_EQ(second.hellos.at(0).session, SessionId::unknown);
  EXPECT_THAT(second.bundles, IsEmpty());
}

TEST_F(AFirstHello, LosesItsWorkToALaneThatIsWelcomedSooner) {
  add(1);
  rig.send();
  prove();
  const OriginEnd& first = rig.ends.back();
  OriginEnd& second = next_dial();
  ASSERT_NE(second.lane, first.lane);
  EXPECT_EQ(prove().hellos.at(0).session, kSession);
  rig.tell(second, forge::welcome());
  EXPECT_THAT(second.take().sequences(), ElementsAre(1));
  EXPECT_TRUE(first.is_closed());
}

TEST_F(AFirstHello, LeavesItsWorkInDoubtIfTheTargetHasForgottenIt) {
  add(1);
  rig.send();
  prove();
  rig.tell(rig.ends.back(), forge::welcome(wire::Verdict::stranger));
  EXPECT_THAT(rig.outcomes(), ElementsAre(Errc::peer_restarted));
  EXPECT_GT(rig.origin.writes_expire_at(), rig.now + kLeaseTerm / 2);
}

TEST(AReservedSession, BeginsThoughLaterOnesHaveBeenForgotten) {
  SessionIds ids;
  const SessionId reserved = ids.reserve();
  for (std::size_t count = 0; count < SessionIds::kRemembered; ++count)
    ids.forget(0, ids.reserve());
  EXPECT_EQ(ids.choose(reserved), reserved);
}

// Its origin lost its first flight and was then stopped, and is told of a restart.
TEST(AReservedSession, KnownIssueIsOutlivedByManyLaterOnes) {
  SessionIds ids;
  const SessionId reserved = ids.reserve();
  for (std::size_t count = 0; count <= SessionIds::kRemembered; ++count)
    ids.forget(0, ids.reserve());
  EXPECT_NE(ids.choose(reserved), reserved);
}

TEST(AReservedSession, NeverBeginsAgainOnceItIsForgotten) {
  SessionIds ids;
  std::vector<SessionId> earlier(2 * SessionIds::kRemembered);
  std::ranges::generate(earlier, [&] { return ids.reserve(); });
  const SessionId reserved = ids.reserve();
  ids.forget(0, reserved);
  for (const SessionId other : earlier) {
    ASSERT_GT(raw(ids.choose(reserved)), raw(reserved));
    ids.forget(0, other);
  }
}

TEST(AReservedSession, CannotBeMadeUp) {
  SessionIds ids;
  EXPECT_NE(ids.choose(SessionId{1000}), SessionId{1000});
  EXPECT_NE(ids.choose(SessionId::unknown), SessionId::unknown);
}

TEST(AReservedSession, IsRecalledOnlyByALaterDebtOfItsGroup) {
  SessionIds ids;
  const SessionId before = ids.reserve();
  ids.recall_reservations(0);
  EXPECT_TRUE(ids.is_recalled(0, before));
  EXPECT_FALSE(ids.is_recalled(1, before));
  EXPECT_FALSE(ids.is_recalled(0, ids.reserve()));
}

}  // namespace
}  // namespace stile::protocol
