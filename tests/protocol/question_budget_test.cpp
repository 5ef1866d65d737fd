// What many watches of one node ask together, and when they give their verdicts.
#include "protocol/watch/question_budget.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <map>
#include <random>

#include "protocol/watch/watch.hpp"

namespace stile::protocol {
namespace {

using Of = QuestionBudget::Trip::Of;

constexpr PeerKey kMachine{1};
constexpr Duration kQueue = 100ms;

/// It has met the machine on a clear way.
class ABudget : public testing::Test {
 protected:
  ABudget() { connect_in(100us); }
  void connect_in(Duration took, unsigned lane = 0, PeerKey machine = kMachine) {
    budget.note_trip(machine, {Of::fabric_connect, lane, took}, now);
  }
  void answer_in(Duration took) { budget.note_trip(kMachine, {Of::datagram, 0, took}, now); }
  [[nodiscard]] QuestionBudget::Way way() { return budget.way_to(kMachine, now); }

  QuestionBudget budget;
  Instant now = Instant{} + 1h;
};

TEST_F(ABudget, TakesNoDistanceForAQueue) {
  for (int count = 0; count < 3; ++count) connect_in(kQueue, 0, PeerKey{2});
  EXPECT_EQ(budget.way_to(PeerKey{2}, now).queue, 0ns);
  budget.note_trip(kMachine, {Of::fallback_connect, 3, kQueue}, now);
  EXPECT_EQ(way().queue, 0ns);
}

TEST_F(ABudget, ButFindsOneOnAPortThatItFirstMeetsBehindIt) {
  connect_in(kQueue, 1);
  EXPECT_GT(way().queue, kQueue - 1ms);
}

TEST_F(ABudget, TakesNoPauseForAQueue) {
  for (Duration took = 1500ms; took > 0ns; took -= 125ms) answer_in(took);
  EXPECT_EQ(way().queue, 0ns);
  now += kQueue;
  answer_in(kQueue);
  EXPECT_GT(way().queue, 0ns);
}

TEST_F(ABudget, TakesNoBusyProcessForAQueueThatOverflows) {
  for (int count = 0; count < 3; ++count, now += kQueue) answer_in(kQueue);
  budget.note_loss(kMachine, now, now);
  EXPECT_FALSE(way().overflows);
  connect_in(kQueue);
  budget.note_loss(kMachine, now, now);
  EXPECT_TRUE(way().overflows);
}

TEST_F(ABudget, KeepsASlowMachinesRecordWhileItIsInUseAmongHundredsOfOthers) {
  connect_in(kQueue);
  for (std::uint64_t other = 2; other < 512; ++other) {
    connect_in(100us, 0, PeerKey{other});
    if (other % 32 == 0) budget.note_silence(kMachine, now, now);
    now += 1ms;
  }
  EXPECT_GT(way().queue, kQueue - 1ms);
}

/// Each peer has one endpoint, whose work is held. Their machine is behind a queue.
class HeldWorkForManyPeers : public ABudget {
 protected:
  struct Peer {
    explicit Peer(QuestionBudget& budget) : watch(4, budget, kMachine) {}

    Watch watch;
    Watch::Member member;
    Instant failed_at = kNever;
  };

  void hold_for(std::size_t count) {
    connect_in(kQueue);
    answer_in(kQueue);
    while (peers.size() < count) {
      Peer& peer = peers.emplace_back(budget);
      peer.member.turn_to(peer.watch, 0, {});
      peer.member.stand({.since = now, .lanes = 0b1111, .is_held = true}, now);
    }
  }
  /// Meanwhile other work is carried, and the queue is timed, unless the machine is cut off.
  void run(Duration time) {
    for (const Instant until = now + time; now < until; now += 5ms) {
      while (!answers.empty() && answers.begin()->first <= now) {
        const auto [peer, answer] = answers.extract(answers.begin()).mapped();
        if (!is_cut) peer->watch.handle_answer(answer, now);
      }
      if (!is_cut) carry();
      for (std::size_t at = 0; at < peers.size(); ++at) serve(at);
    }
  }
  void carry() {
    budget.note_carried(kPacketsPerSecond / 200);
    budget.note_sign(kMachine, now - kQueue);
    connect_in(kQueue);
    if (loses_percent > 0) budget.note_loss(kMachine, now, now);
  }
  void serve(std::size_t at) {
    Peer& peer = peers[at];
    if (now < peer.watch.deadline() || peer.failed_at != kNever) return;
    const Watch::Lanes lanes = peer.watch.poll(now);
    questions += lanes.count();
    for (unsigned lane = 0; lane < 4; ++lane) {
      if (lanes[lane] && !is_cut && at >= dead && random() % 100 >= loses_percent)
        answers.emplace(now + kQueue, std::pair(&peer, Watch::Answer{lane, Incarnation{1}, now}));
      if (peer.member.must_dial()) peer.member.note_dial(LaneId(lane), now);
    }
    if (!peer.member.is_silent()) return;
    peer.failed_at = now;
    peer.member.leave();
  }
  [[nodiscard]] std::ptrdiff_t failed() const {
    return std::ranges::count_if(peers, [](const Peer& each) { return each.failed_at != kNever; });
  }

  static constexpr std::uint32_t kPacketsPerSecond = 1000;
  std::deque<Peer> peers;
  std::multimap<Instant, std::pair<Peer*, Watch::Answer>> answers;
  std::minstd_rand random;
  std::size_t questions = 0;
  std::size_t dead = 0;
  unsigned loses_percent = 0;
  bool is_cut = false;
};

TEST_F(HeldWorkForManyPeers, IsAskedAboutWithASmallShareOfWhatTheLinkCarries) {
  hold_for(1000);
  run(20s);
  EXPECT_EQ(failed(), 0);
  EXPECT_GT(questions, 2 * peers.size());
  EXPECT_LT(questions, 20 * kPacketsPerSecond / 5);
}

TEST_F(HeldWorkForManyPeers, NeverFailsThoughTheQueueLosesThreeQuestionsInFour) {
  hold_for(200);
  run(2s);
  loses_percent = 50;
  run(5s);
  loses_percent = 75;
  run(30s);
  EXPECT_EQ(failed(), 0);
}

TEST_F(HeldWorkForManyPeers, NorIfThatFollowsAnOutageOfUnderTwoSeconds) {
  hold_for(200);
  loses_percent = 50;
  run(5s);
  is_cut = true;
  run(1800ms);
  is_cut = false;
  run(10s);
  EXPECT_EQ(failed(), 0);
}

TEST_F(HeldWorkForManyPeers, AllFailsOnTimeIfTheMachineIsCutOffThoughOnlyOneHasHadATurn) {
  hold_for(1000);
  run(3s);
  is_cut = true;
  peers.front().member.note_dial(LaneId{0}, now);
  run(1900ms);
  EXPECT_EQ(failed(), 0);
  run(350ms);
  EXPECT_EQ(failed(), 1000);
}

TEST_F(HeldWorkForManyPeers, FailsOnTimeForADeadProcessIfTheLinkCarriesEnoughToAskThemAll) {
  hold_for(16);
  run(3s);
  dead = 2;
  run(2250ms);
  EXPECT_EQ(failed(), 2);
}

// See journal/bugs/dead-process-among-many-is-reported-late.md.
TEST_F(HeldWorkForManyPeers, KnownIssueFailsLateIfItDoesNot) {
  hold_for(1000);
  run(3s);
  dead = 2;
  run(2250ms);
  EXPECT_EQ(failed(), 0);
  run(6s);
  EXPECT_EQ(failed(), 2);
}

}  // namespace
}  // namespace stile::protocol
