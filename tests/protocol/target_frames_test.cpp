// Each frame that a target can be sent: old, current, duplicate, future and malformed.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

using forge::add;
using forge::bundle;
using forge::put;
using wire::FrameType;
using wire::Verdict;

class Greeted : public testing::Test, public TargetRig {
 protected:
  ~Greeted() override { EXPECT_EQ(pins, 0); }

  wire::Hello hello_of_era(unsigned lane, std::uint32_t era, Sequence start) {
    wire::Hello made = hello(lane);
    made.era = Era{era};
    made.start = start;
    return made;
  }

  TargetEnd& a = connect(0);
  TargetEnd& b = connect(1);
};

using TargetHello = Greeted;

TEST_F(TargetHello, ANewGenerationIsWelcomedAndClosesOnlyItsOwnLanesOldConnection) {
  const wire::Welcome welcome = greet(hello(0)).take().welcomes.at(0);
  EXPECT_EQ(welcome.verdict, Verdict::welcome);
  EXPECT_EQ(welcome.incarnation, kIncarnation);
  EXPECT_EQ(welcome.session, kSession);
  EXPECT_TRUE(a.is_closed());
  EXPECT_FALSE(b.is_closed());
}

TEST_F(TargetHello, AnOldOrDuplicateGenerationIsRefusedAndEvictsNobody) {
  const wire::Hello old = hello(0);
  const wire::Hello current = hello(0);
  const TargetEnd& end = greet(current);
  EXPECT_TRUE(greet(old).is_closed());
  EXPECT_TRUE(greet(current).is_closed());
  EXPECT_FALSE(end.is_closed());
}

TEST_F(TargetHello, TheConnectionToKeepStaysAndIsCalledBusyOnlyIfItHasUnreadBytes) {
  const auto rival = [&] {
    wire::Hello made = hello(0);
    made.keep = Generation{1};
    return greet(made).take().welcomes.at(0).verdict;
  };
  EXPECT_EQ(rival(), Verdict::welcome);
  a.unread = forge::probe();
  EXPECT_EQ(rival(), Verdict::welcome_but_busy);
  EXPECT_FALSE(a.is_closed());
}

TEST_F(TargetHello, ARivalIsToldIfTheConnectionToKeepHasEnded) {
  kill(a);
  wire::Hello made = hello(0);
  made.keep = Generation{1};
  EXPECT_EQ(greet(made).take().welcomes.at(0).verdict, Verdict::welcome_alone);
}

TEST_F(TargetHello, AnotherIncarnationOrSessionIsToldThatItIsAStranger) {
  std::array hellos{hello(0), hello(0)};
  hellos[0].incarnation = successor(kIncarnation);
  hellos[1].session = successor(kSession);
  for (const wire::Hello& each : hellos) {
    TargetEnd& end = greet(each);
    EXPECT_EQ(end.take().welcomes.at(0).verdict, Verdict::stranger);
    EXPECT_TRUE(end.is_closed());
  }
  EXPECT_FALSE(a.is_closed());
}

TEST_F(TargetHello, ANewEraClosesEveryOlderConnectionAndForgetsWhatWasHeldOrRejected) {
  tell(a, bundle(2_s, {add(100).fenced_at(2_s), add().with_key(RegionKey{1})}));
  TargetEnd& fresh = greet(hello_of_era(2, 2, 9_s));
  EXPECT_TRUE(a.is_closed() && b.is_closed());
  tell(fresh, bundle(9_s, {add().fenced_at(9_s)}, {.confirmed = 9_s}));
  EXPECT_EQ(counter(), 1U);
  EXPECT_EQ(borrowed_bytes, 0U);
  EXPECT_TRUE(greet(hello_of_era(0, 1, 1_s)).is_closed());
}

TEST_F(TargetHello, ANewErasWelcomeWaitsForAnOlderReadThatIsWritingToMemory) {
  Buffer start = bundle(1_s, {put(slot(0), 'a')});
  const Buffer rest = cut_off(start, 100);
  tell(a, start);
  a.unread = rest;
  const auto slices = begin_read(a);

  TargetEnd& fresh = greet(hello_of_era(1, 2, 2_s));
  EXPECT_THAT(fresh.take().types, IsEmpty());
  end_read(a, slices);
  run();
  EXPECT_THAT(fresh.take().types, ElementsAre(FrameType::welcome));
}

