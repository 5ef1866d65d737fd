// Direct lanes between GPUs. The driver is the stand-in, and Soft-RoCE knows no dma-buf. So it is
// given the pages behind the stand-in's addresses, as a card would be by way of one.
#include <gmock/gmock.h>

#include <bit>
#include <filesystem>

#include "cuda/stand_in.hpp"
#include "direct_end.hpp"
#include "direct_nodes.hpp"
#include "lanes/rdma/verbs.hpp"
#include "memory/application.hpp"
#include "os/pages.hpp"
#include "support/blocks.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"

extern "C" std::uint64_t stand_in_map(std::byte* contents, std::size_t size);

namespace stile::test {
namespace {

using lanes::rdma::verbs;

constexpr std::size_t kBytes = 128 * kKiB;

/// Of device 0. It is never freed, since the stand-in remembers it.
struct GpuBuffer {
  std::span<std::byte> contents = (new MappedPages(kBytes, false))->bytes();
  std::span<std::byte> on_gpu{std::bit_cast<std::byte*>(stand_in_map(contents.data(), kBytes)),
                              kBytes};
};

struct RdmaGpu : testing::Test {
  ~RdmaGpu() override { const_cast<lanes::rdma::Verbs&>(verbs()) = real; }

  static void let_cards_reach_the_gpu() {
    const_cast<lanes::rdma::Verbs&>(verbs()).reg_dmabuf_mr =
        [](ibv_pd* domain, std::uint64_t /*offset*/, std::size_t size_bytes, std::uint64_t address,
           int /*file*/, int access) {
          std::byte* const pages = stand_in::as_a_card_sees(std::bit_cast<std::byte*>(address));
          return verbs().reg_mr_iova2(domain, pages, size_bytes, address, access);
        };
  }

  /// Puts a new block, and gets it back.
  void go_round(const Region& region) {
    fill_pattern(out.contents, ++rounds);
    must(endpoint.put(out.on_gpu, region.handle().at(0)));
    endpoint.fence();
    must(endpoint.get(back.on_gpu, region.handle().at(0), Tag{}));
    EXPECT_EQ(next_completion(origin.completions()).code, Errc::ok);
    EXPECT_TRUE(same(theirs.contents, out.contents));
    EXPECT_TRUE(same(back.contents, out.contents));
  }

  Application application;
  GpuBuffer out;
  GpuBuffer back;
  GpuBuffer theirs;
  Node origin = must(Node::start(direct_config(1)));
  Node target = must(Node::start(direct_config(2)));
  const lanes::rdma::Verbs real = verbs();
  Endpoint endpoint = origin.connect(target.address());
  std::uint64_t rounds = 0;
};

TEST_F(RdmaGpu, NoByteIsStagedUntilTheCablesGoDead) {
  let_cards_reach_the_gpu();
  const Exposure source = must(origin.expose(out.on_gpu, /*readable=*/true));
  const Exposure destination = must(origin.expose(back.on_gpu, /*readable=*/false));
  const Region region = must(target.register_region(theirs.on_gpu));
  const auto stages_a_round = [&] {
    const std::size_t before = stand_in::usage(0).bytes_issued;
    go_round(region);
    return stand_in::usage(0).bytes_issued > before;
  };
  await("a round that the driver copies none of", [&] { return !stages_a_round(); });
  EXPECT_GE(read_by(origin), kBytes);
  EXPECT_GE(read_by(target), kBytes);
  {
    const Change lost = drop_roce();
    EXPECT_TRUE(stages_a_round());
  }
  await("such a round again", [&] { return !stages_a_round(); });
}

TEST_F(RdmaGpu, IsFlushedThoughItsDriverSaysThatItsOwnKernelsNeedNoFlush) {
  let_cards_reach_the_gpu();
  movers::verbs::DirectEnd end("198.18.0.1");
  const auto exposure = must(end.kind.expose(back.on_gpu.subspan(5000), /*readable=*/false));
  movers::verbs::Exposures& exposures = end.rail->exposures();
  const auto landing = exposures.landing(*exposures.card(), back.on_gpu.last(100));
  EXPECT_TRUE(landing && landing->flush);
}

TEST_F(RdmaGpu, TakesNoDescriptorForEachExposure) {
  let_cards_reach_the_gpu();
  const auto count = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const auto before = count();
  std::vector<Exposure> exposures(20);
  for (Exposure& each : exposures) each = must(origin.expose(out.on_gpu, /*readable=*/true));
  EXPECT_LT(count(), before + 20);
}

TEST_F(RdmaGpu, ThatNoCardCanReachIsStagedAndTheNodeSaysWhy) {
  EXPECT_THAT(origin.expose(out.on_gpu, /*readable=*/true),
              FailsWith(Errc::system, "needs dma-buf or nvidia-peermem"));
  const Region region = must(target.register_region(theirs.on_gpu));
  for (int count = 0; count < 3; ++count) go_round(region);
  EXPECT_THAT(target.snapshot().ports[0].rdma.value_or(RdmaSnapshot()).fault,
              testing::HasSubstr("nvidia-peermem"));
  EXPECT_EQ(read_by(origin) + read_by(target), 0U);
}

}  // namespace
}  // namespace stile::test
