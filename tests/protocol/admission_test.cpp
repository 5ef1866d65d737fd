// When a node limits its work, who goes next, and what a held endpoint does meanwhile.
#include "admission_rigs.hpp"

namespace stile::protocol {
namespace {

TEST_F(ANode, HasNoLimitWhileAnswersArePrompt) {
  hear(100, 1ms);
  EXPECT_EQ(ask(1).state(), State::none);
  EXPECT_EQ(admission.grace(kCard, now), 0ns);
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
  meet_a_queue(400ms);
  hear(4, 400ms);
  EXPECT_TRUE(admission.is_limited(Work::contact));
}

TEST_F(ANode, ThatHasLittleToDoIsNotOverloadedByAQueueThatLosesNothing) {
  set_demand(10);
  hear(1, 1ms);
  hear(100, 400ms, 8);
  EXPECT_FALSE(admission.is_limited(Work::contact));
  meet_a_queue();
  admission.observe_dial(kCard, 800ms, 400ms, now);
  hear(1, 400ms);
  EXPECT_TRUE(admission.is_limited(Work::contact));
}

TEST_F(ANode, NorIsABusyOneUnlessHandshakesCouldRunOutOfTime) {
  hear(1, 1ms);
  hear(100, 300ms, 8);
  EXPECT_FALSE(admission.is_limited(Work::contact));
  hear(1, 450ms);
  EXPECT_FALSE(admission.is_limited(Work::contact)) << "that may have been an outage";
  hear(1, 450ms);
  EXPECT_TRUE(admission.is_limited(Work::contact));
}

TEST_F(ANode, IsOverloadedByAQueueThatOverflowsHoweverShortIfItMakesManyContacts) {
  hear(1, 1ms);
  meet_a_queue();
  for (int lost = 0; lost < 2; ++lost) admission.observe_dial(kCard, 1s, 1ms, now);
  meet_a_queue();
  ASSERT_FALSE(admission.is_limited(Work::contact));
  for (int count = 0; count <= Window::kLittleWork; ++count)
    admission.change_demand({}, {.is_late_contact = true});
  meet_a_queue();
  EXPECT_EQ(ask(1).state(), State::placed);
  EXPECT_EQ(ask(2).state(), State::waiting);
}

TEST_F(ANode, TakesNeitherItsOwnLatenessNorALaneFaultForAFullQueue) {
  set_demand(10);
  hear(1, 1ms);
  const Instant since = now;
  for (int lost = 0; lost < 3; ++lost) admission.observe_dial(kCard, 1s, 1ms, now);
  hear(10, 300ms);
  EXPECT_FALSE(admission.observe_silence(Work::contact, kCard, kCard, since, now));
  EXPECT_FALSE(admission.is_limited(Work::contact));
  EXPECT_EQ(admission.grace(kCard, now), 0ns);
}

TEST_F(ANode, ThatIsShortOfCoresStillMakesSeveralContactsAtOnce) {
  hear(1, 1ms);
  hear(100, 450ms);
  for (int count = 0; count < 100; ++count) ask(1);
  EXPECT_EQ(placed(), 12);
}

TEST_F(ANode, HasAsManyPlacesAsEndpointsThatNeedNone) {
  overload();
  for (int count = 0; count < 30; ++count) admission.change_demand({}, {.is_established = true});
  for (int count = 0; count < 100; ++count) ask(1);
  EXPECT_EQ(placed(), 30);
}

TEST_F(ANode, TakesASilenceForALostDialOnlyIfThatMachineAnswersLaterQuestions) {
  hear(1, 1ms);
  meet_a_queue();
  const Instant since = now;
  hear(1, 300ms);
  EXPECT_FALSE(admission.observe_silence(Work::contact, kCard, kCard, since, now));
  hear(1, 300ms);
  EXPECT_FALSE(admission.observe_silence(Work::contact, PeerKey{7}, kCard, since, now));
  EXPECT_TRUE(admission.observe_silence(Work::contact, kCard, kCard, since, now));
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
  EXPECT_EQ(admission.grace(PeerKey{7}, now), 0ns);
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

TEST_F(ANode, LimitsNoMessagesIfItsPeersAreFewEnoughToBeAsked) {
  jam(7);
  EXPECT_FALSE(admission.is_limited(Work::message));
  jam(8);
  EXPECT_TRUE(admission.is_limited(Work::message));
}

TEST_F(ANode, NorBehindAQueueThatLosesNothing) {
  hear(1, 1ms);
  meet_a_queue(300ms);
  hear(12, 300ms, 12, Work::message);
  EXPECT_FALSE(admission.is_limited(Work::message));
}

TEST_F(ANode, NorIfItIsItselfLateAndALaneHasFailed) {
  hear(1, 1ms);
  meet_a_queue(20ms);
  for (int lost = 0; lost < 2; ++lost) admission.observe_dial(kCard, 1s, 1ms, now);
  hear(12, 150ms, 12, Work::message);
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

TEST_F(ANode, GivesEverybodyATurnThoughOthersKeepComingFasterThanPlaces) {
  overload();
  for (std::uint64_t peer = 0; peer < 600; ++peer) ask(peer);
  const std::size_t first = claims.size();
  // Peers share the line's 256 queues, and each round serves every queue once.
  for (int turn = 0; turn < 3 * 256; ++turn) {
    for (int count = 0; count < 5; ++count) ask(claims.size());
    admission.leave(*std::ranges::find(claims, State::placed, &Claim::state), now);
  }
  for (std::size_t at = 0; at < first; ++at) EXPECT_NE(claims[at].state(), State::waiting) << at;
}

TEST_F(ANode, DoesNotHoldItAgainstAPeerThatEarlierWorkForItLeftWithoutATurn) {
  overload();
  for (int count = 0; count < 100; ++count) ask(1);
  for (int count = 0; count < 1000; ++count) admission.leave(ask(2), now);
  const Claim& later = ask(2);
  admission.leave(claims[0], now);
  admission.leave(claims[1], now);
  EXPECT_EQ(later.state(), State::placed);
}

TEST_F(ANode, LetsTheNextForAPeerKeepItsTurnIfTheFirstGivesUp) {
  overload();
  for (int count = 0; count < 100; ++count) ask(1);
  Claim* first = &ask(2);
  for (int count = 0; count < 1000; ++count) admission.leave(*std::exchange(first, &ask(2)), now);
  admission.leave(claims[0], now);
  admission.leave(claims[1], now);
  EXPECT_EQ(first->state(), State::placed);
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

/// Twenty wait, and every bundle is late.
class ANodeWithSlowTrains : public ANode {
 protected:
  void SetUp() override {
    ANode::SetUp();
    overload(Work::train);
    for (std::uint64_t peer = 0; peer < 20; ++peer)
      admission.ask(claims.emplace_back(), Work::train, {PeerKey{peer}, kCard}, now);
    ASSERT_EQ(placed(), 1);
  }
  /// While each is on its way, another train takes so long to connect to that machine.
  void send_bundles(int count, Duration to_connect, PeerKey machine = kCard) {
    for (int at = 0; at < count; ++at) {
      const auto peer = PeerKey(10 + at % 3);
      admission.observe({Of::connect, Work::train, {peer, machine}, kCard, to_connect},
                        now += 150ms);
      admission.observe({Of::bundle, Work::train, {peer, kCard}, kCard, 300ms}, now += 150ms);
    }
  }
};

TEST_F(ANodeWithSlowTrains, StartsMoreWhileTheyFindALinkIdleAndFewerOnceItIsFull) {
  send_bundles(28, 1ms);
  ASSERT_EQ(placed(), 8);
  send_bundles(28, 20ms);
  for (int at = 0; at < 8; ++at) admission.leave(claims[at], now);
  EXPECT_EQ(placed(), 1);
}

TEST_F(ANodeWithSlowTrains, StartsNoMoreForAnIdleLinkThatNothingWaitsFor) {
  send_bundles(28, 1ms, PeerKey{7});
  EXPECT_EQ(placed(), 1);
}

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
  drive(kLastAnswer + 100ms);
  EXPECT_THAT(rig.from.outcomes(), ElementsAre(Errc::peer_failed));
}

TEST_F(AnEndpointOfAnOverloadedNode, LetsMoreStartIfItMeetsASuccessorAndNoAnswerIsLate) {
  begin_to_wait();
  drive(3s);
  for (std::uint64_t peer = 3; peer < 9; ++peer) ask(peer);
  peer_lives = false;
  admission.leave(claims[0], now);
  drive(kStep);
  ASSERT_EQ(turn.state(), State::placed);
  rig.from.tell(raw(rig.from.ends.back().channel->lane), forge::welcome(wire::Verdict::stranger));
  drive(kStep);
  ASSERT_THAT(rig.from.outcomes(), ElementsAre(Errc::peer_restarted));
  EXPECT_GT(placed(), 1);
}

TEST_F(AnEndpointOfAnOverloadedNode, NeedsNoPlaceIfItIsConnectedAndSoFailsInTwoSeconds) {
  overload();
  ask(1);
  peer_lives = false;
  rig.from.add(1);
  send();
  drive(1990ms);
  EXPECT_EQ(rig.from.state().held, Held::no);
  EXPECT_FALSE(rig.from.origin.failure());
  drive(kLastAnswer + 20ms);
  EXPECT_THAT(rig.from.outcomes(), ElementsAre(Errc::peer_failed));
}

TEST_F(AnEndpointOfAnOverloadedNode, NeedsNoPlaceToFailInTwoSecondsOnceItsPeerHasHungUp) {
  jam();
  admission.ask(claims.emplace_back(), Work::message, {PeerKey{1}, kCard}, now);
  rig.from.add(1);
  send();
  drive(1s);
  ASSERT_EQ(rig.from.state().held, Held::by_own_node);
  peer_lives = false;
  for (unsigned lane = 0; lane < 3; ++lane) rig.from.kill(rig.from.lane(lane));
  drive(1990ms);
  EXPECT_FALSE(rig.from.origin.failure());
  drive(kLastAnswer + 20ms);
  EXPECT_THAT(rig.from.outcomes(), ElementsAre(Errc::peer_failed));
}

TEST_F(AnEndpointOfAnOverloadedNode, SendsOneFlightOfMessagesInEachTurnOfAJam) {
  jam();
  rig.from.add(1);
  send();
  admission.ask(claims.emplace_back(), Work::message, {PeerKey{1}, kCard}, now);
  rig.from.add(2);
  send();
  drive(100ms);
  EXPECT_THAT(rig.from.succeeded(), ElementsAre(1));
  EXPECT_EQ(claims[0].state(), State::placed);
  admission.leave(claims[0], now);
  drive(10ms);
  EXPECT_THAT(rig.from.succeeded(), ElementsAre(1, 2));
}

TEST_F(AnEndpointOfAnOverloadedNode, FailsInTwoSecondsIfAJammedLinkIsCut) {
  jam();
  peer_lives = false;
  rig.from.add(1);
  send();
  drive(1990ms);
  EXPECT_FALSE(rig.from.origin.failure());
  drive(kLastAnswer + 20ms);
  EXPECT_THAT(rig.from.outcomes(), ElementsAre(Errc::peer_failed));
}

TEST_F(AnEndpointOfAnOverloadedNode, IsNotHeldForTheMachineThatItHasBeenRedirectedFrom) {
  turn.redirect({PeerKey{3}, PeerKey{7}});
  begin_to_wait();
  drive(10ms);
  EXPECT_THAT(rig.from.succeeded(), ElementsAre(1));
}

TEST_F(AnEndpointOfAnOverloadedNode, GivesUpItsPlaceAtOnceAndFailsOnTimeIfItsPeersHostRefuses) {
  peer_lives = rig.from.dials_every_lane = rig.from.challenged = false;
  begin_to_wait();
  admission.leave(claims[0], now);
  const Claim& next = ask(3);
  const auto refuse_for = [&](Duration time) {
    for (const Instant until = now + time; now < until; drive(5ms)) {
      for (std::size_t at = 0; at < rig.from.ends.size(); ++at) {
        if (!rig.from.ends[at].is_closed()) rig.from.kill(rig.from.ends[at]);
      }
    }
  };
  refuse_for(100ms);
  EXPECT_EQ(next.state(), State::placed);
  refuse_for(1890ms);
  EXPECT_FALSE(rig.from.origin.failure());
  refuse_for(kLastAnswer + 20ms);
  EXPECT_THAT(rig.from.outcomes(), ElementsAre(Errc::peer_failed));
}

TEST_F(AnEndpointOfAnOverloadedNode, FindsAQueueWithoutADialIfItsKernelsRoundTripIsLongToo) {
  hear(1, 1ms);
  for (const PeerKey peer : {PeerKey{10}, PeerKey{11}})
    admission.observe({Of::connect, Work::contact, {peer, kCard}, kCard, 150ms}, now);
  for (const Duration kernels : {40ms, 150ms}) {
    turn.tcp.round_trip = kernels;
    rig.from.add(1);
    send();
    rig.from.now = rig.to.now = now += 150ms;
    rig.carry();
    for (OriginEnd& end : rig.from.ends) turn.handle_read(*end.channel, [] { return kCard; });
    EXPECT_EQ(admission.sees_a_queue(now), kernels == 150ms);
    now += 1ms;
  }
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