using TargetBundle = Greeted;

TEST_F(TargetBundle, ACurrentOneIsAppliedHoweverItsBytesAreCutUp) {
  for (const std::byte byte : bundle(1_s, {put(slot(0), 'a'), put(slot(1), 'b', 1), add(5)})) {
    tell(a, {byte});
  }
  EXPECT_TRUE(holds(0, 'a'));
  EXPECT_EQ(contents(1), filled(1, 'b') + filled(kPieceBytes - 1, 0));
  EXPECT_EQ(counter(), 5U);
  EXPECT_EQ(a.take().acks.at(0).floor, 4_s);
}

TEST_F(TargetBundle, ADuplicateIsAcknowledgedAndNotApplied) {
  tell(a, bundle(1_s, {put(slot(0), 'a'), add()}));
  tell(b, bundle(1_s, {put(slot(0), 'b'), add()}));
  EXPECT_TRUE(holds(0, 'a'));
  EXPECT_EQ(counter(), 1U);
  EXPECT_EQ(b.take().acks.at(0).floor, 3_s);
  EXPECT_EQ(target.counters().duplicates_dropped, 2U);
}

TEST_F(TargetBundle, AnOldOneIsNotAppliedEvenAfterEveryConnectionHasBeenReplaced) {
  tell(a, bundle(1_s, {add()}) + forge::probe(2_s));
  kill(a);
  kill(b);
  tell(connect(0), bundle(1_s, {add(), add(10)}));
  EXPECT_EQ(counter(), 11U);
}

TEST_F(TargetBundle, AFutureOneIsAppliedOnceIfItsBarrierAllowsAndIsReportedAsARange) {
  tell(a, bundle(5_s, {add()}) + bundle(5_s, {add()}) + forge::probe());
  EXPECT_EQ(counter(), 1U);
  const Transcript::Ack ack = a.take().acks.at(0);
  EXPECT_EQ(ack.floor, 1_s);
  EXPECT_THAT(ack.ranges, ElementsAre(Range{5_s, 6_s}));
}

TEST_F(TargetBundle, OneBeyondTheWindowClosesItsConnection) {
  tell(a, bundle(65536_s, {add().fenced_at(1_s)}));
  tell(b, bundle(65537_s, {add().fenced_at(2_s)}));
  EXPECT_FALSE(a.is_closed());
  EXPECT_TRUE(b.is_closed());
}

TEST_F(TargetBundle, OneThatConfirmsWhatWasNeverAppliedClosesItsConnection) {
  tell(a, bundle(2_s, {add()}, {.confirmed = 2_s}));
  EXPECT_TRUE(a.is_closed());
  EXPECT_EQ(counter(), 0U);
}

TEST_F(TargetBundle, AMalformedOneClosesItsConnectionAndChangesNothingElse) {
  forge::Operation odd = add();
  odd.descriptor.length = 3;
  tell(a, bundle(1_s, {add(100), odd}));
  EXPECT_TRUE(a.is_closed());
  tell(b, bundle(1_s, {add()}));
  EXPECT_EQ(counter(), 1U);
}

TEST_F(TargetBundle, AStalledOriginalCannotResumeIntoASlotThatHasBeenReused) {
  Buffer start = bundle(1_s, {put(slot(0), 'a')});
  const Buffer rest = cut_off(start, kPieceBytes / 2);
  tell(a, start);
  tell(b, start + rest + bundle(2_s, {put(slot(0), 'b').fenced_at(2_s)}));
  tell(a, rest + bundle(3_s, {add()}));
  EXPECT_TRUE(holds(0, 'b'));
  EXPECT_EQ(counter(), 1U);
}

TEST_F(TargetBundle, ATwinWaitsWhileTheOriginalIsInsideARead) {
  Buffer start = bundle(1_s, {put(slot(0), 'a')});
  const Buffer rest = cut_off(start, kPieceBytes);
  tell(a, start);
  const auto slices = begin_read(a);
  tell(b, start + rest);
  EXPECT_TRUE(untouched(0));
  end_read(a, slices);
  run();
  EXPECT_TRUE(holds(0, 'a'));
}

