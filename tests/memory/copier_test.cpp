#include <random>
#include <thread>

#include "os/boot_time.hpp"
#include "rig.hpp"

namespace stile::test {
namespace {

using namespace std::chrono_literals;
using memory::Copy;
using memory::CopyId;
using memory::DevicePages;
using memory::EndedCopy;
using stand_in::Health;

constexpr std::byte kComputed{0x5a};

class AnyDriverCopies : public testing::TestWithParam<int> {
 protected:
  Rig rig{GetParam() == 11   ? STAND_IN_CUDA_11
          : GetParam() == 12 ? STAND_IN_CUDA_12
                             : STAND_IN_CUDA_13};
};
using Batches = AnyDriverCopies;
INSTANTIATE_TEST_SUITE_P(, AnyDriverCopies, testing::Range(11, 14),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(, Batches, testing::Range(11, 14), testing::PrintToStringParamName());

TEST_P(AnyDriverCopies, ScatteredAndStridedPagesGoBothWaysAndNothingElseIsWritten) {
  const std::vector<DevicePages> list = {
      rig.page(900),
      {rig.base + 1, 3},
      {rig.base + kPage, 40, 2500, 100},  // More than one call takes.
      {rig.base, 0, 7},
      {rig.base, kPage, 0, kPage},
      {rig.page(500).address, kPage, 8, kPage},
      {rig.base + kMemoryBytes - 1, 1}};
  const Contents sent = random_contents(9 * kPage + 100'004, 1);
  Contents expected(kMemoryBytes);
  const std::byte* from = sent.data();
  for (const DevicePages& pages : list) {
    for (std::size_t at = 0; at < pages.count; ++at, from += pages.page_bytes) {
      std::copy_n(from, pages.page_bytes,
                  &expected[pages.address - rig.base + at * pages.stride_bytes]);
    }
  }

  ASSERT_EQ(rig.run(rig.scatter(1, list, sent)).code, Errc::ok);
  EXPECT_TRUE(rig.app.read(rig.base, kMemoryBytes) == expected);

  Copy gather = rig.gather(2, list);
  std::ranges::fill(gather.buffer.bytes(), kComputed);
  const EndedCopy back = rig.run(std::move(gather));
  ASSERT_EQ(back.code, Errc::ok);
  EXPECT_EQ(front_of(back.copy.buffer, sent.size()), sent);
  EXPECT_EQ(back.copy.buffer.bytes()[sent.size()], kComputed);
}

// Each slot is written and read back in turn. A buffer is wiped and reused the moment it returns.
TEST_P(AnyDriverCopies, EveryByteIsRightWhileAllBuffersAreBusyBothWays) {
  constexpr std::size_t kSlots = kSmallPool.buffers;
  constexpr std::size_t kBytes = kSmallPool.buffer_bytes;
  constexpr std::size_t kCopies = 20 * kSlots;
  std::vector<DevicePages> pages;
  for (std::size_t at = 0; at < kMemoryBytes / kPage; ++at) pages.push_back(rig.page(at));
  std::shuffle(pages.begin(), pages.end(), std::mt19937(1));
  const auto is_read = [](std::size_t id) { return id / kSlots % 2 == 1; };
  const auto begin = [&](std::size_t id) {
    const auto own = std::span(pages).subspan(id % kSlots * kBytes / kPage, kBytes / kPage);
    rig.submit(is_read(id)
                   ? rig.gather(id, {own.begin(), own.end()})
                   : rig.scatter(id, {own.begin(), own.end()}, random_contents(kBytes, id)));
  };

  for (std::size_t id = 0; id < kSlots; ++id) begin(id);
  for (std::size_t count = 0; count < kCopies; ++count) {
    EndedCopy ended = rig.next();
    const auto id = static_cast<std::size_t>(ended.copy.id);
    ASSERT_EQ(ended.code, Errc::ok);
    if (is_read(id)) {
      ASSERT_EQ(front_of(ended.copy.buffer, kBytes), random_contents(kBytes, id - kSlots));
    }
    std::ranges::fill(ended.copy.buffer.bytes(), kComputed);
    ended = {};
    if (id + kSlots < kCopies) begin(id + kSlots);
  }
  EXPECT_FALSE(rig.copier->poll(rig.now));
  EXPECT_EQ(rig.copier->next_poll(), kNever);
}

TEST_P(AnyDriverCopies, APageThatRunsOffItsAllocationIsRefusedAndTheDeviceGoesOn) {
  Copy bad = rig.gather(1, {rig.page(0), {rig.base + kMemoryBytes - 1, kPage}});
  EXPECT_EQ(rig.run(std::move(bad)).code, Errc::invalid_argument);
  EXPECT_TRUE(rig.can_fill_page(2));
}

TEST_P(Batches, CopiesThatWaitTogetherShareACallIfTheDriverHasOne) {
  ASSERT_TRUE(rig.can_fill_page(0));
  const std::size_t before = rig.usage().copy_calls;
  rig.block_on(rig.fill_page(0));
  for (std::size_t at = 1; at <= 10; ++at) rig.submit(rig.fill_page(at));
  rig.set(Health::sound);
  EXPECT_EQ(rig.next(11).size(), 11U);
  EXPECT_EQ(rig.usage().copy_calls - before, GetParam() == 11 ? 11U : 2U);
  for (std::size_t at = 1; at <= 10; ++at) EXPECT_EQ(rig.read_page(at), random_contents(kPage, at));
}

TEST_P(Batches, NoneGoesToADeviceThatHasOtherAddressesForPinnedMemory) {
  stand_in::translate_host_addresses(rig.app.device());
  rig.start(rig.app.device());
  EXPECT_EQ(rig.run(rig.gather(0, {rig.page(0), rig.page(2)})).code, Errc::ok);
}

TEST_P(Batches, ABadPageFailsOnlyItsOwnCopy) {
  ASSERT_TRUE(rig.can_fill_page(0));
  rig.block_on(rig.fill_page(0));
  Outcomes expected{{0, Errc::ok}};
  for (std::size_t at = 1; at < 10; ++at) {
    Copy copy = rig.fill_page(at);
    if (at % 2 == 0) copy.pages.push_back({kPage, kPage});
    rig.submit(std::move(copy));
    expected[at] = at % 2 == 0 ? Errc::invalid_argument : Errc::ok;
  }
  rig.set(Health::sound);
  EXPECT_EQ(rig.next(10), expected);
  for (std::size_t at = 1; at < 10; at += 2)
    EXPECT_EQ(rig.read_page(at), random_contents(kPage, at));
}

TEST(AnyDriverEvents, ACopyWaitsForItsEventWithNoDeadlineAndHoldsUpNoOther) {
  Rig rig;
  ASSERT_TRUE(rig.can_fill_page(0));
  rig.submit(rig.gather(0, {rig.page(0)}), rig.app.compute(rig.base, kPage, kComputed));
  rig.submit(rig.gather(1, {rig.page(1)}));
  EXPECT_EQ(rig.next(1), (Outcomes{{1, Errc::ok}}));
  EXPECT_EQ(rig.pass(1h), Outcomes());
  EXPECT_EQ(rig.copier->waiting_for_events(), 1U);

  rig.app.finish_computing();
  const EndedCopy ended = rig.next();
  ASSERT_EQ(ended.code, Errc::ok);
  EXPECT_EQ(front_of(ended.copy.buffer, kPage), Contents(kPage, kComputed));
  EXPECT_EQ(rig.copier->waiting_for_events(), 0U);
}

TEST(AnyDriverEvents, AWaitingCopyCanBeCancelledAndThenNeverLands) {
  Rig rig;
  ASSERT_TRUE(rig.can_fill_page(0));
  auto* const event = rig.app.compute(rig.base, kPage, kComputed);
  rig.submit(rig.fill_page(1), event);
  rig.submit(rig.fill_page(2), event);
  rig.copier->cancel(CopyId{1});
  EXPECT_EQ(rig.next(1), (Outcomes{{1, Errc::cancelled}}));

  rig.app.finish_computing();
  EXPECT_EQ(rig.next(1), (Outcomes{{2, Errc::ok}}));
  EXPECT_EQ(rig.read_page(1), Contents(kPage));
  EXPECT_EQ(rig.read_page(2), random_contents(kPage, 2));
}

TEST(AnyDriverExpiry, AnExpiredCopyDoesNotLandUntilItIsSubmittedWithMoreTime) {
  Rig rig;
  Copy copy = rig.fill_page(1);
  copy.expires = os::boot_time() - 1ns;
  EndedCopy ended = rig.run(std::move(copy));
  ASSERT_EQ(ended.code, Errc::try_again);
  ASSERT_TRUE(rig.can_fill_page(2));
  EXPECT_EQ(rig.read_page(1), Contents(kPage));

  ended.copy.expires = os::boot_time() + 1h;
  EXPECT_EQ(rig.run(std::move(ended.copy)).code, Errc::ok);
  EXPECT_EQ(rig.read_page(1), random_contents(kPage, 1));
}

TEST(AnyDriverCapture, ACopierStartsWorksAndStopsWithoutSpoilingIt) {
  Rig rig;
  rig.app.begin_capture();
  rig.start(rig.app.device());
  const Contents sent = random_contents(2 * kPage, 1);
  EXPECT_EQ(rig.run(rig.scatter(1, {rig.page(0), rig.page(1)}, sent)).code, Errc::ok);
  EXPECT_EQ(rig.run(rig.gather(2, {rig.page(0)})).code, Errc::ok);
  rig.copier.reset();
  EXPECT_TRUE(rig.app.end_capture());
  EXPECT_EQ(rig.app.read(rig.base, sent.size()), sent);
}

TEST(AnyDriverPool, WhenItIsEmptyItPushesBackAndThenWakesItsOwner) {
  Rig rig;
  std::vector<Copy> held;
  for (std::size_t at = 0; at < kSmallPool.buffers; ++at) held.push_back(rig.fill_page(at));
  EXPECT_THAT(rig.copier->take_buffer(), FailsWith(Errc::try_again, ""));
  for (std::size_t at = 0; at < held.size(); ++at) {
    EXPECT_EQ(front_of(held[at].buffer, kPage), random_contents(kPage, at));
  }

  const std::jthread other([&] { held.pop_back(); });
  rig.bell.wait();
  EXPECT_TRUE(rig.can_fill_page(100));
}

TEST(AnyDriverPool, ABufferMayOutliveItsCopier) {
  Rig rig;
  const EndedCopy ended = rig.run(rig.fill_page(1));
  rig.copier.reset();
  EXPECT_EQ(front_of(ended.copy.buffer, kPage), random_contents(kPage, 1));
}

TEST(AnyDriverRefusals, ACopyMustFitInABufferOfItsOwnCopier) {
  Rig rig;
  const auto submit = [&](std::vector<DevicePages> pages) {
    return rig.copier->submit(rig.gather(1, std::move(pages)));
  };
  EXPECT_THAT(submit({{rig.base, kSmallPool.buffer_bytes}, {rig.base, 1}}),
              FailsWith(Errc::invalid_argument, "do not fit"));
  EXPECT_THAT(submit({{rig.base, 1UL << 32, 1UL << 32}}),
              FailsWith(Errc::invalid_argument, "do not fit"));
  EXPECT_THAT(submit({{rig.base, 1, 3, 1UL << 63}}),
              FailsWith(Errc::invalid_argument, "address space"));
  EXPECT_THAT(rig.copier->submit({}), FailsWith(Errc::invalid_argument, "its own copier"));
  EXPECT_THAT(rig.copier->submit(Rig().fill_page(1)),
              FailsWith(Errc::invalid_argument, "its own copier"));
  EXPECT_EQ(rig.run(rig.gather(2, {})).code, Errc::ok);
}

TEST(AnyDriverRefusals, APoolMustHaveASensibleSize) {
  const Application app;
  for (const std::size_t buffers : {std::size_t{0}, SIZE_MAX}) {
    EXPECT_THAT(memory::Copier::start(app.driver(), app.device(), [] {}, {.buffers = buffers}),
                FailsWith(Errc::invalid_argument, "pool"));
  }
}

TEST(Stopping, ACopierWaitsForWhatTheDeviceHasAndGivesEverythingBack) {
  Rig rig;
  rig.copier.reset();
  auto* const unfired = rig.app.compute(rig.base, kPage, kComputed);
  const stand_in::Usage before = rig.usage();
  rig.start(rig.app.device(), {.buffers = 2, .buffer_bytes = kPage, .timeout = 1h});
  rig.submit(rig.fill_page(1), unfired);
  rig.issue(rig.scatter(2, {{rig.page(2).address, 1, kPage, 2}}, Contents(kPage, kComputed)));
  EXPECT_EQ(rig.usage().pinned_bytes, before.pinned_bytes + 2 * kPage);

  rig.copier.reset();
  EXPECT_EQ(rig.usage().pinned_bytes, before.pinned_bytes);
  EXPECT_EQ(rig.usage().handles, before.handles);
  rig.app.finish_computing();
  EXPECT_EQ(rig.read_page(1), Contents(kPage));
  EXPECT_EQ(std::ranges::count(rig.app.read(rig.page(2).address, 2 * kPage), kComputed), kPage);
}

}  // namespace
}  // namespace stile::test
