// An endpoint dials one lane first, and what makes it dial more, or redial less.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

constexpr Duration kDelay = 100us;

class OneLaneFirst : public testing::Test, public NetworkRig {
 protected:
  OneLaneFirst() : NetworkRig(Unmet{}, kDelay) { from.dials_every_lane = false; }

  Duration add() {
    from.add(++handoffs);
    from.send();
    return drain();
  }
  [[nodiscard]] Link& first_link() { return links.at(from.ends.front().lane); }
};

TEST_F(OneLaneFirst, IsAllThatAShortTrainDials) {
  hand_off(4, kPieceBytes / 2);
  drain();
  EXPECT_EQ(to.counter(), 4U);
  EXPECT_THAT(from.ends, SizeIs(1));
}

TEST_F(OneLaneFirst, ButABlockDialsTheFabricAtOnceEvenBehindSmallWork) {
  from.add(++handoffs);
  from.send();
  hand_off();
  EXPECT_THAT(from.ends, SizeIs(3));
}

TEST_F(OneLaneFirst, AndSoDoesSteadyUse) {
  while (handoffs < 60) add();
  EXPECT_THAT(from.ends, SizeIs(1));
  while (handoffs < 70) add();
  EXPECT_THAT(from.ends, SizeIs(3));
}

TEST_F(OneLaneFirst, IfItIsRefusedAnotherIsDialledAtOnce) {
  from.add(++handoffs);
  from.send();
  from.kill(from.ends.front());
  ASSERT_THAT(from.ends, SizeIs(2));
  EXPECT_NE(from.ends[1].lane, from.ends[0].lane);
}

TEST_F(OneLaneFirst, IfItIsDarkAColdPeerIsReachedInFiveMilliseconds) {
  from.add(++handoffs);
  from.send();
  first_link().stalled = true;
  EXPECT_LT(drain(), 5ms);
  EXPECT_EQ(to.counter(), 1U);
}

TEST_F(OneLaneFirst, IfItFallsSilentTheWorkMovesAsSoon) {
  add();
  first_link().stalled = true;
  EXPECT_LT(add(), 6ms);
  first_link().stalled = false;
  advance(10ms);
  EXPECT_EQ(to.counter(), 2U);
}

class AmongManyDeadPeers : public testing::Test, public OriginRig {
 protected:
  AmongManyDeadPeers() {
    connect();
    challenged = false;
    add(1);
    send();
  }

  void refuse_for(Duration time) {
    for (const Instant until = now + time; now < until; advance(kStep)) {
      for (std::size_t at = 0, count = ends.size(); at < count; ++at) {
        if (!ends[at].is_closed()) kill(ends[at]);
      }
    }
  }
};

TEST_F(AmongManyDeadPeers, OneThatRefusesIsSeldomDialledAndFailsOnTime) {
  refuse_for(kPeerDeadline + kLastAnswer - kStep);
  EXPECT_FALSE(origin.failure());
  refuse_for(kStep);
  EXPECT_THAT(outcomes(), ElementsAre(Errc::peer_failed));
  EXPECT_LT(ends.size(), 50U) << "if they took no turns it is over 300";
}

TEST_F(AmongManyDeadPeers, AShortOutageStaysShort) {
  refuse_for(50ms);
  const std::size_t before = ends.size();
  refuse_for(60ms);
  EXPECT_GT(ends.size(), before);
}

TEST_F(AmongManyDeadPeers, EachLaneIsStillTriedOften) {
  for (const Duration time : {300ms, 420ms, 420ms, 420ms, 440ms}) {
    const std::array before{dials(0), dials(1), dials(2), dials(3)};
    refuse_for(time);
    for (unsigned index = 0; index < 4; ++index) EXPECT_GT(dials(index), before.at(index));
  }
}

}  // namespace
}  // namespace stile::protocol
