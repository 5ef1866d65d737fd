// Going on after a peer has been away: by fi_enable, by its address vector, or by a new endpoint.
#include <gtest/gtest.h>

#include <csignal>
#include <future>
#include <nlohmann/json.hpp>

#include "libfabric/support/target.hpp"

namespace stile::test {
namespace {

class Recovery : public testing::Test, protected Link {
 protected:
  static constexpr std::size_t kOldBytes = 32 * kKiB;
  static constexpr std::size_t kWord = kOldBytes - 8;

  [[nodiscard]] nlohmann::json status() const {
    return nlohmann::json::parse(must(target.control().status()));
  }

  [[nodiscard]] std::uint64_t received_bytes() const {
    const nlohmann::json lanes = status().at("lanes");
    std::uint64_t bytes = 0;
    for (const auto& lane : lanes) bytes += lane.at("received_bytes").get<std::uint64_t>();
    return bytes;
  }

  /// Leaves the end of a write in the target's sockets. New connections still carry a little.
  void strand_a_write() {
    ASSERT_EQ(port.outcome(write(few, 0)), 0);
    must(target.control().inject({.direction = FaultDirection::received, .after_bytes = 8 * kKiB}));
    const std::uint64_t before = received_bytes();
    ok(write(ConstBytes(data).first(kOldBytes), 0));
    await("the write is arriving", [&] { return received_bytes() >= before + 4 * kKiB; });
  }

  void reinsert() {
    ok(fi_av_remove(port.addresses.get(), &peer, 1, 0));
    peer = port.insert(target.name);
  }

  void reopen() {
    port.endpoint = port.open_endpoint();
    ok(fi_ep_bind(port.ep(), &port.addresses->fid, 0));
    ok(fi_ep_bind(port.ep(), &port.queue->fid, FI_TRANSMIT));
    ok(fi_enable(port.ep()));
  }

  void expect_that_a_new_write_stays() {
    const std::uint64_t fresh = 222;
    ASSERT_EQ(port.outcome(write(std::as_bytes(std::span(&fresh, 1)), kWord)), 0);
    port.endpoint.reset();
    must(target.control().clear_faults());
    await("the target has read every connection to its end", [&] {
      return std::ranges::all_of(status().at("origins"),
                                 [](const auto& origin) { return origin.at("connections") == 0; });
    });
    EXPECT_EQ(target.word(kWord), fresh);
  }
};

TEST_F(Recovery, AWriteThatFailedDoesNotLandOnOneMadeAfterItsPeerWasInsertedAgain) {
  strand_a_write();
  target.process().stop();
  ASSERT_EQ(port.next().error, FI_EHOSTUNREACH);
  reinsert();
  target.process().signal(SIGCONT);
  expect_that_a_new_write_stays();
}

TEST_F(Recovery, AWriteThatARemovalCancelledDoesNotLandOnALaterOne) {
  strand_a_write();
  reinsert();
  ASSERT_NE(port.next().error, 0);
  ok(fi_enable(port.ep()));
  expect_that_a_new_write_stays();
}

TEST_F(Recovery, AWriteOfAClosedEndpointDoesNotLandOnOneOfItsSuccessor) {
  strand_a_write();
  reopen();
  expect_that_a_new_write_stays();
}

TEST_F(Recovery, APeerThatIsInsertedAgainFailsWhileItIsAwayAndWorksWhenItIsBack) {
  ASSERT_EQ(port.outcome(add_one(0, 0)), 0);
  target.kill();
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(port.outcome(add_one(0, 0)), FI_EHOSTUNREACH);
    reinsert();
  }
  target.restart();
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
  EXPECT_EQ(target.word(0), 2U);
}

TEST_F(Recovery, InsertingAPeerAgainDoesNotLetASignalPassAnUnreadError) {
  ok(write(few, Target::kBytes));
  ASSERT_EQ(fi_cntr_wait(port.writes.get(), 1, kPatienceMs), -FI_EAVAIL);
  reinsert();
  ok(add_one(0, FI_FENCE));
  EXPECT_EQ(port.next().error, FI_EACCES);
  EXPECT_EQ(port.next().error, FI_ECANCELED);
  EXPECT_EQ(target.word(0), 0U);
  ok(fi_enable(port.ep()));
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
}

TEST_F(Recovery, EnablingWhileThePeerIsStillAwayLeavesNoErrorBehind) {
  target.process().stop();
  ASSERT_EQ(port.outcome(write(few, 8)), FI_EHOSTUNREACH);
  ok(fi_enable(port.ep()));
  // Other origins measure out the time in which an attempt to reach it would have failed.
  for (int round = 0; round < 2; ++round) {
    const Port other;
    ASSERT_EQ(other.outcome(fi_write(other.ep(), few.data(), 8, nullptr, other.insert(target.name),
                                     8, target.key, nullptr)),
              FI_EHOSTUNREACH);
  }
  target.process().signal(SIGCONT);
  ok(fi_enable(port.ep()));
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
}

TEST_F(Recovery, ThreadsChainOnWhatTheyFetchWhileOthersCloseTheirEndpointsInMidWork) {
  const auto work = [&](std::size_t slot) {
    std::uint64_t fetched = 0;
    const std::uint64_t one = 1;
    const iovec local{&fetched, 8};
    const fi_rma_iov remote{slot + 8, 8, target.key};
    const fi_msg_rma writing{&local, nullptr, 1, peer, &remote, 1};
    for (int round = 0; round < 20; ++round) {
      const Owned<fid_cntr> done = port.open_counter();
      const Owned<fid_ep> ep = port.open_endpoint();
      ok(fi_ep_bind(ep.get(), &port.addresses->fid, 0));
      ok(fi_ep_bind(ep.get(), &done->fid, FI_READ | FI_WRITE));
      ok(fi_enable(ep.get()));
      const auto chain = [&] {
        ok(fi_fetch_atomic(ep.get(), &one, 1, nullptr, &fetched, nullptr, peer, slot, target.key,
                           FI_UINT64, FI_SUM, nullptr));
        ok(fi_writemsg(ep.get(), &writing, FI_FENCE));
      };
      chain();
      ok(fi_cntr_wait(done.get(), 2, kPatienceMs));
      EXPECT_EQ(read_counter(target.word(slot)), fetched + 1);
      EXPECT_EQ(read_counter(target.word(slot + 8)), fetched);
      chain();  // Left outstanding.
    }
  };
  std::vector<std::future<void>> threads;
  for (std::size_t slot = 0; slot < 64; slot += 16) {
    threads.push_back(std::async(std::launch::async, work, slot));
  }
  for (auto& thread : threads) thread.get();
}

}  // namespace
}  // namespace stile::test