TEST_F(TargetBundle, ATwinGoesOnIfTheOriginalsReadNeverEnds) {
  Buffer start = bundle(1_s, {put(slot(0), 'a')});
  const Buffer rest = cut_off(start, kPieceBytes);
  tell(a, start);
  std::ignore = begin_read(a);
  tell(b, start + rest);
  kill(a);
  EXPECT_TRUE(holds(0, 'a'));
  EXPECT_EQ(pins, 0);
}

TEST_F(TargetBundle, TheRegionIsPinnedDuringAReadAndNotWhileWaitingForBytes) {
  Buffer start = bundle(1_s, {put(slot(0), 'a')});
  start.pop_back();
  tell(a, start);
  EXPECT_EQ(pins, 0);
  const auto slices = begin_read(a);
  EXPECT_EQ(pins, 1);
  end_read(a, slices);
}

TEST_F(TargetBundle, AKeyThatGoesInMidPutStopsTheRestOfIt) {
  Buffer start = bundle(1_s, {put(slot(0), 'a')});
  const Buffer rest = cut_off(start, 100);
  tell(a, start);
  region.key = RegionKey{};
  tell(a, rest);
  EXPECT_EQ(contents(0), filled(kPieceBytes - 100, 'a') + filled(100, 0));
  EXPECT_EQ(a.take().acks.at(0).reason, Errc::bad_key);
}

using TargetRejection = Greeted;

TEST_F(TargetRejection, TheLowestIsNamedInEveryAckAndNothingFromItOnIsApplied) {
  tell(a, bundle(4_s, {add().with_key(RegionKey{1}), add(100)}));
  tell(b, bundle(1_s, {add(), add(1, kCounter + 1), add(100)}));
  EXPECT_EQ(a.take().acks.at(0).rejected, 4_s);
  tell(a, forge::probe());
  const Transcript::Ack ack = a.take().acks.at(0);
  EXPECT_EQ(ack.floor, 2_s);
  EXPECT_EQ(ack.rejected, 2_s);
  EXPECT_EQ(ack.reason, Errc::misaligned);
  EXPECT_EQ(counter(), 1U);
}

TEST_F(TargetRejection, NoPieceOfAPutThatOverrunsItsRegionIsWritten) {
  tell(a, bundle(1_s, {forge::put_part(slot(kSlots - 1), 'a', 1)}));
  EXPECT_TRUE(untouched(kSlots - 1));
  EXPECT_EQ(a.take().acks.at(0).reason, Errc::out_of_bounds);
}

TEST_F(TargetRejection, NoPieceOfAPutThatBeginsBeforeItsRegionIsWritten) {
  region.first_offset = 1 << 20;
  tell(a, bundle(2_s, {forge::put_part(region.first_offset + slot(1), 'a', 0, slot(1) + 1)}));
  EXPECT_TRUE(untouched(1));
  EXPECT_EQ(a.take().acks.at(0).reason, Errc::out_of_bounds);
}

TEST_F(TargetRejection, CopiesAreRecognisedBeforeKeysAreChecked) {
  tell(a, bundle(1_s, {add()}));
  region.key = RegionKey{};
  tell(b, bundle(1_s, {add()}));
  EXPECT_EQ(b.take().acks.at(0).rejected, Sequence::none);
}

using TargetAnswer = Greeted;

TEST_F(TargetAnswer, EveryConnectionGetsEachUnconfirmedResultOnceAndBeforeItsAck) {
  tell(a, bundle(1_s, {add(40), forge::fetch_add()}));
  tell(b, bundle(2_s, {forge::fetch_add()}));
  for (TargetEnd* end : {&a, &b}) {
    const Transcript heard = end->take();
    ASSERT_THAT(heard.types, ElementsAre(FrameType::results, FrameType::ack));
    EXPECT_EQ(heard.results.at(0).value, 40U);
  }
  tell(b, forge::probe());
  EXPECT_THAT(b.take().types, ElementsAre(FrameType::ack));
  EXPECT_EQ(counter(), 41U);
}

TEST_F(TargetAnswer, AResultIsForgottenOnceConfirmed) {
  tell(a, bundle(1_s, {forge::fetch_add(), forge::fetch_add()}));
  tell(b, forge::probe(2_s));
  EXPECT_EQ(state().kept_results, 1U);
  EXPECT_EQ(b.take().results.at(0).sequence, 2_s);
}

