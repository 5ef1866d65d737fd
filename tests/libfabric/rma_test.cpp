// Reads and writes in every form.
#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>

#include "libfabric/support/target.hpp"
#include "support/peer_process.hpp"

namespace stile::test {
namespace {

iovec segment(ConstBytes bytes, std::size_t offset, std::size_t size) {
  return {const_cast<std::byte*>(bytes.data()) + offset, size};
}

class Rma : public testing::Test, protected Link {
 protected:
  void expect_completion(ssize_t posted, std::uint64_t direction) {
    ok(posted);
    const Entry entry = port.next();
    EXPECT_EQ(entry.error, 0) << entry.message;
    EXPECT_EQ(entry.context, context(7));
    EXPECT_EQ(entry.flags, FI_RMA | direction);
    EXPECT_TRUE(port.queue_is_empty());
  }

  fi_msg_rma message(std::span<const iovec> local, std::span<const fi_rma_iov> remote) {
    return {local.data(), nullptr, local.size(), peer, remote.data(), remote.size(), context(7)};
  }

  std::vector<std::byte> back = std::vector<std::byte>(data.size());
};

TEST_F(Rma, PlainCallsMoveExactlyTheirBytes) {
  for (const std::size_t size : {std::size_t{0}, std::size_t{1}, kPieceBytes + 1, kBlockBytes}) {
    const ConstBytes sent = ConstBytes(data).first(size);
    expect_completion(write(sent, 3, context(7)), FI_WRITE);
    EXPECT_TRUE(same(target.bytes(3, size), sent));
    EXPECT_TRUE(untouched(target.bytes(0, 3)) && untouched(target.memory.subspan(3 + size)));
    expect_completion(
        fi_read(port.ep(), back.data(), size, nullptr, peer, 3, target.key, context(7)), FI_READ);
    EXPECT_TRUE(same(Bytes(back).first(size), sent));
    EXPECT_TRUE(untouched(Bytes(back).subspan(size)));
  }
}

TEST_F(Rma, VectorCallsGatherAndScatter) {
  const std::array out = {segment(data, 500, 100), segment(data, 0, 0), segment(data, 0, 200'000)};
  expect_completion(fi_writev(port.ep(), out.data(), nullptr, 3, peer, 8, target.key, context(7)),
                    FI_WRITE);
  EXPECT_TRUE(same(target.bytes(8, 100), ConstBytes(data).subspan(500, 100)));
  EXPECT_TRUE(same(target.bytes(108, 200'000), ConstBytes(data).first(200'000)));

  const std::array in = {segment(back, 300'000, 100), segment(back, 0, 200'000)};
  expect_completion(fi_readv(port.ep(), in.data(), nullptr, 2, peer, 8, target.key, context(7)),
                    FI_READ);
  EXPECT_TRUE(same(Bytes(back).subspan(300'000, 100), target.bytes(8, 100)));
  EXPECT_TRUE(same(Bytes(back).first(200'000), target.bytes(108, 200'000)));
}

TEST_F(Rma, MessageCallsPairSegmentsThatEndInDifferentPlaces) {
  const std::array<fi_rma_iov, 4> remote = {
      {{5000, 30, target.key}, {0, 0, 0}, {0, 900, target.key}, {2000, 70, target.key}}};
  const std::array out = {segment(data, 0, 10), segment(data, 10, 940), segment(data, 950, 50)};
  const fi_msg_rma writing = message(out, remote);
  expect_completion(fi_writemsg(port.ep(), &writing, FI_DELIVERY_COMPLETE), FI_WRITE);
  EXPECT_TRUE(same(target.bytes(5000, 30), ConstBytes(data).first(30)));
  EXPECT_TRUE(same(target.bytes(0, 900), ConstBytes(data).subspan(30, 900)));
  EXPECT_TRUE(same(target.bytes(2000, 70), ConstBytes(data).subspan(930, 70)));
  EXPECT_EQ(std::ranges::count(target.memory, std::byte{0}), Target::kBytes - 1000);

  const std::array in = {segment(back, 0, 30), segment(back, 30, 970)};
  const fi_msg_rma reading = message(in, remote);
  expect_completion(fi_readmsg(port.ep(), &reading, 0), FI_READ);
  EXPECT_TRUE(same(Bytes(back).first(1000), ConstBytes(data).first(1000)));
}

TEST_F(Rma, AsManySegmentsAsAdvertisedWorkAndOneMoreIsRefused) {
  const std::size_t limit = port.info->tx_attr->iov_limit;
  ASSERT_EQ(port.info->tx_attr->rma_iov_limit, limit);
  std::vector<iovec> local;
  std::vector<fi_rma_iov> remote;
  for (std::size_t i = 0; i <= limit; ++i) {
    local.push_back(segment(data, i * 8, 8));
    remote.push_back({i * 8, 8, target.key});
  }
  const fi_msg_rma too_many = message(local, remote);
  EXPECT_EQ(fi_writemsg(port.ep(), &too_many, 0), -FI_EINVAL);
  const fi_msg_rma enough = message(std::span(local).first(limit), std::span(remote).first(limit));
  expect_completion(fi_writemsg(port.ep(), &enough, 0), FI_WRITE);
  EXPECT_TRUE(same(target.bytes(0, limit * 8), ConstBytes(data).first(limit * 8)));
}

TEST_F(Rma, AnInjectedBufferIsFreeAtOnceAndOnlyTheMessageFormMakesAnEntry) {
  const std::size_t size = port.info->tx_attr->inject_size;
  const std::array local = {segment(back, 0, size)};
  const std::array remote = {fi_rma_iov{size, size, target.key}};
  const fi_msg_rma writing = message(local, remote);
  back = data;

  target.process().stop();  // So that nothing is sent before the buffer changes.
  ok(fi_inject_write(port.ep(), back.data(), size, peer, 0, target.key));
  const ssize_t posted = fi_writemsg(port.ep(), &writing, FI_INJECT);
  std::fill_n(back.begin(), size, std::byte{0});
  target.process().signal(SIGCONT);

  expect_completion(posted, FI_WRITE);
  EXPECT_EQ(fi_cntr_read(port.writes.get()), 2U);
  EXPECT_TRUE(same(target.bytes(0, size), ConstBytes(data).first(size)));
  EXPECT_TRUE(same(target.bytes(size, size), ConstBytes(data).first(size)));
  EXPECT_EQ(fi_inject_write(port.ep(), back.data(), size + 1, peer, 0, target.key), -FI_EMSGSIZE);
}

TEST_F(Rma, ACallThatIsRefusedIssuesNothing) {
  const std::array local = {segment(data, 0, 16)};
  const std::array shorter = {fi_rma_iov{0, 8, target.key}};
  const std::array equal = {fi_rma_iov{0, 16, target.key}};
  const fi_msg_rma uneven = message(local, shorter);
  const fi_msg_rma even = message(local, equal);
  EXPECT_EQ(fi_writemsg(port.ep(), &uneven, 0), -FI_EINVAL);
  EXPECT_EQ(fi_writemsg(port.ep(), &even, FI_REMOTE_CQ_DATA), -FI_EOPNOTSUPP);
  EXPECT_EQ(fi_writemsg(port.ep(), &even, FI_COMMIT_COMPLETE), -FI_EOPNOTSUPP);
  EXPECT_EQ(fi_write(port.ep(), data.data(), 8, nullptr, peer + 1, 0, target.key, nullptr),
            -FI_EINVAL);
  EXPECT_EQ(fi_write(port.ep(), data.data(), SIZE_MAX, nullptr, peer, 0, target.key, nullptr),
            -FI_EMSGSIZE);
  expect_completion(write({}, 0, context(7)), FI_WRITE);
  EXPECT_TRUE(untouched(target.memory));
}

TEST_F(Rma, AWriteLandsWhileNeitherSideMakesACall) {
  ok(write(data, 8));
  ok(add_one(0, FI_FENCE));
  await("the add lands", [&] { return read_counter(target.word(0)) == 1; });
  EXPECT_TRUE(same(target.bytes(8, data.size()), data));
}

TEST_F(Rma, APeerMayBeANodeThatKnowsNothingOfLibfabric) {
  const PeerProcess native;
  const std::string address = native.address().to_string();
  ASSERT_EQ(fi_av_insertsvc(port.addresses.get(), address.c_str(), nullptr, &peer, 0, nullptr), 1);
  target.key = static_cast<std::uint64_t>(native.at(0).key);
  expect_completion(write(data, 64, context(7)), FI_WRITE);
  EXPECT_TRUE(native.holds(64, data));
}

}  // namespace
}  // namespace stile::test
