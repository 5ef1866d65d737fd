// `stile-bench scenario fleet --ranks`, and what its receivers notice.
#include <future>

#include "bench/fleet/receiver.hpp"
#include "bench/fleet/streams.hpp"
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

// The larger blocks fill a socket's buffer, so both ends have to resume in mid-block.
TEST_F(Ranks, DeliverEveryTrainOverBareSocketsToo) {
  for (const int block_bytes : {1, 4096, 1'500'001}) {
    const Finished finished =
        bench(fmt::format("scenario fleet --ranks 3 --seconds 1 --scale 0.4 --block-bytes {} "
                          "--long-tailed --via sockets --json out.json",
                          block_bytes));
    ASSERT_EQ(finished.exit_status, 0) << finished.output;
    const json run = read_json("out.json")["control"];
    EXPECT_EQ(run["handoffs"]["done"], 3 * 32);
    EXPECT_EQ(run["wire"]["payload_bytes"], 3 * 32 * block_bytes);
    EXPECT_EQ(run["wire"]["control_frames"], 0);
    for (const char* cost : {"cpu_ms", "dials", "segments", "switches"}) {
      EXPECT_GT(run["per_train"][cost], 0) << cost;
    }
  }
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
  EXPECT_THAT(bench("scenario fleet --ranks 2 --via sockets --only run").output,
              HasSubstr("no lanes to fault"));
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

// The test is the network between the two ends of a bare connection.
class BareStreams : public RankReceiver {
 protected:
  BareStreams() {
    auto [sending, from_sender] = Socket::pair();
    auto [receiving, from_receiver] = Socket::pair();
    sending.spin();
    receiving.spin();
    at_sender = std::move(from_sender);
    at_receiver = std::move(from_receiver);
    out.emplace(std::move(sending), ledger, completions);
    in.emplace(std::move(receiving), rank.entry().handle.key, receiver.memory());
    for (std::uint64_t block = 0; block < kTrain.blocks; ++block) {
      Pattern{}.fill(std::span(blocks).subspan(block * kTrain.block_bytes, kTrain.block_bytes),
                     fleet::Rank::seed_of(rank.entry().handle, 0, block));
    }
  }

  void send(RegionKey key) {
    out->queue(7, ledger.departures[0], key, blocks);
    ASSERT_TRUE(out->write());
  }
  /// Passes on what is waiting, so many bytes at a time. False if `stream` gave up.
  bool pass(const Socket& from, const Socket& to, fleet::Stream& stream, std::size_t step) {
    std::vector<std::byte> bytes(step);
    while (const std::size_t count = from.receive_waiting(bytes)) {
      to.send(std::span(bytes).first(count));
      if (!stream.read(scratch)) return false;
      receiver.step();
    }
    return true;
  }
  void expect_delivery(std::size_t step) {
    send(rank.entry().handle.key);
    ASSERT_TRUE(pass(at_sender, at_receiver, *in, step));
    ASSERT_TRUE(pass(at_receiver, at_sender, *out, step));
    EXPECT_EQ(audit().total(), 0);
    EXPECT_EQ(ledger.arrivals[0].announced, 2);
    EXPECT_THAT(completions, testing::ElementsAre(testing::FieldsAre(7, 0, Errc::ok),
                                                  testing::FieldsAre(7, 1, Errc::ok)));
  }

  std::vector<std::byte> blocks = std::vector<std::byte>(kTrain.blocks * kTrain.block_bytes);
  std::array<std::byte, 1500> scratch{};
  std::vector<Completion> completions;
  Socket at_sender;
  Socket at_receiver;
  std::optional<fleet::OutStream> out;
  std::optional<fleet::InStream> in;
};

TEST_F(BareStreams, CountABlockOnlyOnceItsLastByteHasCome) {
  expect_delivery(1);
}

TEST_F(BareStreams, LandATrainThatComesAllAtOnce) {
  expect_delivery(4096);
}

TEST_F(BareStreams, FailATrainThatWasMeantForAnotherProcess) {
  send(RegionKey{99});
  EXPECT_FALSE(pass(at_sender, at_receiver, *in, 4096));
  EXPECT_THAT(receiver.memory(), testing::Each(std::byte{}));
  out->fail();
  EXPECT_THAT(completions, testing::ElementsAre(testing::FieldsAre(7, 0, Errc::peer_failed),
                                                testing::FieldsAre(7, 0, Errc::peer_failed)));
}

TEST_F(BareStreams, RefuseATrainThatWouldPassTheEndOfTheRegion) {
  ledger.departures[0].offset = fleet::kGuardBytes;
  send(rank.entry().handle.key);
  EXPECT_FALSE(pass(at_sender, at_receiver, *in, 4096));
  EXPECT_THAT(receiver.memory(), testing::Each(std::byte{}));
}

}  // namespace
}  // namespace stile::bench::replay
