// `stile-bench scenario fleet --ranks`, and what its receivers notice.
#include <future>

#include "bench/fleet/receiver.hpp"
#include "replay/replay_fixture.hpp"

namespace stile::bench::replay {
namespace {

using testing::HasSubstr;

using Ranks = Replay;

TEST_F(Ranks, OnOneHostDeliverEveryTrainThroughThePortFaults) {
  const Finished finished = bench(
      "scenario fleet --ranks 3 --seconds 1 --block-bytes 70001 --long-tailed --only run "
      "--json out.json");
  ASSERT_EQ(finished.exit_status, 0) << finished.output;
  const json run = read_json("out.json")["run"];
  EXPECT_EQ(run["handoffs"]["done"], 3 * 80);
  EXPECT_EQ(run["wire"]["payload_bytes"], 3 * 80 * 70'001);
  EXPECT_EQ(run["faults_applied"], 3);
}

TEST_F(Ranks, SayWhereTheTimeWent) {
  const Finished finished = bench(
      "scenario fleet --ranks 4 --seconds 1 --block-bytes 4096 --waits --hot-receivers "
      "--only control --json out.json");
  ASSERT_EQ(finished.exit_status, 0) << finished.output;
  const json timing = read_json("out.json")["control"]["timing"];
  const json& all = timing["trains"]["all"];
  EXPECT_EQ(all["trains"], 4 * 20);
  // Every rank begins cold, and has only three peers to meet.
  EXPECT_GE(all["cold"], 4);
  EXPECT_GT(all["connect_ms"], 0);
  EXPECT_GT(all["transfer_ms"], 0);
  const json& usage = timing["hosts"][0]["usage"];
  EXPECT_GT(usage["nodes"], 0);
  EXPECT_GT(usage["harness"], 0);
  EXPECT_GT(usage["cores"], 0);
}

TEST_F(Ranks, OnTwoHostsLeaveRecordsThatPassOnlyTogether) {
  const std::vector<Address> free = loopback_addresses(2);
  const auto run_host = [&](int index) {
    return bench(fmt::format(
        "scenario fleet --hosts {},{} --host-index {} --ranks 2 --no-key "
        "--seconds 1 --block-bytes 4096 --only run --waits --record {}.json",
        free[0].lanes[0].socket.to_string(), free[1].lanes[0].socket.to_string(), index, index));
  };
  auto other = std::async(std::launch::async, run_host, 1);
  for (const Finished& host : {run_host(0), other.get()}) {
    ASSERT_EQ(host.exit_status, 0) << host.output;
  }

  EXPECT_EQ(bench("judge 0.json 1.json --json out.json").exit_status, 0);
  EXPECT_EQ(read_json("out.json")["handoffs"]["done"], 4 * 80);
  EXPECT_GT(read_json("out.json")["timing"]["round_trip_us"]["n"], 0);
  const Finished half = bench("judge 0.json");
  EXPECT_EQ(half.exit_status, 1);
  EXPECT_THAT(half.output, HasSubstr("the final records of hosts 1"));
}

TEST_F(Ranks, RefuseWhatTheyCannotDo) {
  const auto hosts = [&](std::string_view flags) {
    return bench(fmt::format("scenario fleet --record r --host-index {}", flags)).output;
  };
  EXPECT_THAT(bench("scenario fleet --ranks 2 --plain-sockets").output, HasSubstr("excludes"));
  EXPECT_THAT(bench("scenario fleet --ranks 2 --only outages").output, HasSubstr("only the runs"));
  EXPECT_THAT(hosts("0 --hosts 127.0.0.1,127.0.0.2 --ranks 2"), HasSubstr("the same --key"));
  EXPECT_THAT(hosts("0 --hosts 127.0.0.1,127.0.0.2 --ranks 2049"), HasSubstr("4098 nodes"));
  EXPECT_THAT(hosts("1 --hosts 127.0.0.1 --ranks 2 --no-key"), HasSubstr("beyond the last"));
  EXPECT_THAT(hosts("0 --hosts 127.0.0.1:65530 --ranks 2 --no-key"), HasSubstr("four for each"));
  directory.write("other.json", "{}");
  EXPECT_THAT(bench("judge other.json").output, HasSubstr("no host's record"));
}

class RankReceiver : public testing::Test {
 protected:
  [[nodiscard]] std::span<std::byte> slot(std::uint64_t block) const {
    return receiver.memory().subspan(fleet::slot_offset(kTrain, block), kTrain.block_bytes);
  }
  void put(std::uint64_t block) const {
    Pattern{}.fill(slot(block), fleet::Rank::seed_of(rank.entry().handle, 0, block));
  }
  void announce(std::uint64_t count) {
    std::memcpy(receiver.memory().data(), &count, sizeof count);
    receiver.step();
  }
  [[nodiscard]] const Wrong& audit() {
    receiver.audit();
    return rank.entry().wrong;
  }

  static constexpr Train kTrain{0s, 0, 1, 2, 1001, 400};
  const fleet::Job job{.ranks = 2};
  const fleet::Ledger ledger{job, {.trains = {kTrain}, .faults = {}}};
  const Placement placement{};
  const fleet::Rank rank{job, placement, ledger, 1};
  fleet::Receiver receiver{rank};
};

TEST_F(RankReceiver, FindsNothingWrongWithABlockWhoseAddNeverCame) {
  put(0);
  announce(1);
  put(1);
  EXPECT_EQ(audit().total(), 0);
  EXPECT_EQ(ledger.arrivals[0].announced, 1);
}

TEST_F(RankReceiver, NoticesOneWrongByteInABlockOrBesideIt) {
  put(0);
  put(1);
  slot(0)[555] ^= std::byte{1};
  receiver.memory()[fleet::slot_offset(kTrain, 1) + kTrain.block_bytes] = std::byte{1};
  announce(2);
  EXPECT_EQ(audit().blocks, 2);
}

TEST_F(RankReceiver, NoticesALateCopyOfTheSameBytes) {
  put(0);
  announce(1);
  put(0);
  EXPECT_EQ(audit().late_writes, 1);
}

TEST_F(RankReceiver, NoticesALateCopyOfAnAdd) {
  put(0);
  put(1);
  announce(2);
  announce(3);
  EXPECT_EQ(audit().counters, 1);
}

}  // namespace
}  // namespace stile::bench::replay
