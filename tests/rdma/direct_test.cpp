// The verbs mover, between the two sides of the guest's first rail.
#include "movers/verbs/direct.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "change.hpp"
#include "node/node_core.hpp"
#include "support/blocks.hpp"
#include "support/checks.hpp"

namespace stile::movers::verbs {
namespace {

using test::await;
using test::must;
using Stage = Mover::Stage;

constexpr std::size_t kBytes = 640 << 10;

struct End final : Owner {
  End(const char* address, Role role)
      : kind({must(Rail::open({}, must(SocketAddress::parse(address)), 8))}),
        mover(kind.make({.role = role, .owner = *this, .wake = [] {}})) {}

  std::span<std::byte, kScratchBytes> scratch() override { std::abort(); }

  Direct kind;
  std::unique_ptr<Mover> mover;
};

struct RdmaMover : testing::Test {
  RdmaMover() {
    const auto carry = [](Mover& from, Mover& to) {
      if (const Bytes said = from.take_message(); !said.empty()) must(to.handle_message(said));
    };
    await("both are open", [&] {
      carry(*reader.mover, *lender.mover);
      carry(*lender.mover, *reader.mover);
      return reader.mover->stage() == Stage::open;
    });
  }

  [[nodiscard]] Read whole() {
    return {lender.mover->lend({source.data(), kBytes}).value(), {memory.data(), kBytes}};
  }
  [[nodiscard]] bool pull(const Read& read) const {
    reader.mover->start(PullId{7}, {&read, 1}, Duration::max());
    std::array<EndedPull, 1> ended;
    await("the pull ends", [&] { return reader.mover->poll(ended) == 1; });
    return ended[0].ok;
  }

  std::vector<std::byte> source = test::pattern(kBytes, 1);
  std::vector<std::byte> memory = std::vector<std::byte>(kBytes);
  End reader{"198.18.0.1:0", Role::dialler};
  End lender{"198.18.0.2:0", Role::listener};
  std::shared_ptr<void> exposure = must(lender.kind.expose(source, /*readable=*/true));
};

TEST_F(RdmaMover, ReadsIntoExposedMemory) {
  const auto pinned = must(reader.kind.expose(memory, /*readable=*/false));
  EXPECT_TRUE(pull(whole()));
  EXPECT_TRUE(test::same(memory, source));
  EXPECT_FALSE(reader.mover->lend({memory.data(), kBytes}));
}

TEST_F(RdmaMover, AndIntoAnyOtherByWayOfItsBuffer) {
  EXPECT_TRUE(pull(whole()));
  EXPECT_TRUE(test::same(memory, source));
}

TEST_F(RdmaMover, BringsNothingFromALenderThatHasClosed) {
  const Read read = whole();
  lender.mover->close();
  await("it has closed", [&] { return lender.mover->stage() == Stage::closed; });
  EXPECT_FALSE(pull(read));
  EXPECT_TRUE(test::untouched(memory));
}

TEST_F(RdmaMover, NorFromMemoryThatIsNoLongerExposed) {
  const Read read = whole();
  exposure.reset();
  EXPECT_FALSE(pull(read));
  EXPECT_TRUE(test::untouched(memory));
}

/// No setting asks for this kind yet, so it is handed to the node. Its frames go by TCP.
struct DirectNode {
  DirectNode(int side, std::vector<std::byte> its_memory) : memory(std::move(its_memory)) {
    static const ClusterKey key = ClusterKey::generate();
    Config config{.key = key};
    std::vector<std::shared_ptr<Rail>> rails;
    for (unsigned rail = 0; rail < 3; ++rail) {
      config.lanes[rail].listen = fmt::format("198.18.{}.{}:0", rail, side);
      rails.push_back(
          must(Rail::open({}, must(SocketAddress::parse(config.lanes[rail].listen)), 8)));
    }
    auto kind = std::make_unique<Direct>(rails);
    exposure = must(kind->expose(memory, /*readable=*/true));
    node::NodeCore::of(node.emplace(must(Node::start(config))))
        .context->movers.add(std::move(kind));
  }

  [[nodiscard]] std::uint64_t pulled_bytes() const {
    return node->snapshot().counters.pulled_bytes;
  }

  std::vector<std::byte> memory;
  std::shared_ptr<void> exposure;
  std::optional<Node> node;
};

TEST(RdmaMovers, CarryPutsAndGetsBetweenNodesAndLeaveThemToTcpWhenTheCablesArePulled) {
  constexpr std::size_t kBlock = 128 << 10;
  DirectNode origin(1, std::vector<std::byte>(2 * kBlock));
  DirectNode target(2, std::vector<std::byte>(kBlock));
  const Region region = must(target.node->register_region(target.memory));
  Endpoint endpoint = origin.node->connect(target.node->address());
  const MutableBytes out = std::span(origin.memory).first(kBlock);
  const MutableBytes back = std::span(origin.memory).last(kBlock);
  std::uint64_t seed = 0;
  const auto go_round = [&] {
    test::fill_pattern(out, ++seed);
    must(endpoint.put(out, region.handle().at(0)));
    endpoint.fence();
    must(endpoint.get(back, region.handle().at(0), Tag{seed}));
    const auto completion = origin.node->completions().wait(test::kPatience);
    EXPECT_TRUE(completion && completion->code == Errc::ok);
    EXPECT_TRUE(test::same(back, out));
  };
  await("both ends have pulled", [&] {
    go_round();
    return std::min(origin.pulled_bytes(), target.pulled_bytes()) > 8 * kBlock;
  });
  const test::Change pulled("for rail in 0 1 2; do ip link set to_a$rail down; done",
                            "for rail in 0 1 2; do ip link set to_a$rail up; done");
  for (int times = 0; times < 10; ++times) go_round();
  EXPECT_GT(origin.node->snapshot().counters.reissued_bytes, 0U);
}

}  // namespace
}  // namespace stile::movers::verbs
