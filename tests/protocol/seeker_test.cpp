// What an endpoint makes of its siblings' findings (journal/one-search-for-a-peer.md).
#include "protocol/search/seeker.hpp"

#include "rigs.hpp"

namespace stile::protocol {
namespace {

/// It has an add for the process kIncarnation, and its dials get nowhere.
class ASeeker : public testing::Test, public OriginRig {
 protected:
  ASeeker() {
    for (std::uint16_t port = 0; LaneAddress & each : listed) each.socket.port = ++port;
    challenged = dials_every_lane = false;
    origin.expect(kIncarnation);
    add(1);
    send();
  }
  Seeker seeker() { return {origin, part, search, {listed, 0, listed[0].socket}, origin.wanted()}; }

  /// `siblings` act at every step.
  void wait(Duration time, const std::function<void()>& siblings) {
    for (const Instant until = now + time; now < until && !origin.failure(); advance(kStep)) {
      siblings();
      seeker().heed_lag({}, now);
      seeker().heed_ports(now);
      seeker().heed_proof();
    }
  }
  std::function<void()> are_answered(Incarnation by = kIncarnation, std::uint16_t port = 2) {
    return [=, this] { search.proof.note({by, {.port = port}, now}); };
  }
  std::function<void()> speak() {
    return [this] { std::ignore = search.liveness.take_speakers_part(&search, now); };
  }

  std::array<LaneAddress, 4> listed;
  PeerSearch search;
  Seeker::Part part;
  const Instant began = now;
};

TEST_F(ASeeker, FailsTwoSecondsAfterThePeerLastAnsweredAnybody) {
  wait(5s, are_answered());
  ASSERT_FALSE(origin.failure());
  wait(3s, [] {});
  EXPECT_LE(std::chrono::abs(now - began - 7s), 1ms);
}

// See journal/bugs/x19-lagging-endpoint-fails-after-30-s.md.
TEST_F(ASeeker, KnownIssueIfItAloneNeverGetsThroughItFailsOnlyAfterThirtySeconds) {
  wait(40s, are_answered());
  EXPECT_GE(now - began, kProgressDeadline);
  EXPECT_LE(now - began, kProgressDeadline + kSlowestTick);
}

TEST_F(ASeeker, TakesNoOtherProcessForItsOwn) {
  wait(5s, are_answered(Incarnation{raw(kIncarnation) + 1}));
  EXPECT_EQ(now - began, kPeerDeadline);
}

TEST_F(ASeeker, NorAPortThatItDoesNotDial) {
  wait(5s, are_answered(kIncarnation, 99));
  EXPECT_EQ(now - began, kPeerDeadline);
}

TEST_F(ASeeker, DoesNotHoldItsOwnPauseAgainstThePeerAfterSuchAWait) {
  wait(5s, are_answered());
  now += 3s;
  wait(1500ms, [] {});
  EXPECT_FALSE(origin.failure());
}

TEST_F(ASeeker, TellsOthersWhenItAskedAndNotWhenALateAnswerCame) {
  OriginEnd& end = ends.front();
  end.challenged = true;
  run(&end);
  tell(end, forge::welcome());
  now += 1500ms;
  tell(end, forge::ack(2_s));
  seeker().share_proof(listed[0].socket);
  EXPECT_EQ(search.proof.read().asked_at, began);
  EXPECT_EQ(search.proof.read().process, kIncarnation);
}

TEST_F(ASeeker, ThatFollowsGivesItsOneDialAsLongAsTheSpeakersTook) {
  limit_descriptors(1);
  wait(600ms, speak());
  EXPECT_EQ(origin.usage().connections, 1U);
  ASSERT_TRUE(search.ports.admit(listed[1].socket, now));
  search.ports.connected(listed[1].socket, 600ms, now);
  search.ports.measured(listed[1].socket, 600ms);
  wait(2 * kSlowestTick, speak());
  const OriginEnd& far = lane(1);
  wait(600ms, speak());
  EXPECT_FALSE(far.is_closed());
}

}  // namespace
}  // namespace stile::protocol
