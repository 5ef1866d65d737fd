// A node under attack, and an honest peer that must not notice.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "hostile/raw_peer.hpp"
#include "stile/stile.hpp"
#include "support/forged_frames.hpp"
#include "support/heap.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {

/// For what a node shows only in its snapshot. False after a minute.
template <typename Condition>
bool eventually(Condition condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

class Victim : public testing::Test {
 protected:
  static constexpr std::size_t kBlockBytes = 1 << 20;

  // An attack that is taken for damage never reaches the code that it is meant to try.
  void TearDown() override { EXPECT_EQ(victim.snapshot().counters.damaged_connections, 0U); }

  [[nodiscard]] SocketAddress port(std::size_t lane = 0) const {
    return victim.address().lanes[lane].socket;
  }
  [[nodiscard]] std::uint64_t refused() const {
    return victim.snapshot().counters.connections_refused;
  }

  /// A put into the bait, whose handle every attacker is assumed to have learnt.
  [[nodiscard]] protocol::wire::Descriptor put(std::uint32_t length = 8) const {
    return {.opcode = protocol::wire::Opcode::put, .length = length, .key = bait.handle().key};
  }

  /// Ends the attack: revoking makes it safe to look at the memory.
  [[nodiscard]] std::size_t changed_bytes() {
    bait.revoke();
    return bait_memory.size() - std::ranges::count(bait_memory, std::byte{0});
  }

  /// A connection that has shown the key and been welcomed.
  [[nodiscard]] RawPeer insider(std::size_t lane = 0) const {
    RawPeer peer(port(lane));
    EXPECT_TRUE(peer.shake_hands(key) && peer.say_hello());
    return peer;
  }

  /// Fenced handoffs from the honest node, checked at the victim.
  void expect_handoffs_work(Endpoint& endpoint) {
    constexpr std::uint64_t kHandoffs = 4;
    const RegionHandle to = inbox.handle();
    std::ranges::fill(block, static_cast<std::byte>(++rounds));
    for (std::uint64_t count = 0; count < kHandoffs; ++count) {
      ASSERT_THAT(endpoint.put(block, to.at(8)), Succeeds());
      endpoint.fence();
      ASSERT_THAT(endpoint.add(to.at(0), 1), Succeeds());
      endpoint.fence();
    }
    ASSERT_THAT(endpoint.flush(Tag{}), Succeeds());
    const auto done = honest.completions().wait(std::chrono::minutes(1));
    ASSERT_TRUE(done.value().ok()) << endpoint.error()->message();
    ASSERT_TRUE(inbox.wait_until(0, rounds * kHandoffs, {}).value());
    EXPECT_TRUE(std::ranges::equal(block, inbox.memory().subspan(8)));
  }

  /// The same over connections that have yet to be made.
  void expect_a_newcomer_is_served() {
    auto endpoint = honest.connect(victim.address());
    expect_handoffs_work(endpoint);
  }

  std::vector<std::byte> bait_memory = std::vector<std::byte>(kBlockBytes);
  std::vector<std::byte> inbox_memory = std::vector<std::byte>(8 + kBlockBytes);
  std::vector<std::byte> block = std::vector<std::byte>(kBlockBytes);
  std::uint64_t rounds = 0;

  const ClusterKey key = ClusterKey::generate();
  Node victim = Node::start({.key = key}).value();
  Node honest = Node::start({.key = key}).value();
  Region bait = victim.register_region(bait_memory).value();
  Region inbox = victim.register_region(inbox_memory).value();
};

}  // namespace stile::test
