// Transfers, their events, and inboxes, with memory on a device.
#include "scene.hpp"

namespace stile::test {
namespace {

class AnyDriverTransfers : public Scene {
 protected:
  [[nodiscard]] Transfer push_after_kernel(Bytes from, Bytes to, std::byte value) {
    const Pages there(start_of(to), to.size());
    void* const event = gpu.compute(address_of(from), from.size(), value);
    return must(transfers.push(target.address(), Pages(from), there, {.after = event}));
  }

  // A real driver may make an allocation, or the pinning of buffers, wait for running kernels.
  void SetUp() override {
    const Transfer first = push_after_kernel(source, destination, std::byte{0});
    gpu.finish_computing();
    must(first.wait(kPatience));
  }

  const Bytes source = allocate(kBlockBytes);
  const Bytes destination = allocate(kBlockBytes);
  Transfers transfers{origin};
};

TEST_F(AnyDriverTransfers, SlicesOfScatteredPagesAreThereWhenTheNotificationIs) {
  constexpr std::size_t kPage = 32 * kKiB;
  constexpr Slices kHeads{
      .offset_bytes = 256, .size_bytes = 256, .stride_bytes = 1024, .count = 32};
  constexpr std::size_t kTaken = kHeads.size_bytes * kHeads.count;
  std::vector<int> indices(40);
  for (int at = 0; int& index : indices) index = at++ * 11 % 64;
  write(source, pattern(source.size(), 1));
  const auto sliced = [&](const Result<PagePool>& pool) {
    return must(must(must(pool).sliced(kHeads)).pages(indices));
  };
  const Pages there = sliced(PagePool::remote(start_of(destination), kBlockBytes, {kPage}));
  const Transfer push = must(transfers.push(
      target.address(), sliced(PagePool::local(source, {kPage})), there, {.notify = ConstBytes()}));
  must(target.notifications().receive(kPatience));

  const Contents whole = read(source);
  Contents expected(kBlockBytes);
  Contents packed;
  for (const int index : indices) {
    for (std::size_t at = 0; at < kTaken; ++at) {
      const std::size_t offset = index * kPage + at / 256 * 1024 + 256 + at % 256;
      packed.push_back(expected[offset] = whole[offset]);
    }
  }
  EXPECT_TRUE(same(read(destination), expected));
  EXPECT_THAT(push.wait(kPatience), Succeeds());

  const Bytes back = allocate(kBlockBytes);
  const Bytes dense = allocate(packed.size());
  for (const Pages& here : {sliced(PagePool::local(back, {kPage})), Pages(dense)})
    must(must(transfers.pull(target.address(), there, here)).wait(kPatience));
  EXPECT_TRUE(same(read(back), expected));
  EXPECT_TRUE(same(read(dense), packed));
}

TEST_F(AnyDriverTransfers, OneWaitsForItsEventBeyondAnyDeadlineAndOthersPassIt) {
  const Bytes other = block(kBlockBytes, 1, Where::host);
  const Pages elsewhere(start_of(allocate(kBlockBytes, Where::host)), kBlockBytes);
  const Transfer layer = push_after_kernel(source, destination, std::byte{7});
  must(must(transfers.push(target.address(), Pages(other), elsewhere)).wait(kPatience));
  EXPECT_EQ(code_of(layer.wait(2500ms)), Errc::try_again);
  EXPECT_EQ(layer.state(), TransferState::held);
  EXPECT_EQ(origin.snapshot().transfers.held, 1);

  gpu.finish_computing();
  EXPECT_THAT(layer.wait(kPatience), Succeeds());
  EXPECT_TRUE(same(read(destination), Contents(kBlockBytes, std::byte{7})));
}

TEST_F(AnyDriverTransfers, OneThatWaitsForItsEventIsEndedByCancellingOrClosing) {
  const Transfer cancelled = push_after_kernel(source, destination, std::byte{7});
  const Transfer closed = push_after_kernel(source, destination, std::byte{7});
  cancelled.cancel();
  EXPECT_EQ(code_of(cancelled.wait(kPatience)), Errc::cancelled);
  EXPECT_FALSE(closed.done());
  transfers.close();
  EXPECT_EQ(code_of(closed.wait(0s)), Errc::cancelled);
  gpu.finish_computing();
  EXPECT_TRUE(untouched(read(destination)));
}

TEST_F(AnyDriverTransfers, WhatMakesNoSenseFailsAlone) {
  constexpr std::size_t kFar = std::size_t{1} << 40U;
  const RemoteAddress at = start_of(destination);
  int event = 0;
  EXPECT_THAT(
      transfers.push(target.address(), Pages(allocate(8, Where::host)), {at, 8}, {.after = &event}),
      FailsWith(Errc::invalid_argument, "pages on a GPU"));
  EXPECT_THAT(transfers.push(target.address(), Pages({source.data(), kFar}), {at, kFar}),
              FailsWith(Errc::invalid_argument, "in one allocation"));

  // Its second page lies across the allocation's end.
  const PagePool overhanging =
      must(PagePool::local({source.data(), kFar}, {4096, kBlockBytes - 1}));
  const Pages pages = must(overhanging.pages(std::array{0, 1}));
  EXPECT_THAT(must(transfers.push(target.address(), pages, {at, 8192})).wait(kPatience),
              FailsWith(Errc::invalid_argument, "in one allocation"));
  must(must(transfers.push(target.address(), Pages(source), {at, kBlockBytes})).wait(kPatience));
}

using AnyDriverInbox = Scene;

TEST_F(AnyDriverInbox, BlocksGoFromADeviceThroughItsSlotsOnAnother) {
  constexpr std::uint64_t kBlocks = 12;
  const Inbox inbox = must(Inbox::open(
      target, {.slots = 2, .block_bytes = kBlockBytes, .memory = allocate(2 * kBlockBytes)}));
  Outbox outbox = must(Outbox::open(origin, target.address()));
  for (std::uint64_t id = 0; id < kBlocks; ++id) must(outbox.send(block(kBlockBytes - id, id), id));
  for (std::uint64_t id = 0; id < kBlocks; ++id) {
    const Block arrived = must(inbox.receive(kPatience));
    EXPECT_EQ(arrived.id(), id);
    EXPECT_TRUE(holds(must(arrived.data()), id));
  }

  const Bytes overhanging(allocate(kBlockBytes).data() + 1, kBlockBytes);
  const auto sent = outbox.send(overhanging, 0);
  EXPECT_EQ(sent ? code_of(sent->wait(kPatience)) : code_of(sent), Errc::invalid_argument);
}

}  // namespace
}  // namespace stile::test
