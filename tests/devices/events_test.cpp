// Transfers that wait for an event which is recorded again, or whose device hangs.
#include <thread>

#include "scene.hpp"

namespace stile::test {
namespace {

using stand_in::Health;

class AwaitedEvent : public Scene {
 protected:
  ~AwaitedEvent() override { set_health(Health::sound); }

  [[nodiscard]] Result<Transfer> push_after(memory::cuda::Event event) {
    return transfers.push(target.address(), Pages(source), there, {.after = event});
  }
  [[nodiscard]] memory::cuda::Event compute() {
    return gpu.compute(address_of(source), source.size(), std::byte{7});
  }

  const Bytes source = allocate(kPieceBytes);
  const Bytes destination = allocate(kPieceBytes, Where::host);
  const Pages there{start_of(destination), kPieceBytes};
  Transfers transfers{origin};
};

TEST_F(AwaitedEvent, RecordingItAgainOnAnIdleStreamStartsNothingEarly) {
  const memory::cuda::Event event = compute();
  std::vector<Transfer> early;
  while (early.size() < 3) early.push_back(must(push_after(event)));
  memory::cuda::Stream idle = nullptr;
  const memory::Driver& driver = gpu.driver();
  ASSERT_EQ(driver.create_stream(&idle, memory::cuda::kNonBlockingStream, 0),
            memory::cuda::Code::ok);
  ASSERT_EQ(driver.record_event(event, idle), memory::cuda::Code::ok);
  EXPECT_THAT(must(push_after(event)).wait(kPatience), Succeeds());
  for (const Transfer& each : early) EXPECT_EQ(each.state(), TransferState::held);

  gpu.finish_computing();
  for (const Transfer& each : early) EXPECT_THAT(each.wait(kPatience), Succeeds());
  EXPECT_TRUE(same(read(destination), Contents(kPieceBytes, std::byte{7})));
}

TEST_F(AwaitedEvent, MoreMayWaitThanThereAreStreamsAndNoHandleIsLeft) {
  const memory::cuda::Event event = compute();
  const std::size_t handles = usage().handles;
  std::vector<Transfer> all;
  while (all.size() < 100) all.push_back(must(push_after(event)));
  all.back().cancel();
  EXPECT_EQ(code_of(all.back().wait(kPatience)), Errc::cancelled);
  EXPECT_EQ(all.front().state(), TransferState::held);
  transfers.close();
  await("its handles have gone", [&] { return usage().handles == handles; });
}

TEST_F(AwaitedEvent, ItsTransferIsListedAmongThoseThatRun) {
  const Transfer waiting = must(push_after(compute()));
  const std::vector<TransferStats> listed = Transfers::slowest(origin);
  ASSERT_EQ(listed.size(), 1U);
  EXPECT_FALSE(listed.front().outcome);
  gpu.finish_computing();
  EXPECT_THAT(waiting.wait(kPatience), Succeeds());
}

TEST_F(AwaitedEvent, ManyDoNotFloodTheDriver) {
  constexpr std::size_t kEvents = 400;
  constexpr std::size_t kSliceBytes = kPieceBytes / kEvents;
  std::vector<Transfer> all;
  while (all.size() < kEvents) {
    // Transfers are not ordered, so two into one place would race.
    const Pages own{start_of(destination) + all.size() * kSliceBytes, kSliceBytes};
    all.push_back(must(transfers.push(target.address(), Pages(source.first(kSliceBytes)), own,
                                      {.after = compute()})));
  }
  std::this_thread::sleep_for(200ms);  // Young ones are asked about more often.
  const std::size_t before = usage().event_queries;
  const auto start = Clock::now();
  std::this_thread::sleep_for(200ms);
  const std::size_t queries = usage().event_queries - before;
  EXPECT_LT(queries, kEvents + 40 * ((Clock::now() - start) / 1ms));
  gpu.finish_computing();
  for (const Transfer& each : all) EXPECT_THAT(each.wait(kPatience), Succeeds());
}

TEST_F(AwaitedEvent, AStalledDeviceFailsItsTransferAndThenAnyOther) {
  const memory::cuda::Event event = compute();
  const Transfer waiting = must(push_after(event));
  set_health(Health::stalled);
  EXPECT_EQ(code_of(waiting.wait(kPatience)), Errc::device_failed);
  Transfers others(target);
  EXPECT_EQ(code_of(others.push(target.address(), Pages(source), there, {.after = event})),
            Errc::device_failed);
}

TEST_F(AwaitedEvent, ADeviceThatBlocksTheDriverFailsItsTransfer) {
  const memory::cuda::Event event = compute();
  set_health(Health::blocking);
  EXPECT_EQ(code_of(must(push_after(event)).wait(kPatience)), Errc::device_failed);
}

}  // namespace
}  // namespace stile::test
