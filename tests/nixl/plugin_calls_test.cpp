// The calls that the plugin makes, without NIXL.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include "nixl/request.hpp"
#include "support/mapping.hpp"

namespace stile::nixl {
namespace {

using namespace std::chrono_literals;

struct Plugin {
  Plugin(const char* name, std::span<std::byte> page)
      : backend(node, name, 1h),
        memory(backend.register_memory(reinterpret_cast<std::uintptr_t>(page.data()), page.size())
                   .value()),
        windows(backend.windows_in({memory.address, memory.size_bytes})) {}

  Transfer write_byte(std::uint64_t at, const Plugin& to) {
    Planner planner(Operation::write, backend.add_peer(to.backend.metadata().value()).value());
    EXPECT_TRUE(planner.add({memory, memory.address + at, 1},
                            {to.memory, to.memory.address, 1, to.windows}));
    return backend.post(planner.finish(), std::nullopt).value().transfer;
  }

  Node node = Node::start({}).value();
  Backend backend;
  Registration memory;
  std::vector<FileWindow> windows;
};

TEST(NixlPluginCalls, WritesKeepTheirOrderThroughTwoMappingsOfOneFile) {
  const test::Mapping pool(2);
  const os::File file(::memfd_create("pool", 0));
  ASSERT_EQ(::ftruncate(file.get(), 1), 0);
  for (const std::size_t at : {0U, 1U}) {
    ASSERT_NE(::mmap(pool.pages(at, 1).data(), 1, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_SHARED,
                     file.get(), 0),
              MAP_FAILED);
  }
  std::array source{std::byte{1}, std::byte{2}};
  const Plugin first("first", pool.pages(0, 1));
  const Plugin second("second", pool.pages(1, 1));
  Plugin sender("sender", source);
  ASSERT_TRUE(sender.node.inject({.action = FaultAction::stall, .peer = first.node.address()}));
  const Transfer earlier = sender.write_byte(0, first);
  const Transfer later = sender.write_byte(1, second);
  EXPECT_EQ(later.state(), TransferState::held);
  sender.node.clear_faults();
  ASSERT_TRUE(earlier.wait(1min));
  ASSERT_TRUE(later.wait(1min));
  EXPECT_EQ(pool.all().front(), std::byte{2});
}

}  // namespace
}  // namespace stile::nixl
