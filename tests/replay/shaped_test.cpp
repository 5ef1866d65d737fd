// Replays in network namespaces. A machine may be as slow as it likes, but no run can beat its
// links.
#include <unistd.h>

#include "bench/network.hpp"
#include "replay/replay_fixture.hpp"

namespace stile::bench::replay {
namespace {

using testing::HasSubstr;

class ShapedLinks : public Replay {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "network namespaces need root";
  }

  static constexpr std::uint64_t kBlockBytes = 250'001;

  /// For so many blocks to cross one link, whose bucket is full at first.
  static double least_us(double blocks, double mbit) {
    return (blocks * kBlockBytes - Link::kBurstBytes) * 8 / mbit;
  }
};

TEST_F(ShapedLinks, SendersShareTheLinkOfTheirReceiverOverStileAndOverPlainSockets) {
  trains = {{0s, 1, 0, 10, kBlockBytes, 16'384}, {0s, 2, 0, 10, kBlockBytes, 16'384}};
  const json result = replay("", "--link-mbit 50 --beside-sockets");
  for (const json& run : {result, result["sockets"]}) {
    expect_all_done(run);
    std::uint64_t delivered_bytes = 0;
    for (const json& second : run["timeline"])
      delivered_bytes += second["delivered_bytes"].get<std::uint64_t>();
    EXPECT_EQ(delivered_bytes, 20 * kBlockBytes);
    EXPECT_GE(run["train_us"]["all"]["max"], least_us(20, 50));
  }
  EXPECT_GT(result["wire"]["fences"], 0);
  EXPECT_EQ(result["sockets"]["wire"]["fences"], 0);
}

TEST_F(ShapedLinks, ReceiversShareTheLinkOfTheirSender) {
  trains = {{0s, 0, 1, 10, kBlockBytes, 16'384}, {0s, 0, 2, 10, kBlockBytes, 16'384}};
  const json result = replay("", "--link-mbit 50");
  expect_all_done(result);
  EXPECT_GE(result["train_us"]["all"]["max"], least_us(20, 50));
}

TEST_F(ShapedLinks, AFaultLeavesOnlyTheLinksOfTheOtherLanes) {
  trains = {{0s, 0, 1, 20, kBlockBytes, 16'384}};
  const json result = replay("0,kill,0,*,2,\n", "--link-mbit 30,30,10000,1 --link-per lane");
  expect_all_done(result);
  EXPECT_GE(result["train_us"]["affected"]["max"], least_us(9, 30));
}

TEST_F(ShapedLinks, PlainSocketsStripeBlocksOfAnySizeOverUnequalLinks) {
  trains = {{0s, 0, 1, 300, 1, 1},
            {0s, 0, 1, 20, kBlockBytes, 16'384},
            {0s, 0, 1, 3, (2 << 20) + 13, 65'536},
            {0s, 0, 1, 5, 2, 1},
            {0s, 1, 0, 1000, 1000, 100}};
  const json result = replay("", "--link-mbit 20,50,100 --link-per lane --plain-sockets");
  expect_all_done(result);
  EXPECT_GE(result["train_us"]["all"]["max"], least_us(40, 170));
}

TEST_F(ShapedLinks, ACrashedNodeComesBackOnItsOwnMachine) {
  add_trains(0, 1, 0s, 3s);
  add_trains(1, 0, 0s, 3s);
  replay("300200,crash,1,*,*,500000\n", "--link-mbit 2000 --link-per lane");
  EXPECT_THAT(statuses(0, 1, 2500ms), are_all("ok"));
  EXPECT_THAT(statuses(1, 0, 2500ms), are_all("ok"));
}

TEST_F(ShapedLinks, TheLanesScenarioImpairsWhatItSays) {
  const Finished finished = bench(
      "scenario lanes --seconds 0.5 --block-bytes 262144 --json out.json "
      "--loss-percent 100 --unequal-mbit 20,20,40");
  ASSERT_EQ(finished.exit_status, 0) << finished.output;
  const json result = read_json("out.json");
  const auto figure = [&](const char* name) { return result["targets"][name]["value"]; };
  EXPECT_GT(figure("sound_lane_share"), 0);
  EXPECT_EQ(figure("dead_lane_share"), 0);
  EXPECT_EQ(figure("100_percent_loss_lane_share"), 0);
  // Eight blocks may have been all but complete when the count began.
  EXPECT_LE(figure("unequal_per_s"), 80e6 / 8 / 262'144 + 8 / 0.5);
}

TEST_F(ShapedLinks, TheLanesScenarioShapesLoopbackToo) {
  const Finished finished = bench(
      "scenario lanes --loopback --check stamps --seconds 0.5 --block-bytes 262144 --json out.json "
      "--lane-mbit 20 --unequal-mbit 20,20,40");
  ASSERT_EQ(finished.exit_status, 0) << finished.output;
  EXPECT_LE(read_json("out.json")["targets"]["unequal_per_s"]["value"],
            80e6 / 8 / 262'144 + 8 / 0.5);
}

TEST_F(ShapedLinks, ThePullScenarioReadsEveryPeersBlockInEveryRound) {
  const Finished finished =
      bench("scenario pull --nodes 3 --block-bytes 262144 --link-mbit 50 --json out.json");
  ASSERT_EQ(finished.exit_status, 0) << finished.output;
  const json result = read_json("out.json");
  EXPECT_EQ(result["run"]["handoffs"]["done"], 2 * 3 * 2);
  EXPECT_NEAR(result["targets"]["needed_us"]["value"], 2 * 262'144 * 8 / 50.0, 1);
  EXPECT_GE(result["targets"]["round_us"]["value"], least_us(2, 50));
}

TEST_F(ShapedLinks, TheNeighbourScenarioTimesEachFaultAloneAndBesideABacklog) {
  const Finished finished =
      bench("scenario neighbour --rounds 2 --block-bytes 65536 --link-mbit 50 --json out.json");
  ASSERT_EQ(finished.exit_status, 0) << finished.output;
  const json result = read_json("out.json");
  for (const std::string company : {"alone", "beside"}) {
    EXPECT_EQ(result[company + "_control"]["train_us"]["bystander"]["n"], 2);
    EXPECT_EQ(result[company + "_stall"]["faults_applied"], 2);
    EXPECT_EQ(result[company + "_drop"]["train_us"]["affected"]["n"], 2);
  }
  EXPECT_GE(result["backlog"]["handoffs"]["done"], 32);
  EXPECT_LE(result["backlog"]["per_s"], 50e6 / 8 / 65'536 + 2);
}

TEST_F(ShapedLinks, TheCutAndCardScenariosTimeEveryTroubleAndFindNothingWrong) {
  Finished finished =
      bench("scenario cut --rounds 2 --seconds 0.1 --block-bytes 65536 --json out.json");
  ASSERT_EQ(finished.exit_status, 0) << finished.output;
  EXPECT_EQ(read_json("out.json")["cut"]["pause_us"]["n"], 2);

  finished = bench("scenario card --nodes 2 --seconds 0.2 --block-bytes 65536 --json out.json");
  ASSERT_EQ(finished.exit_status, 0) << finished.output;
  const json result = read_json("out.json");
  for (const char* trouble : {"dead", "slow", "lossy", "flapping"})
    EXPECT_GE(result[trouble]["train_us"]["affected"]["n"], 1) << trouble;
}

TEST_F(ShapedLinks, WhatIsMissingIsNamed) {
  add_trains(0, 1, 0s, 50ms);
  write_workload("");
  const std::string command = "replay trace.csv --link-mbit 100";
  EXPECT_THAT(bench(command, "PATH=/nowhere").output, HasSubstr("`ip`, from the package iproute2"));
  EXPECT_THAT(bench(command, "setpriv --bounding-set -sys_admin").output, HasSubstr("need root"));
  EXPECT_THAT(bench(command + ",200").output, HasSubstr("takes one rate"));
}

}  // namespace
}  // namespace stile::bench::replay
