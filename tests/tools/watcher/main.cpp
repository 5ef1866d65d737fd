// block_watcher FILE poll|sleep: a local program that maps an agent's region,
// and checks each block as soon as the counter announces it.
#include <cstdio>
#include <string_view>
#include <thread>

#include "blocks.hpp"
#include "stile/shared_region.hpp"

int main(int argc, char** argv) {
  using namespace stile::test;
  if (argc != 3) return 2;
  const auto region = stile::SharedRegion::open(argv[1]).value();
  const bool sleeps = std::string_view(argv[2]) == "sleep";
  std::puts("mapped");
  std::fflush(stdout);

  const auto memory = region.memory();
  for (std::uint64_t block = 0; block < kBlocks; ++block) {
    if (sleeps) {
      if (!region.wait_until(kCounterOffset, block + 1, std::chrono::hours(1)).value()) return 1;
    } else {
      while (region.counter(kCounterOffset).value() <= block) std::this_thread::yield();
    }
    // Backwards, since the end is what would be missing.
    for (std::uint64_t offset = kBlockBytes; offset-- > 0;) {
      if (memory[slot_offset(block) + offset] == block_byte(block, offset)) continue;
      std::printf("block %lu is wrong at byte %lu\n", block, offset);
      return 1;
    }
  }
  std::puts("every block is right");
}
