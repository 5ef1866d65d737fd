// Queues and counters while all goes well, and when they are full.
#include <gtest/gtest.h>

#include <csignal>
#include <future>

#include "libfabric/support/target.hpp"

namespace stile::test {
namespace {

template <typename Format>
void expect_entries(fi_cq_format format) {
  const Link link;
  const Owned<fid_cq> queue = link.port.open_queue({.format = format});
  const Owned<fid_ep> ep = link.port.open_endpoint();
  ok(fi_ep_bind(ep.get(), &link.port.addresses->fid, 0));
  ok(fi_ep_bind(ep.get(), &queue->fid, FI_TRANSMIT));
  ok(fi_ep_bind(ep.get(), &link.port.writes->fid, FI_WRITE));
  ok(fi_enable(ep.get()));
  for (std::uintptr_t i = 1; i <= 4; ++i) {
    ok(fi_write(ep.get(), link.few.data(), 8, nullptr, link.peer, 0, link.target.key, context(i)));
  }
  ok(fi_cntr_wait(link.port.writes.get(), 4, kPatienceMs));

  std::array<Format, 4> entries{};
  ASSERT_EQ(fi_cq_read(queue.get(), entries.data(), 3), 3);
  for (std::uintptr_t i = 0; i < 3; ++i) EXPECT_EQ(entries[i].op_context, context(i + 1));
  EXPECT_EQ(entries[3].op_context, nullptr);
  std::array<fi_addr_t, 4> sources{};
  EXPECT_EQ(fi_cq_readfrom(queue.get(), entries.data(), 4, sources.data()), 1);
  EXPECT_EQ(sources[0], FI_ADDR_NOTAVAIL);
  EXPECT_TRUE(link.port.queue_is_empty()) << "the other endpoint's";
}

TEST(Queues, EntriesComeInEveryFormatAndInTheOrderOfIssue) {
  expect_entries<fi_cq_entry>(FI_CQ_FORMAT_CONTEXT);
  expect_entries<fi_cq_msg_entry>(FI_CQ_FORMAT_MSG);
  expect_entries<fi_cq_data_entry>(FI_CQ_FORMAT_DATA);
  expect_entries<fi_cq_tagged_entry>(FI_CQ_FORMAT_TAGGED);
}

TEST(Queues, ASelectiveOneGetsWhatAsksForAnEntryAndEveryError) {
  const Link link({.queue_flags = FI_TRANSMIT | FI_SELECTIVE_COMPLETION});
  ok(link.write(link.few, 8, context(1)));
  ok(link.add_one(0, 0, context(2)));
  ok(link.add_one(0, FI_COMPLETION, context(3)));
  ok(link.write(link.few, Target::kBytes, context(4)));
  EXPECT_EQ(link.port.next().context, context(3));
  const Entry failure = link.port.next();
  EXPECT_EQ(failure.context, context(4));
  EXPECT_EQ(failure.error, FI_EACCES);
}

TEST(Queues, TheEndpointsOwnFlagsServeTheCallsThatTakeNone) {
  const Link link(
      {.op_flags = FI_COMPLETION, .queue_flags = FI_TRANSMIT | FI_SELECTIVE_COMPLETION});
  ok(link.add_one(0, 0, context(1)));
  ok(link.write(link.few, 8, context(2)));
  EXPECT_EQ(link.port.next().context, context(2));
}

TEST(Queues, AWaitEndsWithItsTimeOrWithASignal) {
  const Port port;
  fi_cq_msg_entry entry{};
  const Clock::time_point start = Clock::now();
  EXPECT_EQ(fi_cq_sread(port.queue.get(), &entry, 1, nullptr, 20), -FI_EAGAIN);
  EXPECT_GE(Clock::now() - start, 20ms);

  auto waiting = std::async([&] { return fi_cq_sread(port.queue.get(), &entry, 1, nullptr, -1); });
  ASSERT_EQ(waiting.wait_for(20ms), std::future_status::timeout);
  ok(fi_cq_signal(port.queue.get()));
  EXPECT_EQ(waiting.get(), -FI_EAGAIN);
}

TEST(Queues, AFullOneHoldsUpNewOperationsAndLosesNothing) {
  const Link link({.queue_size = 4});
  for (std::uintptr_t i = 0; i < 4; ++i) ok(link.add_one(0, 0, context(i)));
  ok(fi_cntr_wait(link.port.writes.get(), 4, kPatienceMs));
  EXPECT_EQ(link.add_one(0, 0), -FI_EAGAIN);
  EXPECT_EQ(link.port.next().context, context(0));
  ok(link.add_one(0, 0, context(4)));
  for (std::uintptr_t i = 1; i <= 4; ++i) EXPECT_EQ(link.port.next().context, context(i));
  EXPECT_EQ(link.target.word(0), 5U);
}

// Timed, because a target that is stopped for two seconds has failed.
TEST(BackPressureTimed, AStuckPeerTakesAsManyOperationsAsAdvertisedAndHoldsUpNoOther) {
  Link link({.queue_flags = FI_TRANSMIT | FI_SELECTIVE_COMPLETION});
  const Target second;
  const fi_addr_t other = link.port.insert(second.name);
  const std::size_t size = link.port.info->tx_attr->size;

  link.target.process().stop();
  for (std::size_t i = 0; i < size; ++i) ok(link.add_one(0, 0));
  EXPECT_EQ(link.add_one(0, 0), -FI_EAGAIN);
  EXPECT_EQ(link.write(link.few, 8), -FI_EAGAIN);
  ok(fi_inject_write(link.port.ep(), link.few.data(), 8, other, 0, second.key));
  ok(fi_cntr_wait(link.port.writes.get(), 1, kPatienceMs));
  link.target.process().signal(SIGCONT);

  // Room comes back without a look at the queue or the counter.
  await("there is room", [&] { return link.add_one(0, FI_COMPLETION) == 0; });
  EXPECT_EQ(link.port.next().error, 0);
  EXPECT_EQ(link.target.word(0), size + 1);
  EXPECT_EQ(link.target.word(8), 0U);
}

TEST(Counters, EachOperationCountsOnceAsAReadOrAWriteWithoutAQueue) {
  const Link link({.queue_flags = 0});
  const std::array<std::uint64_t, 3> ones = {1, 1, 1};
  std::array<std::uint64_t, 4> results{};
  link.target.word(16) = 42;
  ok(link.write(link.data, 64));
  ok(fi_atomic(link.port.ep(), ones.data(), 2, nullptr, link.peer, 0, link.target.key, FI_UINT64,
               FI_SUM, nullptr));
  ok(fi_cntr_wait(link.port.writes.get(), 2, kPatienceMs));
  ok(fi_fetch_atomic(link.port.ep(), ones.data(), 3, nullptr, results.data(), nullptr, link.peer, 0,
                     link.target.key, FI_UINT64, FI_SUM, nullptr));
  ok(fi_read(link.port.ep(), &results[3], 8, nullptr, link.peer, 24, link.target.key, nullptr));
  await("the reads are counted", [&] { return fi_cntr_read(link.port.reads.get()) >= 2; });

  EXPECT_EQ(results, (std::array<std::uint64_t, 4>{1, 1, 42, 0}));
  EXPECT_EQ(fi_cntr_read(link.port.reads.get()), 2U);
  EXPECT_EQ(fi_cntr_read(link.port.writes.get()), 2U);
  EXPECT_EQ(fi_cntr_readerr(link.port.writes.get()), 0U);
}

TEST(Counters, TheApplicationCanChangeOneAndSoEndAWait) {
  const Port port;
  fid_cntr* const counter = port.writes.get();
  ok(fi_cntr_set(counter, 5));
  EXPECT_EQ(fi_cntr_wait(counter, 6, 10), -FI_ETIMEDOUT);
  auto waiting = std::async([&] { return fi_cntr_wait(counter, 7, -1); });
  ASSERT_EQ(waiting.wait_for(20ms), std::future_status::timeout);
  ok(fi_cntr_add(counter, 2));
  EXPECT_EQ(waiting.get(), 0);

  ok(fi_cntr_adderr(counter, 3));
  EXPECT_EQ(fi_cntr_wait(counter, 8, -1), -FI_EAVAIL);
  EXPECT_EQ(fi_cntr_readerr(counter), 3U);
  ok(fi_cntr_seterr(counter, 0));
  EXPECT_EQ(fi_cntr_wait(counter, 8, 0), -FI_ETIMEDOUT);
  EXPECT_EQ(fi_cntr_readerr(counter), 0U);
}

TEST(Queues, ASignalForEachThreadEndsEveryWait) {
  constexpr int kThreads = 4;
  const Port port;
  std::vector<std::future<ssize_t>> waits;
  for (int i = 0; i < kThreads; ++i) {
    waits.push_back(std::async(std::launch::async, [&] {
      fi_cq_msg_entry entry{};
      return fi_cq_sread(port.queue.get(), &entry, 1, nullptr, kPatienceMs);
    }));
  }
  // Whether a thread is asleep by now must make no difference.
  const Clock::time_point deadline = Clock::now() + kPatience / 2;
  for (int i = 0; i < kThreads; ++i) ok(fi_cq_signal(port.queue.get()));
  for (auto& wait : waits) EXPECT_EQ(wait.wait_until(deadline), std::future_status::ready);
}

// Timed, because the stuck peer gives its segments back when it has failed.
TEST(BackPressureTimed, AStuckPeerThatHasTheDomainsSegmentsLeavesRoomForAnother) {
  const Link link({.queue_flags = FI_TRANSMIT | FI_SELECTIVE_COMPLETION, .queue_size = 1U << 20U});
  const Target second;
  const fi_addr_t other = link.port.insert(second.name);
  const std::array<std::uint64_t, 64> zeros{};
  must(link.target.control().inject({}));
  for (std::size_t i = 0; i < link.port.info->tx_attr->size; ++i) {
    const ssize_t posted = fi_atomic(link.port.ep(), zeros.data(), zeros.size(), nullptr, link.peer,
                                     0, link.target.key, FI_UINT64, FI_SUM, nullptr);
    if (posted == -FI_EAGAIN) break;
    ok(posted);
  }
  EXPECT_EQ(fi_inject_write(link.port.ep(), link.few.data(), 8, other, 0, second.key), 0);
}

}  // namespace
}  // namespace stile::test
