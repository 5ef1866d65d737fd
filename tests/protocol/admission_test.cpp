// When a node limits its work, who goes next, and what a held endpoint does meanwhile.
#include "protocol/admission/turn.hpp"
#include "rigs.hpp"

namespace stile::protocol {
namespace {

using Of = Admission::Sample::Of;
using State = Applicant::State;

constexpr PeerKey kCard{1};

class ANode : public testing::Test {
 protected:
  struct Claim final : Applicant {
    void handle_placed() noexcept override { ++woken; }
    int woken = 0;
  };

  /// The answers of so many peers in turn, each to a question that followed the last.
  void hear(int count, Duration took, int peers = 3, Work work = Work::contact) {
    const Of of = work == Work::train ? Of::bundle : Of::answer;
    for (int at = 0; at < count; ++at)
      admission.observe({of, work, {PeerKey(10 + at % peers), kCard}, kCard, took}, now += took);
  }
  void overload(Work work = Work::contact) {
    hear(1, 1ms);
    admission.observe_dial(kCard, 1s, 1ms, now);
    hear(4, 150ms, 3, work);
    ASSERT_TRUE(admission.is_limited(work));
  }
  Claim& ask(std::uint64_t peer, PeerKey machine = kCard) {
    admission.ask(claims.emplace_back(), Work::contact, {PeerKey{peer}, machine}, now);
    return claims.back();
  }
  [[nodiscard]] std::ptrdiff_t placed() const {
    return std::ranges::count(claims, State::placed, &Claim::state);
  }
  void set_demand(int each) {
    for (const Work work : {Work::contact, Work::message, Work::train})
      admission.add_demand(work, each - demand);
    demand = each;
  }
  void SetUp() override { set_demand(100); }
  void TearDown() override {
    for (Claim& claim : claims) admission.leave(claim, now);
  }

