// What a card is given of a device's memory.
#include "memory/dma_buf.hpp"

#include <fcntl.h>

#include "scene.hpp"

namespace stile::test {
namespace {

using DmaBuf = Scene;

TEST_F(DmaBuf, CoversWholePagesAndLeavesTheThreadItsContext) {
  const Bytes range = allocate(kMiB).subspan(100, 64 * kKiB);
  const Heap other;
  const auto exported = must(memory::export_dma_buf(range, gpu.device()));
  EXPECT_EQ(exported.address, reinterpret_cast<std::uintptr_t>(range.data()) - 100);
  EXPECT_EQ(exported.size_bytes, 64 * kKiB + ::sysconf(_SC_PAGESIZE));
  EXPECT_EQ(::fcntl(exported.file.get(), F_GETFD), FD_CLOEXEC);
  int current = -1;
  gpu.driver().context_device(&current);
  EXPECT_EQ(current, other.gpu.device());
}

TEST_F(DmaBuf, IsRefusedForTheHostsMemory) {
  EXPECT_THAT(memory::export_dma_buf(allocate(kMiB, Where::host), gpu.device()),
              FailsWith(Errc::system, "gives no dma-buf"));
}

}  // namespace
}  // namespace stile::test
