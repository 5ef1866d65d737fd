// Stile's copies, beside the application's plain copies and its graphs.
#include <future>

#include "scene.hpp"

namespace stile::test {
namespace {

struct AnyDriverOrdering : Scene {
  void expect_a_get_to_see_a_plain_copy(Bytes pages) {
    const RemoteAddress at = start_of(pages);
    const Bytes back = allocate(pages.size(), Where::host);
    gpu.write_plainly(address_of(pages), pattern(pages.size(), 3));
    EXPECT_EQ(finish(peer.get(back, at, Tag{})), Errc::ok);
    EXPECT_TRUE(holds(back, 3));
  }
};
using Ordering = AnyDriverOrdering;

TEST_F(AnyDriverOrdering, APlainCopyIntoARegionHasLandedWhenItReturns) {
  expect_a_get_to_see_a_plain_copy(allocate(kPieceBytes));
}

TEST_F(Ordering, SoItHasIfTheNodeStartedBeforeCuda) {
  gpu.driver().set_context_flags(gpu.device(), 0);
  expect_a_get_to_see_a_plain_copy(allocate(kPieceBytes));
}

TEST_F(Ordering, SoHasOneIntoARegionOfSeveralMappings) {
  gpu.driver().set_context_flags(gpu.device(), 0);  // As if the node had started before CUDA.
  const std::uint64_t start = stand_in::map_in_pieces(gpu.device(), "##", kPieceBytes);
  expect_a_get_to_see_a_plain_copy({std::bit_cast<std::byte*>(start), 2 * kPieceBytes});
}

TEST_F(AnyDriverOrdering, SoHasOneIntoABufferThatIsNotRegistered) {
  const Bytes source = allocate(kPieceBytes);
  const Bytes there = allocate(kPieceBytes, Where::host);
  const RemoteAddress at = start_of(there);
  gpu.write_plainly(address_of(source), pattern(kPieceBytes, 3));
  EXPECT_EQ(finish(peer.put(source, at, Tag{})), Errc::ok);
  EXPECT_TRUE(holds(there, 3));
}

// The copy returns though the device has yet to make it, so a put could overtake it.
TEST_F(Ordering, KnownIssueANodeThatStartedBeforeCudaDoesNotMakeSuchACopyWait) {
  gpu.driver().set_context_flags(gpu.device(), 0);
  const Bytes source = allocate(kPieceBytes);
  EXPECT_EQ(finish(peer.put(source, start_of(allocate(kPieceBytes, Where::host)), Tag{})),
            Errc::ok);
  stand_in::set_health(gpu.device(), stand_in::Health::stalled);
  auto written = std::async(
      std::launch::async, [&] { gpu.write_plainly(address_of(source), pattern(kPieceBytes, 3)); });
  EXPECT_EQ(written.wait_for(kPatience), std::future_status::ready);
  stand_in::set_health(gpu.device(), stand_in::Health::sound);
}

TEST_F(AnyDriverOrdering, APushInsideACaptureIsRefusedAndSpoilsNothing) {
  const Bytes source = block(kPieceBytes, 1);
  const Pages there(start_of(allocate(kPieceBytes, Where::host)), kPieceBytes);
  Transfers transfers(origin);
  memory::cuda::Event event = nullptr;
  gpu.driver().create_event(&event, memory::cuda::kUntimedEvent);
  const auto push = [&] {
    gpu.driver().record_event(event, gpu.stream());
    return transfers.push(target.address(), Pages(source), there,
                          {.after = event, .after_stream = gpu.stream()});
  };
  gpu.begin_capture();
  EXPECT_THAT(push(), FailsWith(Errc::invalid_argument, "capturing"));
  EXPECT_TRUE(gpu.end_capture());
  EXPECT_THAT(must(push()).wait(kPatience), Succeeds());
}

}  // namespace
}  // namespace stile::test