  Admission admission;
  Instant now = Instant{} + 1h;
  std::deque<Claim> claims;
  int demand = 0;
};

TEST_F(ANode, HasNoLimitWhileAnswersArePrompt) {
  hear(100, 1ms);
  EXPECT_EQ(ask(1).state(), State::none);
  EXPECT_EQ(admission.grace(Work::contact, kCard, now), 0ns);
}

TEST_F(ANode, IsNotOverloadedByTwoSlowPeers) {
  hear(1, 1ms);
  hear(100, 900ms, 2);
  EXPECT_FALSE(admission.is_limited(Work::contact));
}

TEST_F(ANode, NorByPeersThatHaveAlwaysBeenFarAway) {
  hear(100, 900ms);
  EXPECT_FALSE(admission.is_limited(Work::contact));
}

TEST_F(ANode, NorByOnePauseHoweverManyAnswersItMadeLate) {
  hear(1, 1ms);
  now += 1s;
  for (std::uint64_t peer = 0; peer < 100; ++peer)
    admission.observe({Of::answer, Work::contact, {PeerKey{peer}, kCard}, kCard, 1s}, now += 1ms);
  EXPECT_FALSE(admission.is_limited(Work::contact));
}

TEST_F(ANode, TakesAFarCardForANearOneBehindAQueueIfManyDialsAreLost) {
  hear(1, 400ms);
  for (int lost = 0; lost < 2; ++lost) admission.observe_dial(kCard, 1400ms, 0ms, now);
  hear(4, 400ms);
  EXPECT_TRUE(admission.is_limited(Work::contact));
}

TEST_F(ANode, ThatHasLittleToDoIsNotOverloadedByAQueueThatLosesNothing) {
  set_demand(10);
  hear(1, 1ms);
  hear(100, 400ms, 8);
  EXPECT_FALSE(admission.is_limited(Work::contact));
  admission.observe_dial(kCard, 800ms, 400ms, now);
  hear(1, 400ms);
  EXPECT_TRUE(admission.is_limited(Work::contact));
}

TEST_F(ANode, NorIsABusyOneUnlessHandshakesCouldRunOutOfTime) {
  hear(1, 1ms);
  hear(100, 300ms, 8);
  EXPECT_FALSE(admission.is_limited(Work::contact));
  hear(1, 450ms);
  EXPECT_TRUE(admission.is_limited(Work::contact));
}

TEST_F(ANode, TakesASilenceForALostDialOnlyIfThatMachineAnswersLaterQuestions) {
  hear(1, 1ms);
  const Instant since = now;
  hear(1, 300ms);
  EXPECT_FALSE(admission.observe_silence(Work::contact, kCard, since, now));
  hear(1, 300ms);
  EXPECT_FALSE(admission.observe_silence(Work::contact, PeerKey{7}, since, now));
  EXPECT_TRUE(admission.observe_silence(Work::contact, kCard, since, now));
}

TEST_F(ANode, LiftsItsLimitBehindSuchAQueueOnceItHasLittleToDoAgain) {
  overload();
  set_demand(10);
  hear(20, 400ms);
  EXPECT_FALSE(admission.is_limited(Work::contact));
}

TEST_F(ANode, HoldsNothingForOtherMachinesWhileOneIsSlow) {
  overload();
  ask(1);
  EXPECT_EQ(ask(2).state(), State::waiting);
  EXPECT_EQ(ask(3, PeerKey{7}).state(), State::none);
  EXPECT_EQ(admission.grace(Work::contact, PeerKey{7}, now), 0ns);
}

TEST_F(ANode, ButDoesWhileSeveralAreAndNoneIsPrompt) {
  overload();
  ask(1);
  for (const PeerKey machine : {PeerKey{2}, PeerKey{3}})
    admission.observe({Of::answer, Work::contact, {machine, machine}, kCard, 300ms}, now);
  EXPECT_EQ(ask(3, PeerKey{7}).state(), State::waiting);
  admission.observe({Of::answer, Work::contact, {PeerKey{4}, PeerKey{4}}, kCard, 1ms}, now);
  EXPECT_EQ(ask(5, PeerKey{7}).state(), State::none);
}

TEST_F(ANode, GetsPastDeadPeersWhileLateAnswersKeepComing) {
  overload();
  hear(30, 210ms);
  hear(10, 150ms);
  for (std::uint64_t peer = 0; peer < 40; ++peer) ask(peer);
  for (int timeouts = 0; timeouts < 4; ++timeouts) {
    admission.observe({Of::answer, Work::contact, {PeerKey{10}, kCard}, kCard, 210ms}, now);
    std::vector<Claim*> silent;
    for (Claim& each : claims) {
      if (each.state() == State::placed) silent.push_back(&each);
    }
    for (Claim* each : silent) admission.time_out(*each, now);
  }
  EXPECT_FALSE(admission.is_full(Work::contact));
}

TEST_F(ANode, LimitsOnlyTheKindOfWorkThatIsLate) {
  overload(Work::train);
  EXPECT_FALSE(admission.is_limited(Work::contact));
  EXPECT_FALSE(admission.is_limited(Work::message));
}

TEST_F(ANode, GivesMorePlacesForPromptAnswersAndFewerForLateOnes) {
  overload();
  for (int count = 0; count < 20; ++count) ask(1);
  EXPECT_EQ(placed(), 1);
  hear(4, 1ms);
  EXPECT_EQ(placed(), 5);
  hear(16, 250ms);
  for (int at = 0; at < 5; ++at) admission.leave(claims[at], now);
  EXPECT_EQ(placed(), 1);
}

TEST_F(ANode, LetsPeersTakeTurns) {
  overload();
  for (int count = 0; count < 100; ++count) ask(1);
  const Claim& other = ask(2);
  admission.leave(claims[0], now);
  admission.leave(claims[1], now);
  EXPECT_EQ(other.state(), State::placed);
  EXPECT_EQ(other.woken, 1);
}

TEST_F(ANode, GetsPastAThousandDeadPeersInAFewSeconds) {
  overload();
  const Instant began = now;
  for (std::uint64_t peer = 0; peer < 1000; ++peer) ask(peer);
  for (const Claim& live = ask(1000); live.state() != State::placed;) {
    now += admission.timeout(Work::contact);
    std::vector<Claim*> silent;
    for (Claim& each : claims) {
      if (each.state() == State::placed) silent.push_back(&each);
    }
    for (Claim* each : silent) admission.time_out(*each, now);
  }
  EXPECT_LT(now - began, 3s);
}

TEST_F(ANode, LiftsItsLimitOnceNothingWaitsAndNothingIsLate) {
  overload();
  hear(1, 1ms);
  now += 1s;
  EXPECT_EQ(ask(1).state(), State::none);
  EXPECT_FALSE(admission.is_limited(Work::contact));
}

class AnEndpointOfAnOverloadedNode : public ANode {
 protected:
  struct OwnTurn final : Turn {
    using Turn::Turn;
    void handle_placed() noexcept override {}
  };

