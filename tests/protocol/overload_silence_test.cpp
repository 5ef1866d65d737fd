// What an overloaded node makes of a peer's silence, and what it costs to find out.
#include "admission_rigs.hpp"

namespace stile::protocol {
namespace {

class ASilentPeerOfAnOverloadedNode : public AnEndpointOfAnOverloadedNode {
 protected:
  enum class Host : std::uint8_t { silent, refuses };

  void overload_among_many() {
    overload();
    for (std::uint64_t peer = 20; peer < 28; ++peer)
      admission.observe({Of::connect, Work::train, {PeerKey{peer}, kCard}, kCard, 150ms}, now);
  }
  void begin_contact() {
    rig.from.origin.disconnect();
    rig.from.run();
    earlier_dials = rig.from.ends.size();
    rig.from.dials_every_lane = rig.from.challenged = false;
    begin_message();
  }
  void begin_message() {
    peer_lives = false;
    issued_at = now;
    rig.from.add(1);
    send();
  }
  /// Until the endpoint fails. Meanwhile other peers on `machines` answer from behind a long queue
  /// that loses packets.
  void wait(Duration longest, std::initializer_list<PeerKey> machines = {},
            Host host = Host::silent) {
    for (const Instant until = now + longest; now < until && !rig.from.origin.failure();) {
      for (const PeerKey machine : machines) {
        for (const PeerKey peer : {PeerKey{10}, PeerKey{11}, PeerKey{12}})
          admission.observe({Of::connect, Work::message, {peer, machine}, kCard, 150ms}, now);
        admission.observe_dial(kCard, 1s, 1ms, now);
      }
      for (std::size_t at = 0; host == Host::refuses && at < rig.from.ends.size(); ++at) {
        if (!rig.from.ends[at].is_closed()) rig.from.kill(rig.from.ends[at]);
      }
      drive(5ms);
    }
  }
  void expect_failure_after(Duration time) {
    EXPECT_THAT(rig.from.outcomes(), ElementsAre(Errc::peer_failed));
    EXPECT_GE(now - issued_at, time - 10ms);
    EXPECT_LE(now - issued_at, time + 50ms);
  }
  void expect_success() {
    peer_lives = rig.from.challenged = true;
    for (std::size_t at = 0; at < rig.from.ends.size(); ++at) {
      if (!rig.from.ends[at].is_closed()) rig.from.run(&rig.from.ends[at]);
    }
    drive(100ms);
    EXPECT_THAT(rig.from.succeeded(), ElementsAre(1));
    EXPECT_EQ(rig.to.counter(), 1U);
  }
  [[nodiscard]] std::size_t dials() const { return rig.from.ends.size() - earlier_dials; }