TEST_F(TargetAnswer, AGetIsAnsweredEachTimeThatItComesUntilItIsConfirmed) {
  const Buffer get = bundle(2_s, {forge::get(slot(0), 8)});
  tell(a, bundle(1_s, {put(slot(0), 'a')}) + get + get);
  tell(a, forge::probe(3_s) + get);
  const Transcript heard = a.take();
  ASSERT_THAT(heard.replies, SizeIs(2));
  EXPECT_EQ(heard.replies[1].bytes, filled(8, 'a'));
  EXPECT_FALSE(a.is_closed());
}

TEST_F(TargetAnswer, AConfirmationTakesEffectInTheMiddleOfARead) {
  const Buffer get = bundle(2_s, {forge::get(slot(0), 8)});
  tell(b, bundle(1_s, {put(slot(0), 'a')}) + get);
  tell(a, get + get + forge::probe(3_s) + get);
  EXPECT_THAT(a.take().replies, IsEmpty());
  EXPECT_EQ(target.counters().duplicates_dropped, 3U);
  EXPECT_FALSE(a.is_closed());
}

TEST_F(TargetAnswer, AGetAheadOfItsBarrierClosesItsConnection) {
  tell(a, bundle(2_s, {forge::get(slot(0), 8).fenced_at(2_s)}));
  EXPECT_TRUE(a.is_closed());
  EXPECT_THAT(a.take().replies, IsEmpty());
}

TEST_F(TargetAnswer, NothingAheadOfSuchAGetInItsBundleIsApplied) {
  tell(a, bundle(1_s, {add(), forge::put(slot(0), 'a')}, {.flush = false}) +
              bundle(4_s, {add(), forge::get(slot(0), 8).fenced_at(4_s)}));
  EXPECT_TRUE(a.is_closed());
  EXPECT_EQ(counter(), 1U);
}

TEST_F(TargetAnswer, AnOriginThatTakesNoRepliesIsNotReadUntilItDoes) {
  a.room_bytes = 0;
  std::vector operations(10, forge::get(slot(0), wire::kMaxPieceBytes));
  operations.push_back(add());
  tell(a, bundle(1_s, operations));
  EXPECT_EQ(counter(), 0U);
  a.room_bytes = SIZE_MAX;
  run(&a);
  EXPECT_THAT(a.take().replies, SizeIs(10));
  EXPECT_EQ(counter(), 1U);
}

using TargetProbe = Greeted;

TEST_F(TargetProbe, AnOldADuplicateAndACurrentOneAreAnsweredAndAFutureOneIsMalformed) {
  tell(b, bundle(1_s, {add()}));
  for (const Sequence confirmed : {2_s, 2_s, 1_s}) {
    tell(a, forge::probe(confirmed));
    EXPECT_EQ(a.take().acks.at(0).floor, 2_s);
  }
  tell(a, forge::probe(3_s));
  EXPECT_TRUE(a.is_closed());
}

TEST_F(TargetProbe, TheAnswerSaysHowLongEachLaneHasDeliveredNothing) {
  tell(b, bundle(1_s, {add()}));
  advance(3ms);
  tell(a, forge::probe());
  EXPECT_THAT(a.take().acks.at(0).quiet_us, ElementsAre(0, 3000));
}

TEST_F(TargetProbe, BytesThatWaitUnreadInASocketCountAsDelivered) {
  b.unread = bundle(1_s, {add()});
  advance(3ms);
  tell(a, forge::probe());
  EXPECT_THAT(a.take().acks.at(0).quiet_us, ElementsAre(0, 0));
}

// An origin hangs up on a target that says much more than it has been asked.
TEST(APieceThatComesInCrumbs, IsNotAcknowledgedCrumbByCrumbHoweverSmallBundlesAre) {
  Tuning tuning = small_pieces();
  tuning.bundle_bytes = 1;
  TargetRig rig(tuning);
  TargetEnd& end = rig.connect(0);
  const Buffer whole = bundle(1_s, {put(slot(0), 'a')});
  for (auto at = whole.begin(); at != whole.end();) {
    const auto next = at + std::min<std::ptrdiff_t>(64, whole.end() - at);
    rig.tell(end, Buffer(std::exchange(at, next), next));
    rig.advance(kStep);
  }
  EXPECT_TRUE(rig.holds(0, 'a'));
  EXPECT_LE(end.take().acks.size(), 2U);
}

}  // namespace
}  // namespace stile::protocol
