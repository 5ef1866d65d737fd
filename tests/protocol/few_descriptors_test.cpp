// An endpoint whose node, or whose peer, is short of descriptors.
#include "network_rig.hpp"

namespace stile::protocol {
namespace {

class FewDescriptors : public testing::Test, public NetworkRig {
 protected:
  [[nodiscard]] std::size_t connections() const { return from.origin.usage().connections; }
  /// Keeps work waiting, and returns the most connections that it had at once.
  std::size_t most_connections_in(Duration time) {
    std::size_t most = 0;
    for (const Instant until = from.now + time; from.now < until && !from.origin.failure();) {
      stream(1ms);
      most = std::max(most, connections());
    }
    return most;
  }
  void keep_to_one_lane() {
    from.limit_descriptors(1);
    stream(200ms);
    ASSERT_EQ(connections(), 1U);
  }
  void expect_all_to_arrive() {
    drain();
    EXPECT_FALSE(from.origin.failure());
    EXPECT_EQ(to.counter(), handoffs);
  }
};

TEST_F(FewDescriptors, ATrainKeepsToOneLaneWhileItsTargetIsCrowdedAndSendsNothingTwice) {
  stream(100ms);
  to.target.set_crowded(true);
  stream(200ms);
  EXPECT_EQ(most_connections_in(1s), 1U);
  EXPECT_TRUE(to.target.keeps_to_one_lane());

  to.target.set_crowded(false);
  stream(200ms);
  EXPECT_EQ(connections(), 3U);
  expect_all_to_arrive();
  EXPECT_EQ(counters().reissued_bytes, 0U);
}

TEST_F(FewDescriptors, WithOneConnectionItFindsWhicheverLaneIsLeft) {
  keep_to_one_lane();
  for (const unsigned left : {2, 1, 0, 3, 2}) {
    for (unsigned lane = 0; lane < links.size(); ++lane) links[lane].stalled = lane != left;
    const std::uint64_t before = sent_bytes(left);
    // On the fallback it has a second, with which it looks for the fabric.
    EXPECT_LE(most_connections_in(3s), 2U);
    EXPECT_GT(sent_bytes(left), before + kBlockBytes) << left;
  }
  EXPECT_EQ(connections(), 1U);
  expect_all_to_arrive();
}

class FewDescriptorsOnNarrowLanes : public FewDescriptors,
                                    public testing::WithParamInterface<unsigned> {};

// All answer probes and pass nothing large, until the fabric is distrusted. Then one is mended.
TEST_P(FewDescriptorsOnNarrowLanes, FindsTheOneThatPassesWork) {
  keep_to_one_lane();
  drain();
  from.limit_descriptors(2);
  hand_off();
  for (const Instant mended_at = from.now + 3s; !from.origin.idle() && from.now < mended_at + 5s;) {
    for (OriginEnd& end : from.ends) {
      const bool narrow = end.lane != GetParam() || from.now < mended_at;
      end.stalled |= narrow && end.written.size() > wire::kMaxInlineBytes;
    }
    advance(kStep);
  }
  EXPECT_EQ(to.counter(), handoffs);
}

INSTANTIATE_TEST_SUITE_P(AnyFabricLane, FewDescriptorsOnNarrowLanes, testing::Values(0, 1, 2));

TEST_F(FewDescriptors, WithOneConnectionItOutlivesAShortOutageAndStillMeetsItsDeadline) {
  keep_to_one_lane();
  from.challenged = false;
  for (Link& link : links) link.stalled = true;
  EXPECT_EQ(most_connections_in(1500ms), 1U);
  from.challenged = true;
  for (Link& link : links) link.stalled = false;
  expect_all_to_arrive();

  for (Link& link : links) link.stalled = true;
  const Instant began = from.now;
  EXPECT_EQ(most_connections_in(3s), 1U);
  EXPECT_EQ(from.origin.failure().value().code, Errc::peer_failed);
  EXPECT_GE(from.now - began, kPeerDeadline);
  EXPECT_LE(from.now - began, kPeerDeadline + kLastAnswer + kSlowestTick);
}

TEST_F(FewDescriptors, ATrainThatYieldsItsConnectionsGoesOn) {
  for (int turn = 0; turn < 5; ++turn) {
    stream(100ms);
    ASSERT_NE(from.origin.usage().served_since, kNever);
    from.origin.yield(from.now);
    from.run();
    EXPECT_EQ(connections(), 0U);
  }
  expect_all_to_arrive();
}

TEST_F(FewDescriptors, ATargetMayEndATurnAsSoonAsOnePieceHasLanded) {
  keep_to_one_lane();
  drain();
  from.origin.disconnect();
  from.run();
  set_rates(Rate(100'000));
  hand_off();
  const Sequence floor = from.origin.floor();
  advance(10ms);
  EXPECT_EQ(to.target.usage().served_since, kNever);
  while (from.origin.floor() == floor) advance(kStep);
  EXPECT_NE(to.target.usage().served_since, kNever);
}

TEST_F(FewDescriptors, ButNotWhileTheRepliesToItsGetsAreStillOnTheirWay) {
  keep_to_one_lane();
  drain();
  from.origin.disconnect();
  from.run();
  for (Link& link : links) link.back_rate = Rate(100'000);
  const Sequence floor = from.origin.floor();
  from.get(0, kBlockBytes, 1);
  from.send();
  advance(10ms);
  EXPECT_EQ(to.target.usage().served_since, kNever);
  while (from.origin.floor() == floor) advance(kStep);
  for (const Instant until = from.now + 2s; to.target.usage().served_since == kNever;
       advance(kStep))
    ASSERT_LT(from.now, until);
}

TEST_F(FewDescriptors, AnEndpointWaitsForACrowdedTargetWithOneConnection) {
  to.target.set_crowded(true);
  stream(200ms);
  from.challenged = false;
  hand_off();
  for (std::size_t at = 0, count = from.ends.size(); at < count; ++at) {
    if (!from.ends[at].is_closed()) from.kill(from.ends[at]);
  }
  advance(kSlowestTick);
  ASSERT_EQ(connections(), 1U);
  from.origin.handle_connected(*from.ends.back().channel, from.now);
  EXPECT_EQ(most_connections_in(1s), 1U);
  from.challenged = true;
  from.run(&from.ends.back());
  expect_all_to_arrive();
}

TEST(AnOriginWithFewDescriptors, DoesNotCallAFarPeerUnheardBeforeItCouldHaveAnswered) {
  NetworkRig network(150ms);
  network.stream(2s);
  network.drain();
  network.from.add(1);
  network.from.send();
  EXPECT_GT(network.from.origin.usage().unheard_from, network.from.now + 300ms);
}

/// It has one add for a peer that it has never met, and one connection.
class FewDescriptorsFirstContact : public testing::Test, public OriginRig {
 protected:
  FewDescriptorsFirstContact() {
    challenged = false;
    limit_descriptors(1);
    add(1);
    send();
  }
};

TEST_F(FewDescriptorsFirstContact, AHandshakeOutlastsACacheThatGrowsAndShrinks) {
  advance(400ms);
  OriginEnd& far = ends.front();
  ASSERT_FALSE(far.is_closed());
  origin.handle_connected(*far.channel, now, /*round_trip=*/kStep);
  limit_descriptors(2);
  advance(2 * kSlowestTick);
  ASSERT_EQ(origin.usage().connections, 2U);
  limit_descriptors(1);
  advance(2 * kSlowestTick);
  EXPECT_FALSE(far.is_closed());
}

TEST_F(FewDescriptorsFirstContact, ALaneThatHasAnsweredADatagramHasTimeToAnswerADial) {
  answer_datagrams(1U << 2U, 400ms);
  const auto has_earned_one = [](const OriginEnd& end) {
    return end.lane == 2 && !end.is_closed() && end.has_descriptor &&
           end.channel->dial.need() == Dial::Need::usual;
  };
  advance(kLongestDial);
  while (std::ranges::none_of(ends, has_earned_one) && !origin.failure()) advance(kStep);
  OriginEnd& far = lane(2);
  advance(400ms);
  EXPECT_FALSE(far.is_closed());
}

/// It has one add for a peer that it has never met, and other peers have all the descriptors.
class InLineForADescriptor : public testing::Test, public OriginRig {
 protected:
  InLineForADescriptor() {
    challenged = dials_every_lane = false;
    limit_descriptors(0);
    add(1);
    send();
    advance(3 * kPeerDeadline);
  }
  void free_one() {
    limit_descriptors(1);
    run();
  }
};

TEST_F(InLineForADescriptor, WorkIsHeldAndItsPeerIsNotFailedUnasked) {
  EXPECT_FALSE(origin.failure());
  EXPECT_EQ(state().held, Held::by_own_node);
  const auto is_in_line = [](const OriginEnd& end) {
    return !end.is_closed() && end.channel->dial.is_in_line();
  };
  EXPECT_EQ(std::ranges::count_if(ends, is_in_line), 1);
}

TEST_F(InLineForADescriptor, ThenEveryLaneIsTriedBeforeADeadPeerIsFailed) {
  free_one();
  advance(2 * kLongestDial);
  EXPECT_EQ(origin.failure().value().code, Errc::peer_failed);
  for (const unsigned index : {0, 1, 2, 3}) EXPECT_GE(dials(index), 1U) << index;
}

TEST_F(InLineForADescriptor, AndALivePeerIsFoundThoughOnlyItsFallbackAnswers) {
  free_one();
  while (dials(3) == 0 && !origin.failure()) advance(kStep);
  ASSERT_FALSE(origin.failure());
  OriginEnd& end = lane(3);
  origin.handle_connected(*end.channel, now);
  advance(kLapse);
  ASSERT_FALSE(end.is_closed());
  end.challenged = true;
  run(&end);
  tell(end, forge::welcome());
  advance(kLapse);
  ASSERT_FALSE(end.is_closed());
  tell(end, forge::ack(2_s));
  EXPECT_THAT(succeeded(), ElementsAre(1));
}

// Its fabric lanes connect and lead nowhere, as relays' do, and so pass no datagram either.
TEST_F(FewDescriptorsFirstContact, AmongMuteLanesTriesTheFallbackWithTimeLeftForAHandshake) {
  constexpr Duration kRoundTrip = 120ms;
  const Instant due_at = now + kPeerDeadline;
  for (; dials(3) == 0 && !origin.failure(); advance(kStep)) {
    for (const OriginEnd& end : ends) {
      if (!end.is_closed() && end.has_descriptor && !end.channel->has_connected() &&
          now - end.channel->dial.began_at() >= kRoundTrip)
        origin.handle_connected(*end.channel, now);
    }
  }
  ASSERT_EQ(dials(3), 1U);
  EXPECT_LE(now + 4 * kRoundTrip, due_at);
  const OriginEnd& fallback = lane(3);
  advance(kRoundTrip);
  EXPECT_FALSE(fallback.is_closed());
}

TEST(AnOrigin, ThatWasStoppedInBothStepsOfAHandshakeDoesNotTakeThatForTheRoundTrip) {
  OriginRig rig;
  rig.challenged = false;
  rig.add(1);
  rig.send();
  const auto stop = [&] {
    rig.now += 2s;
    rig.advance(kStep);
  };
  OriginEnd& end = rig.lane(0);
  stop();
  rig.origin.handle_connected(*end.channel, rig.now);
  stop();
  end.challenged = true;
  rig.run(&end);
  rig.advance(kPeerDeadline - kLapse);
  EXPECT_FALSE(rig.origin.failure());
  rig.advance(kLapse + kUsualOvertime);
  EXPECT_TRUE(rig.origin.failure());
}

// Neither step of such a handshake tells how long its lane is.
TEST(AnOriginWithFewDescriptors, ThatWasStoppedInItsHandshakesStillFindsALaneThatComesBack) {
  OriginRig rig;
  rig.challenged = false;
  rig.add(1);
  rig.send();
  const auto stop = [&] {
    rig.now += 500ms;
    rig.advance(kStep);
  };
  std::vector<OriginEnd*> first;
  for (const unsigned index : {0, 1, 2}) first.push_back(&rig.lane(index));
  stop();
  for (OriginEnd* end : first) rig.origin.handle_connected(*end->channel, rig.now);
  stop();
  for (OriginEnd* end : first) {
    end->challenged = true;
    rig.run(end);
  }
  rig.limit_descriptors(1);
  rig.advance(kLongestDoubt);
  for (std::size_t at = 0, count = rig.ends.size(); at < count; ++at) {
    if (!rig.ends[at].is_closed()) rig.kill(rig.ends[at]);
  }
  rig.answer_datagrams(1U << 2U);
  const std::size_t before = rig.dials(2);
  rig.advance(kLongestDial + kSlowestTick);
  EXPECT_GT(rig.dials(2), before);
}

}  // namespace
}  // namespace stile::protocol
