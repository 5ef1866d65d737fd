// `stile-bench replay` and `merge`.
#include <future>

#include "bench/replay/placement.hpp"
#include "replay/replay_fixture.hpp"

namespace stile::bench::replay {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

TEST_F(Replay, BlocksOfEverySizeArriveAndAreAccountedFor) {
  trains = {{0ms, 0, 1, 3000, 1, 1},        {0ms, 2, 1, 3, (5 << 20) + 3, 1 << 20},
            {1ms, 1, 0, 700, 4099, 1000},   {1ms, 0, 1, 2, 70'001, 1},
            {2ms, 2, 2, 40, 65'537, 65536}, {200ms, 2, 1, 4, 7, 100}};
  for (const char* check : {"full", "stamps"}) {
    const json result = replay("", fmt::format("--shared-counter --check {}", check));
    expect_all_done(result);

    std::uint64_t bytes = 0;
    for (const Train& train : trains) bytes += train.blocks * train.block_bytes;
    EXPECT_EQ(result["wire"]["payload_bytes"], bytes);
    EXPECT_GE(result["wire"]["fences"], handoffs_due());
    EXPECT_GE(result["call_us"]["n"], 4 * handoffs_due());
    EXPECT_EQ(result["train_us"]["bystander"]["n"], trains.size());
    EXPECT_TRUE(result["train_us"]["affected"]["p50"].is_null());
    EXPECT_THAT(directory.read("trains.csv"), ContainsRegex("\n5,[0-9]+,[0-9]+,ok\n$"));
  }
}

TEST_F(Replay, AnEvenHarnessReusesEverySlotOverStileAndOverOneOrThreeSockets) {
  trains = {{0ms, 0, 1, 9, 1 << 20, 64 << 10},
            {1ms, 1, 0, 700, 4099, 1000},
            {2ms, 2, 1, 5, 2, 100},
            {100ms, 0, 1, 5, 70'001, 4096}};
  for (const char* via : {"", "--via inbox", "--plain-sockets", "--plain-sockets --stripes 3"}) {
    SCOPED_TRACE(via);
    expect_all_done(replay("", fmt::format("--even-harness {}", via)));
  }
}

class ReplayWithLaneFault : public Replay, public testing::WithParamInterface<const char*> {};

TEST_P(ReplayWithLaneFault, NoHandoffFailsAndOtherPairsAreBystanders) {
  add_trains(0, 1, 0s, 1s);
  add_trains(1, 0, 0s, 1s);
  add_trains(2, 3, 0s, 1s);
  const json result = replay(fmt::format("100200,{0},0,1,0,120000\n"
                                         "300200,{0},1,*,1,120000\n"
                                         "600200,{0},0,*,*,120000\n",
                                         GetParam()),
                             "--shared-counter");
  expect_all_done(result);
  EXPECT_GE(result["train_us"]["affected"]["n"], 12);
  EXPECT_GE(result["train_us"]["bystander"]["n"], 20);
  // With every lane out, the train due at 650 ms cannot end before the fault does.
  EXPECT_GE(result["train_us"]["affected"]["max"], 70'000);
}

INSTANTIATE_TEST_SUITE_P(Each, ReplayWithLaneFault, testing::Values("stall", "drop", "kill"),
                         [](const auto& each) { return each.param; });

TEST_F(Replay, AFaultAtTimeZeroHoldsUpARowAtTimeZero) {
  trains = {{0s, 0, 1}, {0s, 2, 3}};
  const json result = replay("0,drop,1,*,*,300000\n0,pause,3,*,*,300000\n");
  expect_all_done(result);
  EXPECT_GE(result["train_us"]["affected"]["p50"], 300'000);
}

TEST_F(Replay, AShortPauseMakesTrainsLateAndFailsNone) {
  add_trains(0, 1, 0s, 1s);
  add_trains(1, 0, 0s, 1s);
  const json result = replay("100000,pause,1,*,*,700000\n");
  expect_all_done(result);
  EXPECT_GE(result["train_us"]["affected"]["max"], 300'000);
}

TEST_F(Replay, ALongPauseFailsHandoffsAndTheSenderGoesOnWithAFreshRing) {
  add_trains(0, 1, 0s, 1s);
  add_trains(1, 0, 0s, 1s);
  add_trains(0, 1, 5s, 5500ms);
  const json result = replay("200000,pause,1,*,*,3800000\n", "--shared-counter");
  EXPECT_GT(result["peer_failures"], 0);
  EXPECT_THAT(statuses(0, 1, 700ms, 1s), are_all("failed"));
  EXPECT_THAT(statuses(0, 1, 5s), are_all("ok"));
  EXPECT_THAT(statuses(1, 0), are_all("ok"));
}

TEST_F(Replay, ACrashedNodeSkipsItsRowsAndComesBack) {
  add_trains(0, 1, 0s, 3s);
  add_trains(1, 0, 0s, 3s);
  add_trains(2, 1, 2500ms, 3s);
  add_trains(2, 0, 0s, 3s);
  const json result = replay("300200,crash,1,*,*,500000\n", "--shared-counter");
  EXPECT_EQ(result["handoffs"]["skipped"], 10 * kTrainBlocks);
  EXPECT_THAT(statuses(1, 0, 301ms, 801ms), are_all("skipped"));
  EXPECT_THAT(statuses(0, 1, 2500ms), are_all("ok"));
  EXPECT_THAT(statuses(1, 0, 2500ms), are_all("ok"));
  EXPECT_THAT(statuses(2, 1), are_all("ok"));
  EXPECT_THAT(statuses(2, 0), are_all("ok"));
}

TEST_F(Replay, HandoffsToANodeThatNeverComesBackFailInsteadOfHanging) {
  add_trains(0, 1, 0s, 3s);
  trains.push_back({1s, 2, 1, 100'000, 300'001, 16'384});
  const json result = replay("200000,crash,1,*,*,\n");
  EXPECT_EQ(result["handoffs"]["unfinished"], 0);
  EXPECT_THAT(statuses(0, 1, 1s), are_all("failed"));
  EXPECT_THAT(statuses(2, 1), are_all("failed"));
  EXPECT_TRUE(result["train_us"]["affected"]["p99"].is_null());
}

// Each fabric lane in turn holds its pieces back, while the adds take the others.
TEST_F(Replay, WithoutTheFenceBlocksAreTornAndTheRunFails) {
  std::string faults;
  for (unsigned i = 0; i < 10; ++i) {
    trains.push_back({i * 200ms, 0, 1, 8, 2 << 20, 64 << 10});
    if (i > 0) faults += fmt::format("{},stall,1,0,{},150000\n", i * 200'000 - 20'000, i % 3);
  }
  expect_all_done(replay(faults));

  // Checking a block while it lands is a data race, which is the point.
  const Finished finished =
      bench(fmt::format("{} --no-fence", kReplay), "TSAN_OPTIONS=report_bugs=0");
  EXPECT_EQ(finished.exit_status, 1) << finished.output;
  EXPECT_GT(read_json("out.json")["wrong"]["blocks"], 0);
}

TEST_F(Replay, ABadLineIsAnErrorThatNamesIt) {
  add_trains(0, 1, 0s, 1s);
  write_workload("5,stall,0,1,9,5\n");
  const Finished finished = bench(kReplay);
  EXPECT_EQ(finished.exit_status, 1);
  EXPECT_THAT(finished.output, HasSubstr("faults.csv:2: lane must be"));
}

TEST_F(Replay, NodesStartedApartRunOneTraceAndTheirResultsMerge) {
  add_trains(0, 1, 0s, 500ms);
  add_trains(2, 1, 0s, 500ms);
  add_trains(1, 2, 0s, 500ms);
  write_workload("100000,kill,1,*,0,100000\n200000,pause,2,*,*,100000\n");
  std::string peers;
  for (const Address& address : loopback_addresses(3)) peers += address.to_string() + '\n';
  directory.write("peers", peers);
  ASSERT_TRUE(ClusterKey::generate().save(directory / "key"));

  const auto start = [&](NodeId node, std::string flag, std::string variables) {
    return std::async(std::launch::async, [=, this] {
      return bench(fmt::format("replay trace.csv --faults faults.csv --ring-mib 1 --shared-counter "
                               "--peers peers --key key --json {}.json {}",
                               node, flag),
                   variables);
    });
  };
  std::array nodes = {start(0, "--node 0", ""), start(1, "", "SLURM_PROCID=1"),
                      start(2, "", "OMPI_COMM_WORLD_RANK=2")};
  for (std::future<Finished>& node : nodes) {
    const Finished finished = node.get();
    ASSERT_EQ(finished.exit_status, 0) << finished.output;
  }
  EXPECT_EQ(read_json("0.json")["handoffs"]["done"], handoffs_due() / 3);

  const std::string merge = "merge trace.csv --faults faults.csv --json all.json --trains all.csv";
  EXPECT_EQ(bench(merge + " 0.json 1.json 2.json").exit_status, 0);
  expect_all_done(read_json("all.json"));
  EXPECT_EQ(read_json("all.json")["faults_applied"], 2);
  EXPECT_THAT(directory.read("all.csv"), ContainsRegex("\n0,,[0-9]+,ok\n"));

  EXPECT_EQ(bench(merge + " 0.json 1.json").exit_status, 1);
  EXPECT_EQ(read_json("all.json")["handoffs"]["unfinished"], handoffs_due() / 3);
  EXPECT_THAT(bench(merge + " 0.json 0.json").output, HasSubstr("node 0 is given twice"));
  EXPECT_THAT(bench("merge trace.csv 0.json").output, HasSubstr("other faults"));
}

TEST_F(Replay, AScenarioSpansMachinesOverStileAndOverPlainSockets) {
  const std::string scenario = "scenario fleet --nodes 3 --seconds 1 --block-bytes 70000";
  ASSERT_EQ(bench(scenario + " --write .").exit_status, 0);
  for (const std::string_view flag : {"", "--plain-sockets"}) {
    std::string peers;
    for (const Address& address : loopback_addresses(3)) peers += address.to_string() + '\n';
    directory.write("peers", peers);
    const auto start = [&](NodeId node) {
      return std::async(std::launch::async, [&, node] {
        return bench(
            fmt::format("{0} --variant control --peers peers --node {1} --json {1}.json {2}",
                        scenario, node, flag));
      });
    };
    for (std::future<Finished>& node : std::array{start(0), start(1), start(2)}) {
      const Finished finished = node.get();
      ASSERT_EQ(finished.exit_status, 0) << finished.output;
    }
    EXPECT_EQ(bench("merge control-trace.csv 0.json 1.json 2.json --json all.json").exit_status, 0);
    EXPECT_EQ(read_json("all.json")["handoffs"]["done"], 3 * 80) << flag;
  }
}

TEST_F(Replay, ABlockingFlushHoldsUpTheCallerUntilAStalledPeerAnswers) {
  add_trains(0, 1, 0ms, 50ms);
  add_trains(0, 2, 0ms, 50ms);
  const json result = replay("0,stall,0,1,*,1000000\n", "--blocking-flush");
  expect_all_done(result);
  EXPECT_GT(result["call_us"]["max"], 100'000);
}

TEST_F(Replay, ReleasesKeepBlocksWholeInPlaceOfFences) {
  std::string faults;
  for (unsigned i = 0; i < 4; ++i) {
    trains.push_back({i * 200ms, 0, 1, 8, 2 << 20, 64 << 10});
    if (i > 0) faults += fmt::format("{},stall,1,0,{},150000\n", i * 200'000 - 20'000, i % 3);
  }
  const json result = replay(faults, "--release --shared-counter");
  expect_all_done(result);
  EXPECT_EQ(result["wire"]["fences"], 0);
}

TEST_F(Replay, ThroughTheRelayNoTrainIsFasterThanTheRoundTripsThatItsSlotsNeed) {
  // A ring of two slots takes ten blocks in five turns, each but the last a whole round trip.
  trains = {{0s, 0, 1, 10, 1 << 20, 64 << 10}, {0s, 2, 0, 10, 1 << 20, 64 << 10}};
  const json result = replay("", "--rtt-us 50000");
  expect_all_done(result);
  EXPECT_GE(result["train_us"]["all"]["p50"], 4 * 50'000 + 25'000);
}

TEST_P(ReplayWithLaneFault, ThroughTheRelayItStrikesThePeerThatItNames) {
  add_trains(0, 1, 0s, 1s);
  add_trains(1, 0, 0s, 1s);
  // The second is injected at one node, and so must find the connections that it accepted too.
  const json result = replay(fmt::format("100200,{0},0,*,1,120000\n"
                                         "600200,{0},1,0,*,300000\n",
                                         GetParam()),
                             "--rtt-us 2000 --shared-counter");
  expect_all_done(result);
  // A train due at 800 ms, either way, cannot end before that outage does.
  std::istringstream lines(directory.read("trains.csv"));
  std::string line;
  std::getline(lines, line);
  for (const Train& train : trains) {
    std::getline(lines, line);
    if (train.due != 800ms) continue;
    EXPECT_GE(std::stol(line.substr(line.find(',') + 1)), 100'000) << line;
  }
}

TEST_F(Replay, ThroughTheRelayACrashedNodeComesBack) {
  add_trains(0, 1, 0s, 3s);
  add_trains(1, 0, 0s, 3s);
  add_trains(2, 0, 0s, 3s);
  const json result = replay("300200,crash,1,*,*,500000\n", "--rtt-us 2000");
  EXPECT_EQ(result["handoffs"]["skipped"], 10 * kTrainBlocks);
  EXPECT_THAT(statuses(0, 1, 2500ms), are_all("ok"));
  EXPECT_THAT(statuses(1, 0, 2500ms), are_all("ok"));
  EXPECT_THAT(statuses(2, 0), are_all("ok"));
}

}  // namespace
}  // namespace stile::bench::replay
