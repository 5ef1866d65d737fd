// An outbox whose blocks are on a device.
#include "devices/scene.hpp"

namespace stile::test {
namespace {

using AnyDriverBlocks = Scene;

TEST_F(AnyDriverBlocks, ThatRunOffTheirAllocationFailAlone) {
  const Inbox inbox = must(Inbox::open(target, {4, 8 * kMiB, allocate(32 * kMiB)}));
  Outbox outbox = must(Outbox::open(origin, target.address()));
  const Bytes source = block(kMiB, 1);
  must(outbox.send(source, 1));
  const Delivery bad = must(outbox.send({source.data(), 8 * kMiB}, 2));
  EXPECT_THAT(must(outbox.send(source, 3)).wait(kPatience), Succeeds());
  EXPECT_EQ(code_of(bad.wait(kPatience)), Errc::invalid_argument);
  for (const std::uint64_t id : {1, 3}) {
    const Block arrived = must(inbox.receive(kPatience));
    EXPECT_EQ(arrived.id(), id);
    EXPECT_TRUE(holds(must(arrived.data()), 1));
  }
}

}  // namespace
}  // namespace stile::test
