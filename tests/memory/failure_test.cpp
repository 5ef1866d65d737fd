#include <sys/mman.h>

#include "rig.hpp"

namespace stile::test {
namespace {

using namespace std::chrono_literals;
using stand_in::Health;

constexpr Duration kTimeout = kSmallPool.timeout;
constexpr Errc kFailed = Errc::device_failed;

TEST(AHungDevice, FailsEveryCopyAtTheDeadlineAndNotBefore) {
  Rig rig;
  rig.submit(rig.fill_page(1), rig.app.compute(rig.base, kPage, {}));
  rig.set(Health::stalled);
  rig.issue(rig.fill_page(2));
  rig.submit(rig.gather(3, {rig.page(3)}));
  memory::Copy late = rig.fill_page(4);

  EXPECT_EQ(rig.pass(kTimeout - 1ns), Outcomes());
  EXPECT_TRUE(rig.copier->health());
  EXPECT_EQ(rig.pass(1ns), (Outcomes{{1, kFailed}, {2, kFailed}, {3, kFailed}}));
  EXPECT_THAT(rig.copier->submit(std::move(late)), FailsWith(kFailed, "hung"));
  EXPECT_EQ(rig.copier->next_poll(), kNever);
  EXPECT_FALSE(rig.copier->has_drained());
}

TEST(AHungDevice, IsReportedAndLetGoThoughTheDriverNeverReturns) {
  Rig rig;
  ASSERT_TRUE(rig.can_fill_page(0));
  rig.block_on(rig.fill_page(1));
  rig.submit(rig.fill_page(2));
  rig.copier->cancel(memory::CopyId{2});
  EXPECT_EQ(rig.pass(kTimeout - 1ns), Outcomes());
  EXPECT_EQ(rig.pass(kTimeout / 8 + 1ns), (Outcomes{{1, kFailed}, {2, kFailed}}));
  rig.copier.reset();
  EXPECT_EQ(rig.usage().blocked_threads, 1U);
}

TEST(AHungDevice, IsNotHiddenByCopiesThatGoTheOtherWay) {
  Rig rig;
  rig.set(Health::stalled_to_host);
  rig.issue(rig.gather(0, {rig.page(0)}));
  for (int quarter = 0; quarter < 3; ++quarter) {
    EXPECT_EQ(rig.pass(kTimeout / 4), Outcomes());
    EXPECT_EQ(rig.run(rig.fill_page(1)).code, Errc::ok);
  }
  EXPECT_EQ(rig.pass(kTimeout / 4), (Outcomes{{0, kFailed}}));
}

TEST(AHungDevice, DisturbsNoOther) {
  Rig hung;
  Rig sound;
  hung.block_on(hung.fill_page(0));
  for (std::size_t at = 1; at < kSmallPool.buffers; ++at) hung.submit(hung.fill_page(at));
  EXPECT_TRUE(sound.can_fill_page(1));
  EXPECT_EQ(hung.pass(kTimeout).size(), kSmallPool.buffers);
  EXPECT_TRUE(sound.can_fill_page(2));
  hung.copier.reset();
  EXPECT_TRUE(sound.can_fill_page(3));
}

TEST(AHungDevice, ThatWakesLandsItsOwnBytesReportsNothingTwiceAndCanBeGivenANewCopier) {
  Rig rig;
  rig.set(Health::stalled);
  rig.issue(rig.fill_page(1));
  ASSERT_EQ(rig.pass(kTimeout - 1ns), Outcomes());
  rig.now += 1ns;
  const memory::EndedCopy ended = rig.next();
  EXPECT_EQ(ended.code, kFailed);
  EXPECT_FALSE(ended.copy.buffer);
  EXPECT_THAT(rig.copier->take_buffer(), FailsWith(kFailed, "hung"));

  rig.set(Health::sound);
  while (!rig.copier->has_drained()) rig.bell.wait();
  EXPECT_EQ(rig.read_page(1), random_contents(kPage, 1));
  EXPECT_FALSE(rig.copier->poll(rig.now));
  EXPECT_THAT(rig.copier->take_buffer(), FailsWith(kFailed, "hung"));

  rig.start(rig.app.device());
  EXPECT_TRUE(rig.can_fill_page(2));
}

TEST(AHungDevice, KeepsItsBuffersMappedAfterItsCopierAndItsThreadHaveGone) {
  Rig rig;
  // The thread holds the pool, and the pool holds this. So the bell rings when both are gone.
  std::shared_ptr<void> token(nullptr, [&](void*) { rig.bell.ring(); });
  rig.copier.reset();
  rig.bell.ring();
  rig.bell.wait();
  rig.copier =
      std::move(memory::Copier::start(rig.app.driver(), rig.app.device(),
                                      [kept = std::move(token)] {}, {.buffers = 1, .timeout = 1ms})
                    .value());
  rig.set(Health::stalled);
  memory::Copy copy = rig.gather(1, {rig.page(1)});
  std::byte* const buffer = copy.buffer.bytes().data();
  rig.issue(std::move(copy));

  rig.copier.reset();
  rig.set(Health::failed);  // The thread watches for as long as the device may catch up.
  rig.bell.wait();
  EXPECT_EQ(::msync(buffer, kPage, MS_ASYNC), 0);
}

TEST(ASlowDevice, CannotBeMadeToGiveBackACopyThatItHas) {
  Rig rig;
  rig.submit(rig.fill_page(2), rig.app.compute(rig.base, kPage, {}));
  rig.set(Health::stalled);
  rig.issue(rig.fill_page(1));
  rig.copier->cancel(memory::CopyId{1});
  rig.copier->cancel(memory::CopyId{2});
  EXPECT_EQ(rig.next(1), (Outcomes{{2, Errc::cancelled}}));
  EXPECT_EQ(rig.pass(kTimeout / 2), Outcomes());
  rig.set(Health::sound);
  EXPECT_EQ(rig.next(1), (Outcomes{{1, Errc::ok}}));
}

TEST(ASlowDevice, KeepsARefusedCopyUntilItsOtherPagesHaveMoved) {
  Rig rig(STAND_IN_CUDA_11);
  rig.app.write(rig.base, random_contents(kPage, 7));
  rig.set(Health::stalled_to_host);
  rig.issue(rig.gather(0, {rig.page(0), {kPage, kPage}}));
  rig.submit(rig.fill_page(1));
  EXPECT_EQ(rig.next(1), (Outcomes{{1, Errc::ok}}));

  rig.set(Health::sound);
  const memory::EndedCopy ended = rig.next();
  ASSERT_EQ(ended.code, Errc::invalid_argument);
  EXPECT_EQ(front_of(ended.copy.buffer, kPage), random_contents(kPage, 7));
}

TEST(APausedProcess, DoesNotTakeItsDeviceForHung) {
  Rig rig;
  rig.block_on(rig.fill_page(1));
  EXPECT_EQ(rig.pass(kTimeout / 2), Outcomes());
  rig.now += 1h;
  EXPECT_EQ(rig.pass(kTimeout / 4), Outcomes());
  rig.set(Health::sound);
  EXPECT_EQ(rig.next(1), (Outcomes{{1, Errc::ok}}));
}

TEST(AFailedDevice, EndsItsCopiesAtOnceWithTheDriversReason) {
  Rig rig;
  rig.set(Health::stalled);
  rig.issue(rig.fill_page(1));
  rig.issue(rig.gather(2, {rig.page(2)}));
  rig.set(Health::failed);
  EXPECT_EQ(rig.next(2), (Outcomes{{1, kFailed}, {2, kFailed}}));
  EXPECT_THAT(rig.copier->health(), FailsWith(kFailed, "copying: CUDA_ERROR_ILLEGAL_ADDRESS"));
  EXPECT_FALSE(rig.copier->has_drained());
}

TEST(AFailedDevice, IsFoundByTheNextCopyIfItWasIdle) {
  Rig rig;
  ASSERT_TRUE(rig.can_fill_page(0));
  rig.set(Health::failed);
  EXPECT_EQ(rig.run(rig.fill_page(1)).code, kFailed);
}

TEST(AFailedDevice, FailsOnlyThoseCopiesOfAnotherThatWaitForItsEvent) {
  Rig failed;
  Rig sound;
  sound.submit(sound.fill_page(1), failed.app.compute(failed.base, kPage, {}));
  failed.set(Health::failed);
  EXPECT_EQ(sound.next(1), (Outcomes{{1, kFailed}}));
  EXPECT_TRUE(sound.can_fill_page(2));
  EXPECT_EQ(sound.read_page(1), Contents(kPage));
}

TEST(Opening, ADeviceThatIsNotThereFails) {
  Rig rig;
  rig.start(rig.app.device() + 1);
  while (rig.copier->health()) rig.bell.wait();
  EXPECT_THAT(rig.copier->take_buffer(), FailsWith(kFailed, "CUDA_ERROR_INVALID_DEVICE"));
}

TEST(Opening, SoDoesOneThatCannotPinThePoolAndNothingIsLeftOpen) {
  Rig rig;
  rig.copier.reset();
  const std::size_t handles = rig.usage().handles;
  stand_in::refuse_to_pin(rig.app.device());
  rig.start(rig.app.device());
  while (!rig.copier->has_drained()) rig.bell.wait();
  EXPECT_THAT(rig.copier->health(),
              FailsWith(kFailed, "pinning buffers: CUDA_ERROR_OUT_OF_MEMORY"));
  rig.copier.reset();
  EXPECT_EQ(rig.usage().handles, handles);
}

}  // namespace
}  // namespace stile::test