  Instant issued_at{};
  std::size_t earlier_dials = 0;
};

TEST_F(ASilentPeerOfAnOverloadedNode, IsDialledTwiceAndThenOnceMoreOnEachLane) {
  overload_among_many();
  begin_contact();
  wait(1550ms);
  EXPECT_EQ(dials(), 2U);
  const std::size_t before = rig.from.ends.size();
  wait(1s);
  std::vector<unsigned> lanes;
  for (std::size_t at = before; at < rig.from.ends.size(); ++at)
    lanes.push_back(rig.from.ends[at].lane);
  EXPECT_THAT(lanes, testing::UnorderedElementsAre(0, 1, 2, 3));
  expect_failure_after(2s);
}

TEST_F(ASilentPeerOfAnOverloadedNode, IsSearchedForAsEverIfTheNodeIsNot) {
  begin_contact();
  wait(3s);
  EXPECT_GT(dials(), 16U);
  expect_failure_after(2s);
}

TEST_F(ASilentPeerOfAnOverloadedNode, OrIfOnlyAFewPeersAreLate) {
  overload();
  begin_contact();
  wait(3s, {kCard});
  EXPECT_GT(dials(), 12U);
  expect_failure_after(2s);
}

TEST_F(ASilentPeerOfAnOverloadedNode, IsExcusedAmongFewPeersWhileTheNodeHasABacklog) {
  overload();
  begin_contact();
  for (std::uint64_t peer = 100; peer < 200; ++peer) ask(peer);
  wait(3s, {kCard});
  expect_success();
}

TEST_F(ASilentPeerOfAnOverloadedNode, FailsInTwoSecondsIfItsHostRefusesAndOnlyAFewPeersAreLate) {
  overload();
  begin_contact();
  const Claim& next = ask(3);
  ASSERT_EQ(next.state(), State::waiting);
  wait(100ms, {kCard}, Host::refuses);
  EXPECT_EQ(next.state(), State::placed);
  wait(3s, {kCard}, Host::refuses);
  expect_failure_after(2s);
}

TEST_F(ASilentPeerOfAnOverloadedNode, HasItsFallbackDialledSecond) {
  drive(10ms);
  overload_among_many();
  begin_contact();
  wait(1550ms);
  ASSERT_EQ(dials(), 2U);
  EXPECT_NE(rig.from.ends[earlier_dials].lane, 3U);
  EXPECT_EQ(rig.from.ends.back().lane, 3U);
}

TEST_F(ASilentPeerOfAnOverloadedNode, TakesNoPlaceAndFewDialsIfItsHostRefuses) {
  overload_among_many();
  begin_contact();
  const Claim& next = ask(3);
  ASSERT_EQ(next.state(), State::waiting);
  wait(100ms, {}, Host::refuses);
  EXPECT_EQ(next.state(), State::placed);
  wait(3s, {}, Host::refuses);
  EXPECT_LE(dials(), 12U);
  expect_failure_after(2s);
}

TEST_F(ASilentPeerOfAnOverloadedNode, IsNotFailedForMessagesThatAJamLoses) {
  jam();
  begin_message();
  wait(11s, {kCard});
  expect_success();
}

TEST_F(ASilentPeerOfAnOverloadedNode, NorIfAllItsOtherLanesRefuse) {
  jam();
  begin_message();
  for (const Instant until = now + 5s; now < until && !rig.from.origin.failure();) {
    for (std::size_t at = 0; at < rig.from.ends.size(); ++at) {
      OriginEnd& end = rig.from.ends[at];
      if (!end.is_closed() && end.lane != 0) rig.from.kill(end);
    }
    wait(5ms, {kCard});
  }
  EXPECT_FALSE(rig.from.origin.failure());
}

TEST_F(ASilentPeerOfAnOverloadedNode, NorForDials) {
  jam();
  begin_contact();
  wait(11s, {kCard});
  EXPECT_LE(dials(), 12U);
  expect_success();
}

TEST_F(ASilentPeerOfAnOverloadedNode, ButNoLuckIsSoBadForEver) {
  jam();
  begin_message();
  wait(20s, {kCard});
  expect_failure_after(12s);
}

TEST_F(ASilentPeerOfAnOverloadedNode, FailsTwoSecondsAfterItsMachineLastAnswered) {
  jam();
  begin_message();
  wait(3s, {kCard});
  wait(20s);
  expect_failure_after(5s);
}

TEST_F(ASilentPeerOfAnOverloadedNode, FailsInTwoSecondsIfAnotherMachineIsJammed) {
  jam();
  begin_contact();
  wait(20s, {PeerKey{7}});
  expect_failure_after(2s);
}

TEST_F(ASilentPeerOfAnOverloadedNode, OrIfItsHostRefuses) {
  jam();
  begin_contact();
  wait(20s, {kCard}, Host::refuses);
  expect_failure_after(2s);
}

/// Twelve peers of one machine answer from behind a queue that others keep. The node has little to
/// do.
class ASilentPeerBehindALongQueue : public ASilentPeerOfAnOverloadedNode {
 protected:
  static constexpr PeerKey kOtherCard{2};

  void SetUp() override {
    drive(10ms);
    hear(1, 1ms);
    for (int dial = 0; dial < 16; ++dial) admission.observe_dial(kCard, 1ms, 1ms, now);
  }
  /// With a loss in each round, if it `loses`.
  void hear_others(Duration time, bool loses = false) {
    for (const Instant until = now + time; now < until && !rig.from.origin.failure(); drive(5ms)) {
      const Addressee from{PeerKey{20 + next_peer++ % peers}, kCard};
      admission.observe({Of::connect, Work::train, from, kCard, delay}, now);
      if (has_a_clear_lane)
        admission.observe({Of::connect, Work::train, from, kOtherCard, 1ms}, now);
      if (loses) admission.observe_dial(kCard, 500ms, 250ms, now);
    }
  }
  void expect_a_full_search_and_no_excuse(bool loses) {
    begin_contact();
    hear_others(20s, loses);
    EXPECT_GT(dials(), 8U);
    expect_failure_after(2s);
  }

