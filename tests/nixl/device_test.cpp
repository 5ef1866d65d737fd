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

  /// As a write that the network has held since `ticket` was given.
  Errc write_late(const Ticket& ticket, ConstBytes from, ConstBytes into) {
    const Metadata known = must(Metadata::decode(must(near.metadata())));
    const Registration& memory = known.registrations.front();
    const Put put{from, {memory.key, address_of(into)}};
    must(ticket.write(dead, {&put, 1}, {}));
    EXPECT_FALSE(next_completion(third.completions()).ok());
    return dead.error().value_or(Error(Errc::ok)).code();
  }

  Node third = must(Node::start({}));
  Endpoint dead = third.connect(origin.address());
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

TEST_F(NixlOnADevice, AnEarlierWriteDoesNotLandOnWhatItHasRead) {
  const auto pool = allocate(kPoolBytes);
  CallResult answer;
  must(Ticket::ask(dead, {third.incarnation()}, answer, {}));
  ASSERT_TRUE(next_completion(third.completions()).ok());
  move(nixl::Operation::read, pool, block(kPoolBytes, 1));
  const Contents before = read(pool);
  EXPECT_EQ(write_late(must(Ticket::from(answer)), block(kPageBytes, 2, Where::host), pool),
            Errc::access_denied);
  EXPECT_TRUE(same(read(pool), before));
}

}  // namespace
}  // namespace stile::test
