// Replies are copied with no lock held, at both ends. What may happen meanwhile?
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

using forge::bundle;

class Filling : public testing::Test, public TargetRig {
 protected:
  Filling() {
    tell(a, bundle(1_s, {forge::put(slot(0), 'a')}));
    a.take();
    a.slow_to_copy = true;
    tell(a, bundle(2_s, {forge::get(slot(0), kPieceBytes)}));
  }
  ~Filling() override { EXPECT_EQ(pins, 0); }

  void finish() {
    end_copy(a);
    run(&a);
  }

  TargetEnd& a = connect(0);
  TargetEnd& b = connect(1);
};

TEST_F(Filling, TheRegionIsPinnedDuringTheCopyAndNotWhileTheSocketIsFull) {
  EXPECT_EQ(pins, 1);
  a.room_bytes = 100;
  finish();
  EXPECT_EQ(pins, 0);

  std::ranges::fill(memory(), std::byte{'x'});
  a.room_bytes = SIZE_MAX;
  run(&a);
  EXPECT_EQ(a.take().replies.at(0).bytes, filled(kPieceBytes, 'a'));
}

TEST_F(Filling, ThePinOutlastsAShortageOfMemoryOnAnotherLane) {
  target.abandon();
  EXPECT_EQ(pins, 1);
  finish();
  EXPECT_TRUE(a.is_closed());
}

TEST_F(Filling, WhatIsFencedBehindTheGetWaitsForIt) {
  tell(b, bundle(3_s, {forge::put(slot(0), 'b').fenced_at(3_s)}));
  EXPECT_TRUE(holds(0, 'a'));
  finish();
  EXPECT_EQ(a.take().replies.at(0).bytes, filled(kPieceBytes, 'a'));
  EXPECT_TRUE(holds(0, 'b'));
}

TEST_F(Filling, SoItDoesIfATwinHasAnsweredTheGet) {
  tell(b, bundle(2_s, {forge::get(slot(0), kPieceBytes)}));
  ASSERT_THAT(b.take().replies, SizeIs(1));
  tell(b, bundle(3_s, {forge::add().fenced_at(3_s), forge::put(slot(0), 'b').fenced_at(3_s)}));
  EXPECT_EQ(counter(), 0U);
  EXPECT_TRUE(holds(0, 'a'));
  finish();
  EXPECT_EQ(counter(), 1U);
  EXPECT_TRUE(holds(0, 'b'));
}

TEST_F(Filling, ATwinIsNotCopiedOnceWhatIsFencedBehindItHasCome) {
  finish();
  tell(b, bundle(3_s, {forge::put(slot(0), 'b').fenced_at(3_s)}));
  tell(b, bundle(2_s, {forge::get(slot(0), kPieceBytes)}));
  EXPECT_THAT(b.take().replies, IsEmpty());
}

TEST_F(Filling, AConnectionIsReadOnThoughAllTheGetsThatHeldItUpAreDropped) {
  finish();
  Buffer stale = forge::probe(3_s);
  for (std::size_t bytes = 0; bytes < 4 * Tuning().unsent_reply_bytes; bytes += kPieceBytes) {
    stale = std::move(stale) + bundle(2_s, {forge::get(slot(0), kPieceBytes)}, {.flush = false});
  }
  tell(b, stale + bundle(3_s, {forge::add()}));
  EXPECT_EQ(counter(), 1U);
}

TEST_F(Filling, AGetMayBeFencedBehindAnotherThatIsNotYetAnswered) {
  tell(b, bundle(2_s, {forge::get(slot(0), 8), forge::get(slot(0), 8).fenced_at(3_s)}));
  EXPECT_THAT(b.take().replies, SizeIs(2));
  finish();
}

TEST_F(Filling, AResetIsWelcomedOnlyAfterItAndOwesNothingToTheOldGet) {
  wire::Hello greeting = hello(1);
  greeting.era = Era{2};
  greeting.start = 2_s;
  TargetEnd& fresh = greet(greeting);
  EXPECT_THAT(fresh.take().welcomes, IsEmpty());
  finish();
  EXPECT_THAT(fresh.take().welcomes, SizeIs(1));
  tell(fresh, bundle(2_s, {forge::add().fenced_at(2_s)}));
  EXPECT_EQ(counter(), 1U);
}

class Landing : public testing::Test, public OriginRig {
 protected:
  Landing() {
    connect();
    got = &get(0, 8, 1);
    send();
    first = &lane(0);
    first->slow_to_copy = true;
    tell(*first, forge::reply(1_s, filled(8, 'a')));
  }

  const Buffer* got = nullptr;
  OriginEnd* first = nullptr;
};

TEST_F(Landing, ATwinNeitherWritesNorCompletesTheGet) {
  tell(1, forge::reply(1_s, filled(8, 'b')) + forge::ack(2_s));
  tell(2, forge::reply(1_s, {}, Errc::bad_key));
  EXPECT_EQ(*got, filled(8, 0));
  EXPECT_THAT(outcomes(), IsEmpty());
  end_copy(*first);
  EXPECT_EQ(*got, filled(8, 'a'));
  EXPECT_THAT(succeeded(), ElementsAre(1));
}

TEST_F(Landing, ACancelledGetCompletesOnlyAfterIt) {
  origin.cancel();
  EXPECT_THAT(outcomes(), IsEmpty());
  end_copy(*first);
  EXPECT_THAT(outcomes(), ElementsAre(Errc::cancelled));
}

TEST(Pulling, AGetCompletesThoughItsLaneGoesAsItLands) {
  OriginRig rig;
  rig.connect();
  const Buffer& got = rig.get(0, 8, 1);
  rig.send();
  OriginEnd& doomed = rig.lane(0);
  doomed.slow_to_copy = true;
  rig.tell(doomed, forge::reply(1_s, filled(8, 'a')) + forge::reply(9_s, {}));
  ASSERT_TRUE(doomed.channel->is_closed());
  rig.end_copy(doomed);
  EXPECT_THAT(rig.succeeded(), ElementsAre(1));
  EXPECT_EQ(got, filled(8, 'a'));
}

TEST(Pulling, ALaneThatHasFetchedNothingAsksForOneBundle) {
  OriginRig rig;
  rig.connect();
  std::ignore = rig.get(0, 48 * kPieceBytes, 1);
  rig.send();
  for (const unsigned lane : {0, 1, 2}) EXPECT_THAT(rig.lane(lane).take().sequences(), SizeIs(1));
}

TEST(Pulling, ALaneThatWakesFirstLeavesTheOthersTheirShare) {
  NetworkRig network({}, small_pieces());
  OriginRig& rig = network.from;
  std::ignore = rig.get(0, 48 * kPieceBytes, 1);
  rig.send();
  network.drain();

  std::ignore = rig.get(0, 48 * kPieceBytes, 2);
  rig.origin.handle_issued(rig.now);
  OriginChannel& early = *rig.lane(0).channel;
  while (const std::size_t count = total_size(rig.origin.begin_write(early, rig.now))) {
    rig.origin.end_write(early, count, rig.now);
  }
  rig.run();
  EXPECT_THAT(rig.lane(1).take().sequences(), SizeIs(16));
  EXPECT_THAT(rig.lane(2).take().sequences(), SizeIs(16));
}

}  // namespace
}  // namespace stile::protocol