  /// As a driver does.
  void drive(Duration time) {
    for (const Instant until = now + time; now < until; now += kStep) {
      rig.from.now = rig.to.now = now;
      if (turn.follow(now)) rig.from.send();
      rig.from.origin.handle_timeout(now);
      rig.from.run();
      if (peer_lives) rig.carry();
      if (turn.is_unsettled()) turn.settle(now);
    }
  }
  void send() {
    rig.from.now = rig.to.now = now;
    turn.follow(now);
    rig.from.send();
  }
  /// With no connection, and the only place taken.
  void begin_to_wait() {
    overload();
    ask(1);
    rig.from.origin.disconnect();
    rig.from.run();
    rig.from.add(1);
    send();
  }

  PairRig rig;
  OwnTurn turn{rig.from.origin, admission, {PeerKey{2}, kCard}};
  bool peer_lives = true;
};

TEST_F(AnEndpointOfAnOverloadedNode, NeitherDialsNorFailsWhileItIsHeld) {
  const std::size_t dials = rig.from.ends.size();
  begin_to_wait();
  drive(5s);
  EXPECT_EQ(rig.from.ends.size(), dials);
  EXPECT_EQ(rig.from.origin.deadline(), kNever);
  EXPECT_EQ(rig.from.state().held, Held::by_own_node);
  admission.leave(claims[0], now);
  drive(10ms);
  EXPECT_THAT(rig.from.succeeded(), ElementsAre(1));
  EXPECT_EQ(rig.to.counter(), 1U);
  EXPECT_EQ(turn.state(), State::none);
}

TEST_F(AnEndpointOfAnOverloadedNode, GivesUpItsPlaceIfItsPeerIsSilentAndFailsInTwoSeconds) {
  peer_lives = false;
  begin_to_wait();
  admission.leave(claims[0], now);
  const Claim& next = ask(3);
  drive(admission.timeout(Work::contact) + 1ms);
  EXPECT_EQ(next.state(), State::placed);
  drive(1500ms);
  EXPECT_FALSE(rig.from.origin.failure());
  drive(100ms);
  EXPECT_THAT(rig.from.outcomes(), ElementsAre(Errc::peer_failed));
}

TEST_F(AnEndpointOfAnOverloadedNode, NeedsNoPlaceToFailInTwoSecondsOnceItsPeerHasHungUp) {
  overload(Work::message);
  admission.ask(claims.emplace_back(), Work::message, {PeerKey{1}, kCard}, now);
  rig.from.add(1);
  send();
  drive(1s);
  ASSERT_EQ(rig.from.state().held, Held::by_own_node);
  peer_lives = false;
  for (unsigned lane = 0; lane < 3; ++lane) rig.from.kill(rig.from.lane(lane));
  drive(1990ms);
  EXPECT_FALSE(rig.from.origin.failure());
  drive(20ms);
  EXPECT_THAT(rig.from.outcomes(), ElementsAre(Errc::peer_failed));
}

TEST_F(AnEndpointOfAnOverloadedNode, LeavesTheLineWhenItIsCancelled) {
  begin_to_wait();
  rig.from.origin.cancel();
  drive(kStep);
  EXPECT_THAT(rig.from.outcomes(), ElementsAre(Errc::cancelled));
  EXPECT_FALSE(admission.is_full(Work::contact));
}

TEST(AnOriginThatIsHeld, SendsNoFurtherBlockUntilItIsReleased) {
  PairRig rig;
  rig.from.put_block(0, 'a');
  rig.from.release_add(1);
  rig.from.send();
  rig.from.origin.hold();
  rig.from.put_block(3, 'b');
  rig.from.release_add(2);
  rig.send();
  rig.advance(3s);
  EXPECT_THAT(rig.from.succeeded(), ElementsAre(1));
  EXPECT_TRUE(rig.to.untouched(3));
  EXPECT_TRUE(rig.from.origin.release());
  rig.send();
  EXPECT_THAT(rig.from.succeeded(), ElementsAre(1, 2));
  EXPECT_TRUE(rig.to.holds(5, 'b'));
}

}  // namespace
}  // namespace stile::protocol