  std::uint64_t peers = 12;
  std::uint64_t next_peer = 0;
  Duration delay = 250ms;
  bool has_a_clear_lane = false;
};

TEST_F(ASilentPeerBehindALongQueue, IsSparedAndExcusedIfThatLosesPackets) {
  hear_others(1s, true);
  begin_contact();
  hear_others(1550ms, true);
  EXPECT_EQ(dials(), 2U);
  hear_others(9s, true);
  expect_success();
}

TEST_F(ASilentPeerBehindALongQueue, OrIsTooLongForAHandshake) {
  delay = 600ms;
  hear_others(1s);
  begin_contact();
  hear_others(5s);
  EXPECT_LE(dials(), 8U);
  expect_success();
}

TEST_F(ASilentPeerBehindALongQueue, IsExcusedAmongFewPeersIfThatLeavesNoTimeForALostPacket) {
  peers = 5;
  delay = 350ms;
  hear_others(1s);
  begin_contact();
  hear_others(4s);
  expect_success();
}

TEST_F(ASilentPeerBehindALongQueue, ButNotIfItLosesNone) {
  hear_others(1s);
  expect_a_full_search_and_no_excuse(false);
}

TEST_F(ASilentPeerBehindALongQueue, NorIfItsMachineHasAClearLane) {
  has_a_clear_lane = true;
  hear_others(1s, true);
  expect_a_full_search_and_no_excuse(true);
}

TEST_F(ASilentPeerBehindALongQueue, NorForAllThatOneOutageHasLost) {
  hear_others(1s);
  drive(600ms);
  for (int dial = 0; dial < 10; ++dial) admission.observe_dial(kCard, 600ms, 250ms, now);
  hear_others(100ms);
  EXPECT_FALSE(admission.is_limited(Work::contact));
  expect_a_full_search_and_no_excuse(false);
}

TEST_F(ASilentPeerBehindALongQueue, ShowsNoLossByALaneThatHasFailed) {
  hear_others(1s);
  const Instant since = now;
  hear_others(500ms);
  admission.observe({Of::answer, Work::contact, {PeerKey{20}, kCard}, kCard, 250ms}, now);
  EXPECT_FALSE(admission.observe_silence(Work::contact, kCard, kOtherCard, since, now));
  EXPECT_TRUE(admission.observe_silence(Work::contact, kCard, kCard, since, now));
}

TEST_F(ASilentPeerBehindALongQueue, ThatWasLastMetLongAgoGetsOneGraceAndThenAFullSearch) {
  hear_others(1s);
  drive(10s);
  begin_contact();
  wait(390ms);
  EXPECT_EQ(dials(), 1U);
  wait(50ms);
  EXPECT_GE(dials(), 4U);
  EXPECT_FALSE(admission.congestion(kCard, now).is_full);
  wait(3s);
  expect_failure_after(2s);
  EXPECT_TRUE(admission.congestion(kCard, now).is_full) << "it may have grown too long to answer";
}

/// Their node has one place for them all, and its last answers came from behind a full queue.
class ManyPeersOfOneMachine : public ANode {
 protected:
  struct Endpoint final : Turn {
    Endpoint(OriginRig& its_rig, Admission& admission, PeerKey peer, SharedDeadline& deadline)
        : Turn(its_rig.origin, admission, {peer, kCard}, deadline), rig(its_rig) {}
    void handle_placed() noexcept override {}

    OriginRig& rig;
  };

  void SetUp() override {
    ANode::SetUp();
    jam();
    hear(8, 250ms);
    ASSERT_TRUE(admission.is_limited(Work::contact));
    for (std::size_t count = 0; count < 3 * searches.size(); ++count) {
      const std::size_t peer = count % searches.size();
      Endpoint& each = endpoints.emplace_back(rigs.emplace_back(), admission, PeerKey{100 + peer},
                                              searches[peer].deadline);
      each.rig.dials_every_lane = each.rig.challenged = false;
      each.rig.now = now;
      each.rig.add(1);
      each.follow(now);
      each.rig.send();
    }
  }
  void drive(Duration time) {
    for (const Instant until = now + time; now < until; now += 1ms) {
      for (Endpoint& each : endpoints) {
        Origin& origin = each.rig.origin;
        each.rig.now = now;
        if (each.follow(now)) each.rig.send();
        const bool is_due = now >= origin.deadline();
        origin.handle_timeout(now);
        if (is_due) each.confer(now);
        each.rig.run();
        if (each.is_unsettled()) each.settle(now);
      }
    }
  }
  [[nodiscard]] std::ptrdiff_t failed() const {
    return std::ranges::count_if(
        rigs, [](const OriginRig& rig) { return rig.origin.failure().has_value(); });
  }

  std::array<PeerSearch, 32> searches;
  std::deque<OriginRig> rigs;
  std::deque<Endpoint> endpoints;
};

TEST_F(ManyPeersOfOneMachine, AllFailInTwoSecondsIfItIsCutOffThoughFewHaveHadATurn) {
  drive(1990ms);
  EXPECT_EQ(failed(), 0);
  drive(260ms);
  EXPECT_EQ(failed(), std::ssize(rigs));
  for (std::size_t peer = 0; peer < searches.size(); ++peer) {
    for (unsigned lane = 0; lane < 4; ++lane) EXPECT_GT(rigs[peer].dials(lane), 0U);
  }
}

TEST_F(ManyPeersOfOneMachine, DoNotFailUnaskedIfItHasAnsweredMeanwhile) {
  drive(1s);
  admission.observe_sign(kCard, now);
  drive(1900ms);
  EXPECT_LE(failed(), 12);
}

}  // namespace
}  // namespace stile::protocol
