// Who may answer a dial, by where an endpoint's three lanes lead.
#include "node/peers/peer_identity.hpp"

#include <gtest/gtest.h>

#include <string>
#include <string_view>

namespace stile::node {
namespace {

using namespace std::chrono_literals;
using protocol::Incarnation;

constexpr Incarnation kOld{'P'};
constexpr Incarnation kNew{'Q'};

class Pin : public testing::Test {
 protected:
  /// The lanes are dialled in turn. A letter is a process, `-` a refusal and `.` silence. Each
  /// letter is answered by `a` for accept, `d` for decline or `r` for replaced.
  std::string dial(std::string_view lanes, Match match = Match::partial) {
    std::string verdicts(lanes);
    for (std::size_t at = 0; at < lanes.size(); ++at) {
      const protocol::LaneId lane{static_cast<std::uint8_t>(at % 3)};
      if (lanes[at] == '-') identity.note_refusal(lane, state);
      if (lanes[at] == '-' || lanes[at] == '.') continue;
      const auto verdict = identity.judge(lane, static_cast<Incarnation>(lanes[at]), match, state);
      verdicts[at] = std::string_view("adr").at(static_cast<std::size_t>(verdict));
    }
    return verdicts;
  }
  void bind() {
    ASSERT_EQ(dial("P"), "a");
    state.owner = kOld;
    state.is_bound = true;
  }
  void reset() {
    state.owner = Incarnation::unknown;
    state.is_bound = false;
    state.is_resetting = true;
    state.silent_since = state.now += 1ms;
  }

