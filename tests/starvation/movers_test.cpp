// Memory runs out while payload goes by reference between two nodes on one host.
#include <bit>
#include <cstdlib>
#include <tuple>

#include "cuda/stand_in.hpp"
#include "memory/application.hpp"
#include "starvation/moving.hpp"

namespace stile::test {
namespace {

/// Where memory runs out, and for how many allocations.
class UnderAMover : public testing::TestWithParam<std::tuple<Moving::End, std::int64_t>> {
 protected:
  // NOLINTBEGIN(concurrency-mt-unsafe): no node has started, or all have gone.
  UnderAMover() { ::setenv("STILE_MOVERS", "1", /*replace=*/1); }
  ~UnderAMover() override {
    ::setenv("STILE_MOVERS", "0", /*replace=*/1);
    ::unsetenv("STILE_CUDA_IPC");
  }
  static void use_cuda_ipc() { ::setenv("STILE_CUDA_IPC", "1", /*replace=*/1); }
  // NOLINTEND(concurrency-mt-unsafe)

  template <typename Give>
  static void sweep(const Give& give) {
    static std::array<std::array<std::byte, Moving::kBytes>, 3> memory;  // The stand-in keeps it.
    const Config config{.lanes = {{.listen = "127.0.0.1:0"}}};
    const auto buffer = [&](std::size_t at) {
      return Moving::Buffer{{give(memory.at(at).data()), Moving::kBytes}, memory.at(at)};
    };
    Moving{config, config, buffer(0), buffer(1), buffer(2)}.fail_each_allocation(
        std::get<0>(GetParam()), std::get<1>(GetParam()));
  }
};

TEST_P(UnderAMover, OnOneHostNoByteIsWrongAndAResetMendsAll) {
  sweep(std::identity());
}

TEST_P(UnderAMover, SoItIsWithCudaIpc) {
  const Application application;
  use_cuda_ipc();
  sweep([&](std::byte* contents) {
    return std::bit_cast<std::byte*>(
        stand_in::map_over(application.device(), contents, Moving::kBytes));
  });
}

// The origin's spell outlasts the report of its connection's end. Each of the target's costs a
// dial.
INSTANTIATE_TEST_SUITE_P(ShortMemory, UnderAMover,
                         testing::Values(std::tuple(Moving::End::origin, 1),
                                         std::tuple(Moving::End::origin, 12),
                                         std::tuple(Moving::End::target, 1),
                                         std::tuple(Moving::End::target, 3)));

}  // namespace
}  // namespace stile::test
