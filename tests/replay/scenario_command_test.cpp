// `stile-bench scenario`, each at a small size.
#include "replay/replay_fixture.hpp"

namespace stile::bench::replay {
namespace {

TEST_F(Replay, TheStallScenarioGetsEveryBlockThroughInEveryVariant) {
  const Finished finished = bench(
      "scenario stall --nodes 2 --operations 2000 --block-bytes 131072 --rounds 1 --json s.json");
  ASSERT_EQ(finished.exit_status, 0) << finished.output;
  const json result = read_json("s.json");
  for (const char* variant : {"run", "control", "absent", "blocking", "blocking_control"}) {
    EXPECT_EQ(result[variant]["handoffs"]["done"], 2 * 34 + 500) << variant;
    EXPECT_EQ(result[variant]["train_us"]["bystander"]["n"], 500) << variant;
  }
  EXPECT_EQ(result["run"]["faults_applied"], 1);
  EXPECT_EQ(result["control"]["faults_applied"], 0);
}

TEST_F(Replay, TheKillScenarioKeepsCountersExactThoughThousandsOfOperationsAreStranded) {
  const Finished finished = bench("scenario kill --nodes 5 --rounds 4 --json s.json");
  ASSERT_EQ(finished.exit_status, 0) << finished.output;
  const json result = read_json("s.json");
  EXPECT_EQ(result["run"]["faults_applied"], 4);
  EXPECT_EQ(result["port"]["faults_applied"], 2);
  EXPECT_GT(result["run"]["wire"]["reissued_bytes"], 0);
  EXPECT_GE(result["targets"]["unacknowledged_operations"]["value"], 3000);
}

TEST_F(Replay, TheStormScenarioCarriesBulkAndSmallHandoffsInBothDirections) {
  const Finished finished =
      bench("scenario storm --nodes 5 --rounds 1 --seconds 0.3 --block-bytes 131072 --json s.json");
  ASSERT_EQ(finished.exit_status, 0) << finished.output;
  const json result = read_json("s.json");
  for (const char* variant : {"run", "outward"}) {
    EXPECT_EQ(result[variant]["peer_fences"]["n"], 5) << variant;
    EXPECT_EQ(result[variant]["bulk_handoffs"]["n"], 4) << variant;
    EXPECT_GT(result[variant]["handoffs"]["done"], result[variant]["train_us"]["all"]["n"]);
  }
}

TEST_F(Replay, AScenarioRunsWithItsControl) {
  const Finished finished =
      bench("scenario trains --nodes 4 --seconds 2 --scale 0.1 --block-bytes 70000 --json s.json");
  EXPECT_EQ(finished.exit_status, 0) << finished.output;
  const json result = read_json("s.json");
  for (const char* variant : {"run", "control", "absent"}) {
    EXPECT_EQ(result[variant]["handoffs"]["done"], result["run"]["handoffs"]["due"]);
    EXPECT_EQ(result[variant]["faults_applied"], variant == std::string("control") ? 0 : 2);
  }
}

TEST_F(Replay, ASmallMeshHandsOffEveryBlockThroughItsPools) {
  const Finished finished =
      bench("scenario mesh --nodes 10 --seconds 1 --scale 0.015 --block-bytes 8192 --json s.json");
  EXPECT_EQ(finished.exit_status, 0) << finished.output;
  const json result = read_json("s.json");
  for (const char* variant : {"run", "control", "few"}) {
    EXPECT_EQ(result[variant]["handoffs"]["done"], 600);
    EXPECT_EQ(result[variant]["wire"]["payload_bytes"], 600 * 8192);
  }
  EXPECT_GT(result["run"]["faults_applied"], 0);
  for (const char* variant : {"overloaded", "sockets"}) {
    const json& handoffs = result[variant]["handoffs"];
    EXPECT_EQ(handoffs["done"].get<int>() + handoffs["skipped"].get<int>(), 600);
  }
}

TEST_F(Replay, ASmallHotReceiverGetsEveryBlockOfEveryBurst) {
  const Finished finished =
      bench("scenario hot --nodes 6 --seconds 1 --scale 0.04 --block-bytes 131072 --json s.json");
  EXPECT_EQ(finished.exit_status, 0) << finished.output;
  const json result = read_json("s.json");
  EXPECT_EQ(result["run"]["handoffs"]["done"], 3 * 5 * 8);
  EXPECT_EQ(result["control"]["handoffs"]["done"], 3 * 5 * 8);
  EXPECT_EQ(result["overloaded"]["handoffs"]["failed"], 0);
}

TEST_F(Replay, ASmallIdleClusterStaysConnected) {
  const Finished finished = bench("scenario idle --nodes 5 --seconds 1 --json s.json");
  EXPECT_EQ(finished.exit_status, 0) << finished.output;
  const json result = read_json("s.json");
  EXPECT_EQ(result["run"]["handoffs"]["done"], 5 * 4);
  EXPECT_GE(result["run"]["lanes_up"], 5 * 4);
  EXPECT_EQ(result["control"]["dials"], 0);
}

}  // namespace
}  // namespace stile::bench::replay
