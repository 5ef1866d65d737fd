// stile-bench itself, with real processes and sockets.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <cstdio>
#include <future>
#include <nlohmann/json.hpp>

#include "bench/replay/placement.hpp"
#include "bench/replay/workload.hpp"
#include "support/scratch_directory.hpp"

namespace stile::bench::replay {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::ContainsRegex;
using testing::HasSubstr;

struct Finished {
  int exit_status = 0;
  std::string output;
};

class Replay : public testing::Test {
 protected:
  // A train every 50 ms. Slots are reused within a train, and pieces are ragged.
  void add_trains(NodeId src, NodeId dst, Time from, Time until) {
    for (Time due = from; due < until; due += 50ms) {
      trains.push_back({due, src, dst, kTrainBlocks, 300'001, 16'384});
    }
  }

  void write_workload(std::string_view faults) {
    std::ranges::stable_sort(trains, {}, &Train::due);
    std::ofstream trace(directory / "trace.csv");
    write_trace(trace, trains);
    directory.write("faults.csv",
                    fmt::format("at_us,action,node,peer,lane,duration_us\n{}", faults));
  }

  [[nodiscard]] Finished bench(std::string_view arguments, std::string_view variables = "") const {
    const std::string command = fmt::format("cd {} && {} '{}' {} 2>&1", directory.path().string(),
                                            variables, STILE_BENCH, arguments);
    FILE* const pipe = popen(command.c_str(), "r");
    Finished finished;
    for (int c = 0; (c = std::fgetc(pipe)) != EOF;) finished.output += static_cast<char>(c);
    const int status = pclose(pipe);
    finished.exit_status = WIFEXITED(status) ? WEXITSTATUS(status) : -1;
    return finished;
  }

  [[nodiscard]] json read_json(std::string_view name) const {
    return json::parse(directory.read(name));
  }

  // Expects a run in which nothing is wrong and every fault is applied.
  json replay(std::string_view faults, std::string_view flags = "") {
    write_workload(faults);
    const Finished finished = bench(fmt::format("{} {}", kReplay, flags));
    EXPECT_EQ(finished.exit_status, 0) << finished.output;
    json result = read_json("out.json");
    EXPECT_EQ(result["wrong"],
              json({{"blocks", 0}, {"late_writes", 0}, {"counters", 0}, {"fetches", 0}}));
    EXPECT_EQ(result["faults_applied"], std::ranges::count(faults, '\n'));
    EXPECT_EQ(result["handoffs"]["due"], handoffs_due());
    return result;
  }

  void expect_all_done(const json& result) const {
    EXPECT_EQ(result["handoffs"]["done"], handoffs_due());
    EXPECT_EQ(result["peer_failures"], 0);
    EXPECT_TRUE(result["train_us"]["all"]["max"].is_number());
  }

  // Of the trains from `src` to `dst` that were due in [from, until).
  [[nodiscard]] std::vector<std::string> statuses(NodeId src, NodeId dst, Time from = 0s,
                                                  Time until = kNever) const {
    std::istringstream lines(directory.read("trains.csv"));
    std::vector<std::string> found;
    std::string line;
    std::getline(lines, line);
    for (const Train& train : trains) {
      std::getline(lines, line);
      if (train.src != src || train.dst != dst || train.due < from || train.due >= until) continue;
      found.push_back(line.substr(line.rfind(',') + 1));
    }
    return found;
  }

  static auto are_all(const std::string& status) {
    return testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(status));
  }

  [[nodiscard]] std::uint64_t handoffs_due() const {
    std::uint64_t blocks = 0;
    for (const Train& train : trains) blocks += train.blocks;
    return blocks;
  }

  static constexpr std::uint64_t kTrainBlocks = 5;
  static constexpr std::string_view kReplay =
      "replay trace.csv --faults faults.csv --ring-mib 1 --json out.json --trains trains.csv";

  test::ScratchDirectory directory;
  std::vector<Train> trains;
};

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

TEST_F(Replay, PagesAreLentOrCopiedAsTheFlagSays) {
  trains = {{0s, 0, 1, 16, 2 << 20, 64 << 10}};
  EXPECT_GT(replay("", "--zero-copy always")["wire"]["lent_bytes"], 0);
  EXPECT_EQ(replay("", "--zero-copy never")["wire"]["lent_bytes"], 0);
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
