// How a fleet arranges and repairs itself, on a virtual clock. Times are in those of one receiver.
#include "fleet.hpp"

namespace stile::weights {
namespace {

class AFleet : public testing::TestWithParam<int>, public Fleet {
 protected:
  AFleet() : Fleet(GetParam()) { offer(); }

  [[nodiscard]] std::set<std::size_t> some_receivers(std::size_t count) {
    std::set<std::size_t> chosen;
    while (chosen.size() < count) chosen.insert(1 + random() % (hosts.size() - 1));
    return chosen;
  }
  void run_for_up_to(Duration time) { run_for(Duration(random() % time.count())); }
};
INSTANTIATE_TEST_SUITE_P(, AFleet, testing::Range(1, 4));

TEST_P(AFleet, OfSixtyFourTakesAboutAsLongAsOneAndSparesItsSeed) {
  fetch(64);
  EXPECT_LT(finish(), 1.15);
  EXPECT_LT(hosts[0].sent_bytes, kBytes + kBytes / 20);
}

TEST_P(AFleet, LosesLittleWhenATenthAreKilledOneByOne) {
  fetch(64);
  for (const std::size_t victim : some_receivers(6)) {
    run_for_up_to(kAlone / 4);
    hosts[victim].member.reset();
  }
  EXPECT_LT(finish(), 1.6);
}

TEST_P(AFleet, ClosesTheGapThatAWholeMachineLeaves) {
  fetch(64);
  run_for_up_to(kAlone);
  for (std::size_t victim = 20; victim < 36; ++victim) hosts[victim].member.reset();
  EXPECT_LT(finish(), 1.4);
}

TEST_P(AFleet, FormsThoughSomeDieAsTheyJoin) {
  fetch(64);
  run_for(2 * kTick);
  for (const std::size_t victim : some_receivers(16)) hosts[victim].member.reset();
  EXPECT_LT(finish(), 1.4);
}

TEST_P(AFleet, GoesRoundPausedRelaysWhichThenCatchUp) {
  fetch(32);
  const std::set<std::size_t> paused = some_receivers(3);
  for (const std::size_t victim : paused) {
    run_for_up_to(kAlone / 4);
    hosts[victim].paused_until = now + 3s;
  }
  EXPECT_LT(finish(paused), 1.4);
}

TEST_P(AFleet, KeepsItsLineThroughAPauseOfItsSeed) {
  fetch(32);
  run_for_up_to(kAlone / 2);
  hosts[0].paused_until = now + kAlone;
  EXPECT_LT(finish(), 2.25);
}

TEST_P(AFleet, PassesRelaysWhoseLinksAreSlowInEitherDirection) {
  fetch(32);
  // The first is the head of the line, where nothing shows what the rate could be.
  hosts[1].in_rate = hosts[1].out_rate = hosts[10].in_rate = hosts[20].out_rate = kRate / 10;
  EXPECT_LT(finish({1, 10, 20}), 1.6);
}

TEST_P(AFleet, PassesTwoSlowRelaysInARow) {
  fetch(32);
  for (const std::size_t slow : {10, 11}) hosts[slow].in_rate = hosts[slow].out_rate = kRate / 10;
  EXPECT_LT(finish({10, 11}), 1.6);
}

TEST_P(AFleet, PassesAMachineWhoseRanksShareAPoorCard) {
  constexpr std::uint64_t kPoor = kRate / 25;
  for (const Card card : {Card{kPoor, kPoor}, Card{kPoor, kRate}, Card{kRate, kPoor}}) {
    for (const std::size_t ahead : {0, 8}) {
      SCOPED_TRACE(testing::Message()
                   << card.in_rate << " in, " << card.out_rate << " out, behind " << ahead);
      Fleet fleet(GetParam());
      fleet.offer();
      if (ahead > 0) fleet.fetch_on_one_machine(ahead);
      const std::size_t poor = fleet.fetch_on_one_machine(8);
      const std::size_t last = fleet.fetch(2);
      fleet.run_for(kAlone / 8);
      fleet.cards[poor] = card;
      fleet.run_for(kAlone + kAlone / 4);
      EXPECT_EQ(fleet.have(last - 1), kBytes);
      EXPECT_EQ(fleet.have(last), kBytes);
    }
  }
}

TEST_P(AFleet, OfMachinesWithEightRanksEachStillSparesItsSeed) {
  for (int machine = 0; machine < 8; ++machine) fetch_on_one_machine(8);
  EXPECT_LT(finish(), 1.15);
  EXPECT_LT(hosts[0].sent_bytes, kBytes + kBytes / 20);
}

TEST_P(AFleet, PassesASeedThatAnswersAndCannotBeRead) {
  const std::size_t holder = fetch(1);
  ASSERT_LT(finish(), 1.15);
  hosts[0].fails_reads = true;
  fetch(1, {0});
  EXPECT_LT(finish(), 2.3);
  fetch(8, {0, holder});
  EXPECT_LT(finish(), 3.5);
}

TEST_P(AFleet, GoesRoundALineThatStandsStillBeforeItsTimeIsUp) {
  are_pods = true;  // So nobody behind them makes a trial.
  const std::size_t deaf = fetch_on_one_machine(12);
  const std::size_t sound = fetch(1);
  run_for(kAlone / 8);
  cards[deaf].in_rate = 0;
  run_for(29s);
  EXPECT_EQ(have(sound), kBytes);
}

TEST_P(AFleet, IsNotHeldBackByLatecomers) {
  fetch(16);
  run_for(kAlone / 2);
  std::set<std::size_t> late;
  while (late.size() < 16) late.insert(fetch(1));
  EXPECT_LT(finish(late), 1.15);
  EXPECT_LT(finish(), 1.65);
}

TEST_P(AFleet, OutlivesItsSeedAndAllButItsFirstAndLastMembers) {
  fetch(64);
  hosts[64].paused_until = now + kAlone / 2;
  run_for(kAlone / 2);
  while (have(1) < kBytes) run_for(kTick);
  ASSERT_LT(have(64), kBytes);
  for (std::size_t victim = 0; victim < 64; ++victim)
    if (victim != 1) hosts[victim].member.reset();
  EXPECT_LT(finish(), 2.2);
}

TEST_P(AFleet, TellsOneThatWasPausedOfAHolderThatItNeverMet) {
  fetch(2);
  run_for(kAlone / 4);
  hosts[2].paused_until = now + 3 * kAlone;
  run_for(kAlone / 8);
  const std::size_t holder = fetch(1);
  run_for(kAlone / 4);
  hosts[1].paused_until = hosts[2].paused_until;
  hosts[2].inbox.clear();
  while (have(holder) < kBytes) run_for(kTick);
  hosts[0].member.reset();
  cuts.emplace(1, holder);
  EXPECT_LT(finish(), 5);
}

TEST_P(AFleet, AdmitsALatecomerByAnyMemberOnceItsSeedIsDead) {
  fetch(8);
  ASSERT_LT(finish(), 1.15);
  hosts[0].member.reset();
  fetch(8, {0, 5});
  EXPECT_LT(finish(), 2.3);
}

TEST_P(AFleet, FeedsAMemberThatCanReachOnlyTheSeed) {
  const std::size_t loner = fetch(8);
  for (std::size_t other = 1; other < loner; ++other) cuts.emplace(other, loner);
  EXPECT_LT(finish(), 2.5);
}

TEST_P(AFleet, FormsALineBehindEachOfTwoOffersAndNeverMixesThem) {
  const std::size_t second = offer(2);
  fetch(32, {0, second});
  EXPECT_LT(finish(), 1.2);
  EXPECT_GE(hosts[0].sent_bytes, kBytes);
  EXPECT_GE(hosts[second].sent_bytes, kBytes);
}

TEST_P(AFleet, GivesUpInTimeIfItsSeedTakesTheRestWithIt) {
  fetch(8);
  run_for(kAlone / 2);
  hosts[0].member.reset();
  run_for(29s);
  for (std::size_t n = 1; n <= 8; ++n) EXPECT_EQ(hosts[n].member->state(), Member::State::fetching);
  run_for(2s);
  for (std::size_t n = 1; n <= 8; ++n)
    EXPECT_EQ(hosts[n].member->state(), Member::State::timed_out);
}

TEST(AFleetKnownIssue, IsHeldBackByPodsThatShareAPoorCard) {
  Fleet fleet;
  fleet.are_pods = true;
  fleet.offer();
  const std::size_t poor = fleet.fetch_on_one_machine(8);
  const std::size_t sound = fleet.fetch(1);
  fleet.cards[poor] = {Fleet::kRate / 25, Fleet::kRate / 25};
  fleet.run_for(2 * Fleet::kAlone);
  EXPECT_LT(fleet.have(sound), Fleet::kBytes / 2);
}

TEST(SmallFleets, SoonBreakTheRingsThatLateMembersForm) {
  const auto stands_still = [](std::uint64_t seed) {
    Fleet fleet(seed);
    fleet.offer();
    fleet.fetch(7);
    for (int pauses = 0; pauses < 100; ++pauses) {
      Instant& until = fleet.hosts[fleet.random() % fleet.hosts.size()].paused_until;
      if (until <= fleet.now) until = fleet.now + 1ms * (fleet.random() % 500);
      fleet.run_for(20ms);
    }
    fleet.run_for(1s);
    const std::uint64_t before = fleet.have(1);
    fleet.run_for(2s);
    return fleet.have(1) == before && fleet.hosts[1].member->source();
  };
  for (std::uint64_t seed = 0; seed < 100; ++seed) EXPECT_FALSE(stands_still(seed)) << seed;
}

TEST(ALongLine, IsNotTakenForARingWhileItsSeedIsPaused) {
  Fleet fleet;
  fleet.offer();
  fleet.fetch(200);
  fleet.run_for(1s);
  fleet.hosts[0].paused_until = fleet.now + 3s;
  EXPECT_LT(fleet.finish(), 1.6);
  EXPECT_LT(fleet.hosts[0].sent_bytes, 1.1 * Fleet::kBytes);
}

class Fleets : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, Fleets, testing::Values(0, 1, 2, 3));

TEST_P(Fleets, FinishWhateverBefallsThem) {
  for (std::uint64_t seed = GetParam(); seed < 20; seed += 4) {
    SCOPED_TRACE(seed);
    Fleet fleet(seed);
    fleet.offer();
    fleet.fetch(12);
    auto& random = fleet.random;
    fleet.lost_percent = random() % 30;
    for (int mishap = 0; mishap < 16; ++mishap) {
      fleet.run_for(Duration(random() % Duration(1s).count()));
      const std::size_t victim = 1 + random() % (fleet.hosts.size() - 1);
      const std::uint64_t kind = random() % 6;
      if (kind == 0) fleet.hosts[victim].member.reset();
      if (kind == 1) fleet.hosts[victim - 1].paused_until = fleet.now + 1s * (random() % 8);
      if (kind == 2) fleet.hosts[victim].in_rate = Fleet::kRate / 3;
      if (kind == 3) fleet.hosts[victim].out_rate = Fleet::kRate / 3;
      if (kind == 4) fleet.cuts.emplace(victim, 1 + random() % (fleet.hosts.size() - 1));
      if (kind == 5) fleet.fetch(2);
    }
    EXPECT_LT(fleet.finish(), 10);
  }
}

}  // namespace
}  // namespace stile::weights
