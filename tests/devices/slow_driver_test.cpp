// A driver that pauses for longer than an endpoint waits, and then goes on.
#include "scene.hpp"

namespace stile::test {
namespace {

using stand_in::Health;

class PausedDriver : public Scene {
 protected:
  ~PausedDriver() override { paused.set_health(Health::sound); }

  void await_given_up() const {
    await("a copy is given up", [&] { return watch.may_still_be_copying(); });
  }

  Heap paused;
  const DeviceWatch watch{paused.gpu.device()};
  Transfers transfers{origin};
};

struct Case {
  bool is_push = false;
  bool pauses_source = false;
};

class PausedTransfer : public PausedDriver, public testing::WithParamInterface<Case> {
 protected:
  static constexpr std::size_t kBytes = 6 * kMiB;

  [[nodiscard]] Transfer start(const TransferOptions& options) {
    paused.set_health(Health::stalled);
    return must(GetParam().is_push
                    ? transfers.push(target.address(), Pages(from), {there, kBytes}, options)
                    : transfers.pull(target.address(), {there, kBytes}, Pages(to), options));
  }

  Heap& source = GetParam().pauses_source ? paused : *this;
  Heap& destination = GetParam().pauses_source ? *this : paused;
  const Bytes from = source.block(kBytes, 1);
  const Bytes to = destination.allocate(kBytes);
  const RemoteAddress there = start_of(GetParam().is_push ? to : from);
};

INSTANTIATE_TEST_SUITE_P(
    , PausedTransfer,
    testing::Values(Case{true, true}, Case{true, false}, Case{false, true}, Case{false, false}),
    [](const auto& each) {
      return (std::array{"PushSource", "PushTarget", "PullSource", "PullTarget"}).at(each.index);
    });

TEST_P(PausedTransfer, GoesOnWithinItsDeadlineAndIsAnnouncedOnce) {
  const Transfer transfer = start({.notify = ConstBytes(), .deadline = 10min});
  await("it is retrying, or done", [&] { return transfer.state() != TransferState::moving; });
  EXPECT_EQ(transfer.state(), TransferState::retrying);
  const Bytes other = allocate(kBlockBytes);
  must(must(transfers.push(target.address(), Pages(block(kBlockBytes, 2)),
                           {start_of(other), kBlockBytes}))
           .wait(kPatience));
  EXPECT_EQ(target.snapshot().notifications, 0);

  paused.set_health(Health::sound);
  ASSERT_THAT(transfer.wait(kPatience), Succeeds());
  EXPECT_FALSE(watch.may_still_be_copying());
  EXPECT_TRUE(destination.holds(to, 1));
  EXPECT_EQ(target.snapshot().notifications, 1);
}

TEST_P(PausedTransfer, FailsOnceItsDeadlineHasPassed) {
  const auto began = std::chrono::steady_clock::now();
  EXPECT_EQ(code_of(start({.deadline = 3s}).wait(kPatience)), Errc::device_failed);
  EXPECT_GE(std::chrono::steady_clock::now() - began, 3s);
}

TEST_P(PausedTransfer, ThatIsCancelledStillSaysThatACopyMayLand) {
  const Transfer transfer = start({.deadline = 10min});
  await("it is retrying, or done", [&] { return transfer.state() != TransferState::moving; });
  transfer.cancel();
  EXPECT_EQ(code_of(transfer.wait(kPatience)), Errc::device_failed);
}

TEST_F(PausedDriver, ATransferThatWaitsForItsEventKeepsItsDeadlineToo) {
  const Bytes from = paused.allocate(kBlockBytes);
  const Bytes to = allocate(kBlockBytes);
  void* const event = paused.gpu.compute(address_of(from), from.size(), std::byte{7});
  const Transfer layer =
      must(transfers.push(target.address(), Pages(from), {start_of(to), kBlockBytes},
                          {.deadline = 10min, .after = event}));
  paused.set_health(Health::blocking);
  EXPECT_EQ(code_of(layer.wait(4s)), Errc::try_again);
  paused.set_health(Health::sound);
  paused.gpu.finish_computing();
  EXPECT_THAT(layer.wait(kPatience), Succeeds());
  EXPECT_TRUE(same(read(to), Contents(kBlockBytes, std::byte{7})));
}

class PausedInbox : public PausedDriver, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, PausedInbox, testing::Bool(),
                         [](const auto& each) { return each.param ? "Sender" : "Receiver"; });

TEST_P(PausedInbox, GetsEveryBlockOnceAndInOrder) {
  constexpr std::uint64_t kBlocks = 6;
  Heap& source = GetParam() ? paused : *this;
  Heap& slots = GetParam() ? *this : paused;
  const Inbox inbox = must(Inbox::open(
      target, {.slots = 2, .block_bytes = kBlockBytes, .memory = slots.allocate(2 * kBlockBytes)}));
  Outbox outbox = must(Outbox::open(origin, target.address(), {.deadline = 10min}));
  std::vector<Bytes> blocks;
  for (std::uint64_t id = 0; id < kBlocks; ++id) blocks.push_back(source.block(kBlockBytes, id));
  paused.set_health(Health::stalled);
  for (std::uint64_t id = 0; id < kBlocks; ++id) must(outbox.send(blocks[id], id));
  await_given_up();
  EXPECT_EQ(code_of(inbox.receive(200ms)), Errc::try_again);

  paused.set_health(Health::sound);
  for (std::uint64_t id = 0; id < kBlocks; ++id) {
    const Block arrived = must(inbox.receive(kPatience));
    EXPECT_EQ(arrived.id(), id);
    EXPECT_TRUE(slots.holds(must(arrived.data()), id));
  }
}

}  // namespace
}  // namespace stile::test
