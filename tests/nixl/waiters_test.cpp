// How long NIXL's transfers wait: behind an earlier one, and at the end of the process.
#include <gtest/gtest.h>

#include <thread>

#include "nixl/agent.hpp"
#include "support/forwarder.hpp"

namespace stile::nixl {
namespace {

using namespace std::chrono_literals;

struct Rank {
  Rank(const char* name, std::chrono::seconds deadline, std::size_t page_bytes = 4096)
      : page(page_bytes), agent(std::make_shared<Backend>(node, name, deadline)) {
    EXPECT_TRUE(agent.register_memory({&range, 1}));
  }

  /// Into its one page.
  Transfer read(Rank& other) {
    PreparedList there =
        agent.new_list(agent.add_peer(other.agent.metadata().value()).value()).value();
    PreparedList here = agent.new_list(agent.backend().self()->name).value();
    EXPECT_TRUE(here.append({range.offset, range.size_bytes}));
    EXPECT_TRUE(there.append({other.range.offset, range.size_bytes}));
    const auto plan = agent.plan(Operation::read, {here}, {there}).value();
    return agent.backend().post(plan, std::nullopt).value().transfer;
  }

  std::vector<char> page;
  ByteRange range{reinterpret_cast<std::uintptr_t>(page.data()), page.size()};
  Node node = Node::start({}).value();
  Agent agent;
};

TEST(NixlWaitersTimed, ForTwoSilentPeersFailTogether) {
  Rank reader("reader", 2s);
  Rank one("one", 2s);
  Rank two("two", 2s);
  ASSERT_TRUE(reader.node.inject({.action = FaultAction::stall}));
  std::vector<Transfer> reads;
  for (Rank* peer : {&one, &two, &one, &two, &one, &two}) reads.push_back(reader.read(*peer));
  ASSERT_EQ(reads.front().wait(1min).error().code(), Errc::peer_failed);
  EXPECT_EQ(reads.back().wait(4s).error().code(), Errc::peer_failed);
}

TEST(NixlWaitersTimed, AreNotChargedForAnotherPeersSilence) {
  Rank reader("reader", 2s);
  Rank silent("silent", 2s);
  Rank healthy("healthy", 2s);
  healthy.page.back() = 'h';
  ASSERT_TRUE(reader.node.inject({.action = FaultAction::stall, .peer = silent.node.address()}));
  const Transfer first = reader.read(silent);
  const Transfer second = reader.read(healthy);
  EXPECT_TRUE(second.wait(1min));
  EXPECT_TRUE(first.done());
  EXPECT_EQ(reader.page.back(), 'h');
}

TEST(NixlExitTimed, WaitsForABatchThatTakesOverTwoSecondsToLand) {
  Rank reader("reader", 10s, 1 << 20);
  Rank owner("owner", 10s, 1 << 20);
  const test::Forwarder slow(owner.node.address().lanes.front().socket, [](const auto& passage) {
    std::this_thread::sleep_for(3us * passage.bytes.size());
  });
  Metadata metadata = Metadata::decode(owner.agent.metadata().value()).value();
  metadata.address.lanes = {{slow.front()}};
  ASSERT_TRUE(reader.agent.add_peer(metadata.encode()));
  const Transfer transfer = reader.read(owner);
  const auto began = std::chrono::steady_clock::now();
  reader.agent.backend().flush();
  EXPECT_TRUE(transfer.wait(0s));
  EXPECT_GT(std::chrono::steady_clock::now() - began, 2500ms);
}

}  // namespace
}  // namespace stile::nixl
