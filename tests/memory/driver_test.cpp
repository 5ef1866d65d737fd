#include <array>
#include <bit>
#include <thread>

#include "memory/locator.hpp"
#include "os/memory_map.hpp"
#include "rig.hpp"

namespace stile::test {
namespace {

using memory::Driver;
using memory::Locator;
using memory::cuda::Code;

constexpr int kHost = -1;

Bytes range(memory::cuda::Address address, std::size_t size) {
  return {std::bit_cast<const std::byte*>(address), size};
}

int place_of(Locator& locator, Bytes bytes) {
  return locator.device_of(bytes).value().value_or(kHost);
}

/// For what depends on the libraries that are loaded: it runs the test's program afresh.
void expect_in_a_new_process(void (*scene)()) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT((scene(), std::_Exit(testing::Test::HasFailure())), testing::ExitedWithCode(0), "");
}

TEST(Loading, ALibraryThatIsAbsentOrIsNoDriverIsNamed) {
  EXPECT_THAT(Driver::load("libabsent.so"), FailsWith(Errc::system, "libabsent.so"));
  EXPECT_THAT(Driver::load("libm.so.6"), FailsWith(Errc::system, "libm.so.6 lacks cu"));
}

TEST(Loading, TheDriverIsFoundOnceTheApplicationHasItAndIsLeftUninitialized) {
  expect_in_a_new_process([] {
    const Contents host(kPage);
    Locator before;
    EXPECT_EQ(place_of(before, host), kHost);
    EXPECT_EQ(Driver::of_process(), nullptr);

    ASSERT_NE(::dlopen(STAND_IN_CUDA_13, RTLD_NOW), nullptr);
    const Driver* const driver = Driver::of_process();
    ASSERT_NE(driver, nullptr);
    Locator after;
    EXPECT_EQ(place_of(after, host), kHost);
    int device = 0;
    EXPECT_EQ(driver->get_device(&device, 0), Code::not_initialized);

    Application app;
    EXPECT_EQ(place_of(after, range(app.allocate(kPage), kPage)), app.device());
  });
}

TEST(AnyDriverPointers, HostMemoryIsToldFromADevicesWhetherOrNotItIsPinned) {
  Rig rig;
  const memory::EndedCopy pinned = rig.run(rig.fill_page(0));
  rig.app.begin_capture();
  std::jthread([&] {  // It has no context.
    Locator locator(&rig.app.driver());
    EXPECT_EQ(place_of(locator, range(rig.base, kMemoryBytes)), rig.app.device());
    EXPECT_EQ(place_of(locator, range(rig.base + kMemoryBytes - 1, 1)), rig.app.device());
    EXPECT_EQ(place_of(locator, Contents(kPage)), kHost);
    EXPECT_EQ(place_of(locator, pinned.copy.buffer.bytes()), kHost);
    EXPECT_EQ(place_of(locator, {}), kHost);
  })
      .join();
  EXPECT_TRUE(rig.app.end_capture());
}

TEST(AnyDriverPointers, ARangeThatRunsOffItsAllocationIsRefused) {
  Application app;
  const std::array neighbours{app.allocate(kPage), app.allocate(kPage)};
  Locator locator(&app.driver());
  for (const auto address : neighbours) {
    EXPECT_THAT(locator.device_of(range(address + 1, kPage)),
                FailsWith(Errc::invalid_argument, "only 4095 of the 4096 bytes"));
  }
}

TEST(Pointers, EachAllocationIsAskedAboutOnceHoweverItsPagesAreMixedWithOthers) {
  std::array<Rig, 2> rigs;
  Locator locator(&rigs[0].app.driver());
  std::size_t for_one_page = 0;
  for (std::size_t at = 0; at < 1000; ++at) {
    for (const Rig& rig : rigs) {
      ASSERT_EQ(place_of(locator, range(rig.page((500 + at * 7) % 1000).address, kPage)),
                rig.app.device());
    }
    if (at == 0) for_one_page = rigs[0].usage().pointer_queries;
  }
  for (const Rig& rig : rigs) EXPECT_EQ(rig.usage().pointer_queries, for_one_page);
}

TEST(Pointers, ARangeMaySpanTheMappingsOfAnAllocationButNotAHole) {
  const Application app;
  const auto start = stand_in::map_in_pieces(app.device(), "## #", kPage);
  Locator locator(&app.driver());
  EXPECT_EQ(place_of(locator, range(start + 1, 2 * kPage - 1)), app.device());
  EXPECT_EQ(place_of(locator, range(start + 3 * kPage, kPage)), app.device());
  EXPECT_THAT(locator.device_of(range(start, 4 * kPage)),
              FailsWith(Errc::invalid_argument, "only 8192"));
}

// Controls: the other tests would prove little if the stand-in were kinder than it says.

TEST(TheStandIn, HasMemoryThatTheProcessorCannotRead) {
  Application app;
  const os::MemoryMap map;
  EXPECT_EQ(map.weakest(range(app.allocate(kPage), kPage)), os::Protection::unreadable);
}

TEST(TheStandIn, LetsALaterCopyPassOneOnAnotherStream) {
  Rig rig;
  int passes = 0;
  for (int round = 0; round < 100; ++round) {
    rig.set(stand_in::Health::stalled);
    rig.issue(rig.scatter(0, {rig.page(0)}, random_contents(kPage, round)));
    rig.issue(rig.gather(1, {rig.page(0)}));
    rig.set(stand_in::Health::sound);
    for (const memory::EndedCopy& ended : {rig.next(), rig.next()}) {
      passes += front_of(ended.copy.buffer, kPage) != random_contents(kPage, round);
    }
  }
  EXPECT_GT(passes, 0);
  EXPECT_LT(passes, 100);
}

TEST(TheStandIn, LetsAThreadThatIsNotRelaxedSpoilACapture) {
  Application app;
  auto* const event = app.compute(app.allocate(kPage), kPage, {});
  app.begin_capture();
  std::jthread([&] {
    memory::cuda::Context context = nullptr;
    app.driver().retain_context(&context, app.device());
    app.driver().set_context(context);
    app.driver().query_event(event);
  }).join();
  EXPECT_FALSE(app.end_capture());
}

}  // namespace
}  // namespace stile::test
