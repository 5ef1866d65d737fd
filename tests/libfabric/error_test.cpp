// Error entries, errors that stick, and going on after them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "libfabric/support/target.hpp"
#include "stile/grant.hpp"
#include "stile/node.hpp"

namespace stile::test {
namespace {

using testing::HasSubstr;

class Errors : public testing::Test, protected Link {};

TEST_F(Errors, AnEntrySaysWhichOperationFailedAndWhyAndCannotBeReadPast) {
  ok(write(few, 0, context(1)));
  ok(write(few, Target::kBytes - 1, context(2)));
  EXPECT_EQ(fi_cntr_wait(port.writes.get(), 2, kPatienceMs), -FI_EAVAIL);

  std::array<char, 200> message{};
  fi_cq_err_entry failure{.err_data = message.data(), .err_data_size = message.size()};
  std::array<fi_cq_msg_entry, 2> entries{};
  EXPECT_EQ(fi_cq_readerr(port.queue.get(), &failure, 0), -FI_EAGAIN);
  EXPECT_EQ(fi_cq_read(port.queue.get(), entries.data(), 2), 1);
  EXPECT_EQ(fi_cq_read(port.queue.get(), entries.data(), 2), -FI_EAVAIL);
  ASSERT_EQ(fi_cq_readerr(port.queue.get(), &failure, 0), 1);
  EXPECT_EQ(failure.op_context, context(2));
  EXPECT_EQ(failure.flags, FI_RMA | FI_WRITE);
  EXPECT_EQ(failure.err, FI_EACCES);
  EXPECT_EQ(failure.err_data, message.data());
  EXPECT_THAT(message.data(), HasSubstr("rejected a put of 8 bytes"));
  EXPECT_EQ(fi_cq_strerror(port.queue.get(), failure.prov_errno, nullptr, nullptr, 0),
            describe(Errc::out_of_bounds));
  EXPECT_TRUE(port.queue_is_empty());
  EXPECT_EQ(fi_cntr_read(port.writes.get()), 1U);
  EXPECT_EQ(fi_cntr_readerr(port.writes.get()), 1U);
}

TEST_F(Errors, AnOperationOfManyPartsFailsOnceWithItsFirstError) {
  const iovec local{const_cast<std::byte*>(data.data()), 24};
  const std::array<fi_rma_iov, 3> remote = {
      {{0, 8, target.key}, {8, 8, target.key + 1}, {16, 8, target.key}}};
  const fi_msg_rma message{&local, nullptr, 1, peer, remote.data(), remote.size()};
  EXPECT_EQ(port.outcome(fi_writemsg(port.ep(), &message, 0)), FI_EKEYREJECTED);
  EXPECT_TRUE(port.queue_is_empty());
  EXPECT_EQ(fi_cntr_readerr(port.writes.get()), 1U);
}

TEST_F(Errors, AFailedFetchLeavesItsResultAlone) {
  const std::uint64_t one = 1;
  std::uint64_t result = 99;
  EXPECT_EQ(port.outcome(fi_fetch_atomic(port.ep(), &one, 1, nullptr, &result, nullptr, peer, 4,
                                         target.key, FI_UINT64, FI_SUM, nullptr)),
            FI_EINVAL);
  EXPECT_EQ(result, 99U);
}

TEST_F(Errors, AFailedInjectStopsTheSignalBehindItUntilItIsReadAndTheEndpointIsEnabledAgain) {
  target.process().stop();
  ok(fi_inject_write(port.ep(), few.data(), 8, peer, 8, target.key + 1));
  ok(fi_enable(port.ep()));  // Too early to clear anything.
  ok(add_one(0, FI_FENCE, context(1)));
  target.process().signal(SIGCONT);
  await("both have failed", [&] { return fi_cntr_readerr(port.writes.get()) == 2; });
  EXPECT_EQ(fi_enable(port.ep()), -FI_EAVAIL);

  EXPECT_EQ(port.next().error, FI_EKEYREJECTED);
  EXPECT_EQ(port.next().error, FI_ECANCELED);
  EXPECT_EQ(port.outcome(add_one(0, 0)), FI_ECANCELED);
  EXPECT_EQ(target.word(0), 0U);

  ok(fi_enable(port.ep()));
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
  EXPECT_EQ(target.word(0), 1U);
}

TEST(ErrorsWithoutAQueue, TheCountersErrorsMustBeReadBeforeTheEndpointGoesOn) {
  const Link link({.queue_flags = 0});
  ok(link.write(link.few, Target::kBytes));
  EXPECT_EQ(fi_cntr_wait(link.port.writes.get(), 1, kPatienceMs), -FI_EAVAIL);
  EXPECT_EQ(fi_enable(link.port.ep()), -FI_EAVAIL);
  EXPECT_EQ(fi_cntr_readerr(link.port.writes.get()), 1U);
  ok(fi_enable(link.port.ep()));
  ok(link.write(link.few, 0));
  EXPECT_EQ(fi_cntr_wait(link.port.writes.get(), 1, kPatienceMs), 0);
}

TEST_F(Errors, EveryOperationOnAKilledPeerGetsAnErrorEntryAndOtherPeersGoOn) {
  const Target second;
  const fi_addr_t other = port.insert(second.name);
  ASSERT_EQ(port.outcome(write(few, 8)), 0);
  target.process().stop();
  for (std::uintptr_t i = 0; i < 100; ++i) ok(write(data, 8, context(i)));
  target.kill();

  for (std::uintptr_t i = 0; i < 100; ++i) {
    const Entry entry = port.next();
    EXPECT_EQ(entry.context, context(i));
    EXPECT_EQ(entry.error, FI_EHOSTUNREACH);
    EXPECT_THAT(entry.message, HasSubstr("peer 127."));
  }
  EXPECT_EQ(port.outcome(add_one(0, 0)), FI_EHOSTUNREACH);
  EXPECT_EQ(
      port.outcome(fi_write(port.ep(), few.data(), 8, nullptr, other, 0, second.key, nullptr)), 0);
  EXPECT_EQ(fi_cntr_readerr(port.writes.get()), 101U);
}

TEST_F(Errors, ARestartedPeerGetsNothingUntilTheEndpointIsEnabledAgain) {
  ASSERT_EQ(port.outcome(add_one(0, 0)), 0);
  target.restart();
  EXPECT_EQ(port.outcome(add_one(0, 0)), FI_ECONNRESET);
  EXPECT_EQ(target.word(0), 1U);
  ok(fi_enable(port.ep()));
  EXPECT_EQ(port.outcome(add_one(0, 0)), 0);
  EXPECT_EQ(target.word(0), 2U);
}

TEST_F(Errors, AnEntryThatIsUsedAgainIsNotTakenToBringABuffer) {
  fi_cq_err_entry failure{};
  ok(write(few, Target::kBytes));
  ok(add_one(0, FI_FENCE));
  await("both have failed", [&] { return fi_cntr_readerr(port.writes.get()) == 2; });
  for (const char* words : {"rejected a put of 8 bytes", "earlier operation"}) {
    ASSERT_EQ(fi_cq_readerr(port.queue.get(), &failure, 0), 1);
    ASSERT_EQ(failure.err_data_size, 0U);
    EXPECT_THAT(static_cast<const char*>(failure.err_data), HasSubstr(words));
  }
}

TEST_F(Errors, ACallOfManyPartsThatIsRejectedHasChangedNothing) {
  const auto rejection = [&](ssize_t posted) {
    const int error = port.outcome(posted);
    ok(fi_enable(port.ep()));
    return error;
  };
  const std::vector<std::uint64_t> ones(16, 1);
  std::vector<std::uint64_t> local = ones;
  const std::array<iovec, 2> halves = {{{&local[0], 64}, {&local[8], 64}}};
  const std::uint64_t at = Target::kBytes - 64;
  EXPECT_EQ(
      rejection(fi_readv(port.ep(), halves.data(), nullptr, 2, peer, at, target.key, nullptr)),
      FI_EACCES);
  EXPECT_EQ(local, ones);
  local = ones;
  std::vector<std::byte> big = data;
  const std::array<iovec, 2> long_read = {{{big.data(), 64}, {&big[64], big.size() - 64}}};
  EXPECT_EQ(
      rejection(fi_readv(port.ep(), long_read.data(), nullptr, 2, peer, at, target.key, nullptr)),
      FI_EACCES);
  EXPECT_TRUE(same(big, data));
  EXPECT_EQ(
      rejection(fi_writev(port.ep(), halves.data(), nullptr, 2, peer, at, target.key, nullptr)),
      FI_EACCES);
  EXPECT_EQ(rejection(fi_atomic(port.ep(), ones.data(), 16, nullptr, peer, at, target.key,
                                FI_UINT64, FI_SUM, nullptr)),
            FI_EACCES);

  const std::array<fi_rma_iov, 2> stale = {{{0, 64, target.key}, {64, 64, target.key + 1}}};
  const fi_msg_rma writing{halves.data(), nullptr, 2, peer, stale.data(), 2};
  EXPECT_EQ(rejection(fi_writemsg(port.ep(), &writing, 0)), FI_EKEYREJECTED);
  const fi_ioc operands{local.data(), 2};
  const std::array<fi_rma_ioc, 2> askew = {{{0, 1, target.key}, {12, 1, target.key}}};
  const fi_msg_atomic adding{&operands, nullptr, 1, peer, askew.data(), 2, FI_UINT64, FI_SUM};
  EXPECT_EQ(rejection(fi_atomicmsg(port.ep(), &adding, 0)), FI_EINVAL);

  ASSERT_EQ(port.outcome(write({}, 0)), 0);  // Nothing older lands after this.
  EXPECT_TRUE(untouched(target.memory));
}

TEST_F(Errors, ACallOfManyPartsWhoseRegionIsClosedHalfWayIsNotSaidToBeRejected) {
  std::vector<std::byte> memory(data.size());
  Node node = must(Node::start({}));
  Region region = must(node.register_region(memory));
  const std::string address = node.address().to_string();
  ASSERT_EQ(fi_av_insertsvc(port.addresses.get(), address.c_str(), nullptr, &peer, 0, nullptr), 1);
  must(node.inject({.direction = FaultDirection::received, .after_bytes = 32 * kKiB}));
  auto* const bytes = const_cast<std::byte*>(data.data());
  const std::array<iovec, 2> local = {{{bytes, kKiB}, {bytes + kKiB, data.size() - kKiB}}};
  ok(fi_writev(port.ep(), local.data(), nullptr, 2, peer, 0,
               static_cast<std::uint64_t>(region.handle().key), nullptr));
  await("a part has landed", [&] { return node.snapshot().counters.applied_bytes > 0; });
  region.revoke();
  node.clear_faults();
  // The stall may have outlasted the deadline. That says "outcome unknown" too.
  EXPECT_THAT(port.next().error, testing::AnyOf(FI_ECANCELED, FI_EHOSTUNREACH));
}

TEST_F(Errors, ACallOfManyPartsAcrossAGrantsGapIsRejectedWhole) {
  std::vector<std::uint64_t> memory(3);
  Node node = must(Node::start({}));
  const Region region = must(node.register_region(std::as_writable_bytes(std::span(memory))));
  const Grant grant = must(region.grant(std::array{ByteRange{0, 8}, ByteRange{16, 8}}));
  const auto key = static_cast<std::uint64_t>(grant.handle().key);
  const std::string address = node.address().to_string();
  ASSERT_EQ(fi_av_insertsvc(port.addresses.get(), address.c_str(), nullptr, &peer, 0, nullptr), 1);
  std::array<std::uint64_t, 3> ones{1, 1, 1};
  const std::array<iovec, 3> local = {{{ones.data(), 8}, {&ones[1], 8}, {&ones[2], 8}}};
  ok(fi_writev(port.ep(), local.data(), nullptr, 3, peer, 0, key, nullptr));
  EXPECT_EQ(port.next().error, FI_EACCES);
  ok(fi_enable(port.ep()));
  ok(fi_atomic(port.ep(), ones.data(), 3, nullptr, peer, 0, key, FI_UINT64, FI_SUM, nullptr));
  EXPECT_EQ(port.next().error, FI_EACCES);
  node = must(Node::start({}));
  EXPECT_THAT(memory, testing::Each(0U));
}

TEST_F(Errors, APlainWriteWhoseRegionIsClosedUnderItNamesTheRejection) {
  std::vector<std::byte> memory(data.size());
  Node node = must(Node::start({}));
  Region region = must(node.register_region(memory));
  const std::string address = node.address().to_string();
  ASSERT_EQ(fi_av_insertsvc(port.addresses.get(), address.c_str(), nullptr, &peer, 0, nullptr), 1);
  must(node.inject({.direction = FaultDirection::received, .after_bytes = 160 * kKiB}));
  ok(fi_write(port.ep(), data.data(), data.size(), nullptr, peer, 0,
              static_cast<std::uint64_t>(region.handle().key), nullptr));
  ok(write(few, 0));
  await("a part has landed", [&] { return node.snapshot().counters.applied_bytes > 0; });
  region.revoke();
  node.clear_faults();
  const Entry entry = port.next();
  if (entry.error == FI_EHOSTUNREACH) return;  // The stall has outlasted the deadline.
  EXPECT_EQ(entry.error, FI_ECANCELED);
  EXPECT_THAT(entry.message, testing::HasSubstr("rejected a put"));
  EXPECT_THAT(port.next().message, testing::Not(testing::HasSubstr("rejected a put")));
}

TEST_F(Errors, TheRejectionIsNamedThoughAnotherCallMeetsItFirst) {
  std::vector<std::byte> memory(data.size());
  Node node = must(Node::start({}));
  Region region = must(node.register_region(memory));
  const std::string address = node.address().to_string();
  ASSERT_EQ(fi_av_insertsvc(port.addresses.get(), address.c_str(), nullptr, &peer, 0, nullptr), 1);
  must(node.inject({.direction = FaultDirection::received, .after_bytes = 160 * kKiB}));
  ok(fi_write(port.ep(), data.data(), data.size(), nullptr, peer, 0,
              static_cast<std::uint64_t>(region.handle().key), nullptr));
  await("a part has landed", [&] { return node.snapshot().counters.applied_bytes > 0; });
  region.revoke();
  node.clear_faults();
  await("the origin has hung up", [&] { return node.snapshot().origins.at(0).connections == 0; });
  ok(write(few, 0));
  const Entry entry = port.next();
  if (entry.error == FI_EHOSTUNREACH) return;  // The stall has outlasted the deadline.
  EXPECT_THAT(entry.message, testing::HasSubstr("rejected a put"));
  EXPECT_THAT(port.next().message, testing::Not(testing::HasSubstr("rejected a put")));
}

TEST_F(Errors, AnOperationOfNoBytesSucceedsOnlyIfThePeerAnswers) {
  ASSERT_EQ(port.outcome(fi_read(port.ep(), nullptr, 0, nullptr, peer, 0, 0, nullptr)), 0);
  target.kill();
  ok(fi_read(port.ep(), nullptr, 0, nullptr, peer, 0, target.key, nullptr));
  ok(write({}, 0));
  ok(fi_atomic(port.ep(), nullptr, 0, nullptr, peer, 0, target.key, FI_UINT64, FI_SUM, nullptr));
  for (int i = 0; i < 3; ++i) EXPECT_EQ(port.next().error, FI_EHOSTUNREACH);
}

TEST(ErrorsWithoutAQueue, ClearingTheCounterDoesNotWipeAnErrorThatNobodyHasSeen) {
  const Link link({.queue_flags = 0});
  std::uint64_t word = 0;
  ok(link.write(link.few, Target::kBytes));
  ok(fi_read(link.port.ep(), &word, 8, nullptr, link.peer, 0, link.target.key, nullptr));
  await("both have failed", [&] { return fi_cntr_readerr(link.port.reads.get()) == 1; });
  ok(fi_cntr_seterr(link.port.writes.get(), 0));
  EXPECT_EQ(fi_enable(link.port.ep()), -FI_EAVAIL);
  EXPECT_EQ(fi_cntr_readerr(link.port.writes.get()), 1U);
  ok(fi_cntr_seterr(link.port.writes.get(), 0));
  EXPECT_EQ(fi_cntr_readerr(link.port.writes.get()), 0U);
  ok(fi_enable(link.port.ep()));
}

TEST(ErrorsWithoutAQueue, AFailureThatHasNoCounterOfItsOwnGoesToTheOther) {
  const Link link({.queue_flags = 0});
  const Owned<fid_ep> ep = link.port.open_endpoint();
  ok(fi_ep_bind(ep.get(), &link.port.addresses->fid, 0));
  ok(fi_ep_bind(ep.get(), &link.port.reads->fid, FI_READ));
  ok(fi_enable(ep.get()));
  ok(fi_write(ep.get(), link.few.data(), 8, nullptr, link.peer, 0, link.target.key + 1, nullptr));
  ASSERT_EQ(fi_cntr_wait(link.port.reads.get(), 1, kPatienceMs), -FI_EAVAIL);
  EXPECT_EQ(fi_enable(ep.get()), -FI_EAVAIL);
}

}  // namespace
}  // namespace stile::test
