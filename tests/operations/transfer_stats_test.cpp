// Where a transfer's time went, and which of them a node remembers.
#include <gmock/gmock.h>

#include <numeric>

#include "node/transfer_history.hpp"
#include "stile/metrics.hpp"
#include "stile/stile.hpp"
#include "support/checks.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

using namespace std::chrono_literals;
using node::TransferHistory;
using testing::HasSubstr;

class Stats : public testing::Test {
 protected:
  Result<Transfer> push(std::size_t bytes, const TransferOptions& options) {
    Pages from;
    Pages to;
    from.append(std::span(source).first(bytes));
    to.append(region.handle().at(0), bytes);
    return transfers.push(target.address(), std::move(from), std::move(to), options);
  }

  std::vector<std::byte> source = std::vector<std::byte>(8 << 20);
  std::vector<std::byte> memory = std::vector<std::byte>(8 << 20);
  Node origin = must(Node::start({.movers = false}));
  Node target = must(Node::start({}));
  Region region = must(target.register_region(memory));
  Transfers transfers{origin};
};

TEST_F(Stats, AccountForEveryByteOfEachTransferAlone) {
  for (const std::size_t bytes : {8 << 20, 100, 1 << 20}) {
    const auto start = Instant::clock::now();
    const Transfer transfer = must(push(bytes, {.label = "007"}));
    must(transfer.wait());
    const TransferStats stats = transfer.stats();
    EXPECT_LE(stats.total(), Instant::clock::now() - start);
    EXPECT_EQ(stats.total(), transfer.stats().total());
    EXPECT_EQ(stats.label, "007");
    EXPECT_EQ(stats.outcome, Errc::ok);
    EXPECT_EQ(stats.size_bytes, bytes);
    EXPECT_GT(stats.moving, 0s);
    EXPECT_EQ(stats.held, 0s);
    ASSERT_EQ(stats.lane_bytes.size(), 4U);
    EXPECT_EQ(std::reduce(stats.lane_bytes.begin(), stats.lane_bytes.end()),
              bytes + stats.resent_bytes);
  }
  EXPECT_THAT(MetricsServer::text(origin), HasSubstr("stile_transfer_seconds_count 3\n"));
}

TEST_F(Stats, ShowWhatWasSentAgainWhenALaneStalled) {
  while (origin.snapshot().lanes.at(1).sent_bytes == 0) must(must(push(8 << 20, {})).wait());
  must(target.inject({.action = FaultAction::stall, .lane = 1}));
  const std::uint64_t before = origin.snapshot().counters.reissued_bytes;
  std::uint64_t resent_bytes = 0;
  for (int count = 0; count < 8; ++count) {
    const Transfer transfer = must(push(8 << 20, {}));
    must(transfer.wait());
    resent_bytes += transfer.stats().resent_bytes;
  }
  EXPECT_EQ(resent_bytes, origin.snapshot().counters.reissued_bytes - before);
}

TEST_F(Stats, TellWaitingBehindOthersAndAnOutageFromMoving) {
  must(target.inject({.action = FaultAction::stall}));
  std::vector<Transfer> all;
  while (all.size() < 64) all.push_back(must(push(8 << 20, {.deadline = 1h, .label = "stuck"})));
  while (all.back().stats().retrying == 0s) std::ignore = all.back().wait(1ms);
  const std::vector<TransferStats> running = Transfers::slowest(origin);
  ASSERT_EQ(running.size(), TransferHistory::kKept);
  EXPECT_EQ(running.front().outcome, std::nullopt);
  EXPECT_EQ(running.front().label, "stuck");
  EXPECT_EQ(all.back().stats().moving, 0s);

  target.clear_faults();
  for (const Transfer& each : all) must(each.wait());
  EXPECT_GT(all.front().stats().moving, 0s);
  EXPECT_GT(all.front().stats().resent_bytes, 0U);
  EXPECT_GT(all.back().stats().queued, all.front().stats().queued);
}

TEST_F(Stats, CountTheWaitForAFullReceiverAsHeld) {
  const std::vector<std::byte> note(kMaxNotificationBytes);
  std::optional<Transfer> last;
  do {
    last = must(push(1, {.notify = note}));
    while (last->state() == TransferState::moving) std::ignore = last->wait(1ms);
  } while (last->done());
  const Duration before = last->stats().held;
  std::ignore = last->wait(20ms);
  EXPECT_GE(last->stats().held - before, 10ms);
}

TEST_F(Stats, RefuseALabelThatIsTooLongOrIsNotText) {
  const std::string longest(TransferOptions::kMostLabelBytes, 'x');
  for (const std::string& good : {longest, std::string("\xf0\x9f\x98\x80 \xc3\xa9\x1b\0", 9)})
    EXPECT_EQ(must(push(1, {.label = good})).stats().label, good);
  for (const std::string& bad :
       std::vector<std::string>{longest + "x", "\xff", "\x80", "a\xc3", "\xc3(", "\xc0\x80",
                                "\xed\xa0\x80", "\xf4\x90\x80\x80"}) {
    const auto refused = push(1, {.label = bad});
    ASSERT_FALSE(refused);
    EXPECT_EQ(refused.error().code(), Errc::invalid_argument);
  }
}

TEST(TransferHistory, KeepsTheSlowestOfAFloodAndForgetsThemAfterFiveMinutes) {
  TransferHistory history;
  history.reserve();
  const Instant start(100min);
  for (int at = 0; at < 100'000; ++at) {
    const std::chrono::microseconds took(at * 7919 % 100'000);
    history.add({.started_at = start, .moving = took}, std::to_string(took.count()));
  }
  const auto slowest = history.slowest(start + 1s);
  ASSERT_EQ(slowest.size(), TransferHistory::kKept);
  for (std::size_t at = 0; at < slowest.size(); ++at)
    EXPECT_EQ(slowest[at].label, std::to_string(99'999 - at));
  const WaitHistogram times = history.times();
  EXPECT_EQ(std::reduce(times.counts.begin(), times.counts.end()), 100'000U);
  EXPECT_EQ(times.counts.front(), 11U);

  history.add({.started_at = start + 2min, .moving = 1us}, "quick");
  EXPECT_EQ(history.slowest(start + 4min).front().label, "99999");
  ASSERT_EQ(history.slowest(start + 5min).size(), 1U);
  EXPECT_EQ(history.slowest(start + 5min).front().label, "quick");
}

}  // namespace
}  // namespace stile::test
