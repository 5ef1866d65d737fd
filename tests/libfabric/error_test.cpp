// Error entries, errors that stick, and going on after them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "libfabric/support/target.hpp"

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
  ok(fi_inject_write(port.ep(), few.data(), 8, peer, 8, target.key + 1));
  ok(fi_enable(port.ep()));  // Too early to clear anything.
  ok(add_one(0, FI_FENCE, context(1)));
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

}  // namespace
}  // namespace stile::test