  PeerIdentity identity{kOld};
  PeerIdentity::Situation state{.lanes = 0b111};
};

TEST_F(Pin, StaysWhileAnyLaneMayLeadToItsProcess) {
  EXPECT_EQ(dial("QQ.QQ.QQP"), "dd.dd.dda");
  EXPECT_EQ(identity.pin(), kOld);
}

TEST_F(Pin, MovesToANodeThatAnswersOnEveryLaneAndToNoSecondOne) {
  EXPECT_EQ(dial("QQQRPQ"), "ddadda");
}

TEST_F(Pin, MovesToOneOnFewerLanesOnlyByAReset) {
  EXPECT_EQ(dial("Q--Q"), "d--r");
  EXPECT_EQ(identity.pin(), kOld);
  reset();
  EXPECT_EQ(dial("Q--Q"), "d--a");
}

TEST_F(Pin, RefusalsFromBeforeASuccessorStartedDoNotCountAgainstIt) {
  EXPECT_EQ(dial("---QQQ"), "---dda");
}

TEST_F(Pin, NorDoThoseFromBeforeTheProcessLastSpokeCountAgainstThat) {
  bind();
  EXPECT_EQ(dial("Q.-"), "d.-");
  state.silent_since = state.now += 1ms;
  EXPECT_EQ(dial("Q-.Q"), "d-.d");
}

TEST_F(Pin, WorkThatIsBoundFailsOnceItsProcessIsLost) {
  bind();
  EXPECT_EQ(dial("QQQ"), "ddr");
  EXPECT_EQ(identity.pin(), kOld);
}

TEST_F(Pin, AResetPrefersASilentProcessButLeavesASuccessorTimeToAnswer) {
  reset();
  state.now += PeerIdentity::kResetPrefersFor - 1ms;
  EXPECT_EQ(dial("Q"), "d");
  state.now += 1ms;
  EXPECT_EQ(dial("Q"), "a");
}

TEST_F(Pin, AResetDoesNotWaitAgainForOneThatHasFailedBySilence) {
  bind();
  EXPECT_EQ(dial("Q"), "d");
  EXPECT_TRUE(identity.has_candidate(state));
  identity.note_failure(Errc::peer_restarted, state);
  reset();
  EXPECT_EQ(dial("Q"), "a");
}

TEST_F(Pin, UnlessTheNextHandleIsItsOwn) {
  bind();
  identity.note_failure(Errc::peer_failed, state);
  reset();
  state.owner = kOld;
  EXPECT_EQ(dial("QP"), "da");
}

TEST_F(Pin, AfterAResetTheOwnerOfTheNextHandleOutranksALivingProcess) {
  bind();
  reset();
  state.owner = kNew;
  EXPECT_EQ(dial("PQ"), "da");
}

TEST_F(Pin, AStaleHandleDoesNotMoveIt) {
  bind();
  reset();
  state.owner = Incarnation{'O'};
  EXPECT_EQ(dial("PQQP"), "ddda");
  EXPECT_EQ(identity.pin(), kOld);
}

TEST_F(Pin, ANodeThatAnsweredBesideItsProcessDoesNotSucceedItOnThatLane) {
  bind();
  EXPECT_EQ(dial(".Q"), ".d");
  identity.note_heard(kOld, state.now += 1ms);
  EXPECT_FALSE(identity.has_candidate(state));
  identity.note_failure(Errc::peer_failed, state);
  reset();
  EXPECT_EQ(dial(".Q.-Q--Q"), ".d.-d--d");
  EXPECT_EQ(dial("Q"), "a");
}

TEST_F(Pin, OneThatAnsweredBeforeItsProcessWasReadMayYetSucceedIt) {
  bind();
  state.dialled_at = state.now;
  state.now += 1ms;
  EXPECT_EQ(dial(".QP"), ".da");
  identity.note_heard(kOld, state.dialled_at);
  EXPECT_EQ(dial(".Q"), ".d");
  EXPECT_TRUE(identity.has_candidate(state));
}

TEST_F(Pin, OneThatAnsweredBeforeItsProcessWasLastAskedDoesNot) {
  bind();
  state.dialled_at = state.now;
  state.now += 1ms;
  EXPECT_EQ(dial(".QP"), ".da");
  identity.note_heard(kOld, state.now += 1ms);
  EXPECT_EQ(dial(".Q"), ".d");
  EXPECT_FALSE(identity.has_candidate(state));
}

TEST_F(Pin, NorDoesOneWithHostsOfItsOwnWhileTheOtherLanesAreSilent) {
  reset();
  state.now += 1h;
  EXPECT_EQ(dial("Q..Q", Match::foreign), "d..d");
  EXPECT_FALSE(identity.has_candidate(state));
  EXPECT_EQ(dial("Q--Q", Match::foreign), "d--a");
}

TEST_F(Pin, ALaneThatLeadsAstrayDoesNotCountAgainstANodeThatListsThemAll) {
  EXPECT_EQ(dial("N", Match::foreign), "d");
  EXPECT_EQ(dial(".QQ", Match::whole), ".da");
}

TEST_F(Pin, APatientEndpointWaitsWhileAnyLaneIsSilent) {
  reset();
  state.owner = kOld;
  state.is_patient = true;
  identity.note_failure(Errc::peer_failed, state);
  state.now += 1h;
  EXPECT_EQ(dial("QQ.Q", Match::whole), "dd.d");
  EXPECT_FALSE(identity.has_candidate(state));
  EXPECT_EQ(dial("..Q", Match::whole), "..a");
}

TEST_F(Pin, AResetTakesTheFirstAnswerOfARestartOnceEveryLaneHasRefused) {
  bind();
  dial("---");
  identity.note_failure(Errc::peer_failed, state);
  reset();
  EXPECT_EQ(dial("N"), "d");
  EXPECT_EQ(dial(".Q", Match::whole), ".a");
}

TEST_F(Pin, OrHasLedToIt) {
  bind();
  EXPECT_EQ(dial("QQQ", Match::whole), "ddr");
  identity.note_failure(Errc::peer_restarted, state);
  reset();
  EXPECT_EQ(dial("Q", Match::whole), "a");
}

TEST_F(Pin, OrOfOneWithALaneFewerWhoseRestartHasBeenReported) {
  bind();
  EXPECT_EQ(dial("Q-Q"), "d-r");
  identity.note_failure(Errc::peer_restarted, state);
  reset();
  EXPECT_EQ(dial("..N"), "..d");
  EXPECT_EQ(dial("..Q"), "..a");
}

TEST_F(Pin, ButNotOfOneThatWasSeenOnASingleLane) {
  bind();
  EXPECT_EQ(dial("N--N"), "d--r");
  identity.note_failure(Errc::peer_restarted, state);
  reset();
  EXPECT_EQ(dial("N"), "d");
  EXPECT_EQ(dial(".Q", Match::whole), ".a");
}

TEST_F(Pin, ButNotOfOneWithHostsOfItsOwn) {
  bind();
  EXPECT_EQ(dial("N-N", Match::foreign), "d-r");
  identity.note_failure(Errc::peer_restarted, state);
  reset();
  EXPECT_EQ(dial("N", Match::foreign), "d");
}

TEST_F(Pin, ButNotIfItsProcessHasSpokenSince) {
  bind();
  dial("---");
  identity.note_heard(kOld, state.now += 1ms);
  reset();
  EXPECT_EQ(dial("Q", Match::whole), "d");
}

TEST_F(Pin, BoundWorkDoesNotGoByRefusalsThatAreOlderThanAStandbysAnswer) {
  bind();
  dial("---");
  EXPECT_EQ(identity.on_every_lane(state), Incarnation::unknown);
  EXPECT_EQ(dial("QP", Match::whole), "da");
}

TEST_F(Pin, OthersAreToldOnlyOfASuccessorOnEveryLane) {
  bind();
  dial("Q--", Match::whole);
  EXPECT_EQ(identity.on_every_lane(state), Incarnation::unknown);
  dial("QQQ", Match::whole);
  EXPECT_EQ(identity.on_every_lane(state), kNew);
}

TEST_F(Pin, WhoseFirstAnswerThenEndsTheirWait) {
  bind();
  state.known_successor = kNew;
  EXPECT_EQ(dial("NQ", Match::whole), "dr");
}

TEST_F(Pin, ButAPatientEndpointSeesForItself) {
  bind();
  state.is_patient = true;
  state.known_successor = kNew;
  EXPECT_EQ(dial("QQQ", Match::whole), "ddr");
}

TEST_F(Pin, OurOwnStopsDoNotVoidWhatWasFound) {
  bind();
  EXPECT_EQ(dial("QQ"), "dd");
  state.excused_for = 300ms;
  state.silent_since = state.now += state.excused_for;
  EXPECT_EQ(dial("..Q"), "..r");
}

TEST_F(Pin, TypedTextTakesTheFirstNodeThatMatchesAndKeepsToIt) {
  identity = PeerIdentity(Incarnation::unknown);
  EXPECT_EQ(dial("QP"), "ad");
}

TEST_F(Pin, AWeakMatchWaitsForTheOtherLanesAndAnUnconfirmedOneForASecond) {
  identity = PeerIdentity(Incarnation::unknown);
  EXPECT_EQ(dial(".Q", Match::weak), ".d");
  state.now += PeerIdentity::kHeadStart;
  EXPECT_EQ(dial(".Q", Match::weak), ".a");

  identity = PeerIdentity(Incarnation::unknown);
  EXPECT_EQ(dial("SSS", Match::none), "ddd");
  EXPECT_EQ(dial(".QQ", Match::unconfirmed), ".da");
}

}  // namespace
}  // namespace stile::node
