#include "devices/scene.hpp"
#include "nixl/agent.hpp"

namespace stile::test {
namespace {

using namespace nixl;

class NixlOnADevice : public Scene {
 protected:
  static constexpr std::uint64_t kPageBytes = 32 << 10;
  static constexpr std::array<std::uint64_t, 6> kOrder{3, 4, 5, 0, 2, 1};
  static constexpr std::uint64_t kPoolBytes = kOrder.size() * kPageBytes;

  static std::uint64_t open(Agent& agent, ConstBytes pool) {
    const ByteRange range{address_of(pool), pool.size()};
    must(agent.register_memory({&range, 1}));
    return range.offset;
  }

  /// Between the pages here in kOrder, and those there in their own.
  void move(nixl::Operation operation, ConstBytes here, ConstBytes there) {
    const std::uint64_t ours = open(near, here);
    const std::uint64_t theirs = open(far, there);
    PreparedList local = must(near.new_list("near"));
    PreparedList remote = must(near.new_list(must(near.add_peer(must(far.metadata())))));
    must(local.append({ours, kPageBytes, kPageBytes, kOrder.size()}));
    must(remote.append({theirs, kPageBytes, kPageBytes, kOrder.size()}));
    const auto plan = must(near.plan(operation, {local, kOrder}, {remote}));
    must(must(near.backend().post(plan, "done")).transfer.wait());
  }

  Agent near{must(Backend::start(origin, "near"))};
  Agent far{must(Backend::start(target, "far"))};
};

TEST_F(NixlOnADevice, WritesAndReadsItsPages) {
  const auto source = block(kPoolBytes, 1);
  const auto between = allocate(kPoolBytes);
  const auto back = allocate(kPoolBytes);
  move(nixl::Operation::write, source, between);
  EXPECT_EQ(read(between.first(kPageBytes)), read(source.subspan(3 * kPageBytes, kPageBytes)));
  move(nixl::Operation::read, back, between);
  EXPECT_TRUE(holds(back, 1));
}

}  // namespace
}  // namespace stile::test
