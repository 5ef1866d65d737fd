// What a node of a fleet of 4,096 pays for its peers while nothing moves. Both nodes are in this
// process, so an endpoint and its session together stand for one peer that it sends to and hears.
#include <gtest/gtest.h>

#include <ctime>
#include <thread>
#include <vector>

#include "os/descriptors.hpp"
#include "support/heap.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

TEST(AnIdleFleet, CostsUnder16KiBAPeerAndAHundredthOfACore) {
  // A sanitizer would take a minute to connect them all.
  const std::size_t peers =
      std::min<std::size_t>(heap_is_a_sanitizers() ? 255 : 4095, os::descriptor_limit() / 4);
  std::vector<std::byte> memory(8);
  Node target = must(Node::start({.io_threads = 2}));
  Node origin = must(Node::start({.io_threads = 2}));
  const Region region = must(target.register_region(memory));
  const std::int64_t heap_before = heap_bytes();

  std::vector<Endpoint> endpoints;
  while (endpoints.size() < peers) {
    endpoints.push_back(origin.connect(target.address()));
    must(endpoints.back().add(region.handle().at(0), 1, Tag{}));
    ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
  }
  await("the buffers to be given back",
        [&] { return heap_bytes() - heap_before < static_cast<std::int64_t>(peers * 16 * kKiB); });
  await("a second that takes under 10 ms of CPU time", [] {
    const std::clock_t before = std::clock();
    std::this_thread::sleep_for(1s);
    return std::clock() - before < CLOCKS_PER_SEC / 100;
  });
}

}  // namespace
}  // namespace stile::test
