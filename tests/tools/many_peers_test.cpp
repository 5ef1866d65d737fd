// One agent and 4,095 peers, which would need twelve times the descriptors that it has.
#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <numeric>
#include <random>

#include "stile/shared_region.hpp"
#include "support/checks.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

constexpr std::uint64_t kPeers = 4095;
constexpr std::uint64_t kRounds = 3;
constexpr std::uint64_t kPeersAtOnce = 32;
constexpr std::uint64_t kDescriptors = 1024;

constexpr std::uint64_t kTotal = 0;
constexpr std::uint64_t kBlockBytes = 4096;
constexpr std::uint64_t slot_of(std::uint64_t peer) {
  return (peer + 1) * (kBlockBytes + 8);
}
constexpr std::uint64_t counter_of(std::uint64_t peer) {
  return slot_of(peer) + kBlockBytes;
}

struct Limits {
  const char* name;
  std::size_t agent_connections;  ///< 0 is the default.
  std::size_t peers_connections;
};

/// Each endpoint is a peer: the agent shares nothing between two, whichever node they are on.
class TooFewDescriptors : public testing::TestWithParam<Limits> {
 protected:
  Arguments limited_agent() {
    directory.write("agent.toml",
                    fmt::format("max_connections = {}", GetParam().agent_connections));
    Arguments arguments = agent_in(directory, {"--config", directory / "agent.toml"});
    arguments.insert(
        arguments.begin(),
        {"-c", fmt::format(R"(ulimit -n {} && exec "$0" "$@")", kDescriptors), stile_command()});
    return arguments;
  }

  // A dead agent shows at its peers only as peer_failed, so it is asked for its own account.
  void TearDown() override {
    agent.program.signal(SIGTERM);
    EXPECT_THAT(agent.program.finish(), ExitedCleanly());
  }

  void hand_off(std::uint64_t peer, std::uint64_t round) {
    Endpoint& endpoint = endpoints[peer];
    const auto block = std::span(blocks).subspan(peer * kBlockBytes, kBlockBytes);
    std::ranges::fill(block, static_cast<std::byte>(peer + round));
    must(endpoint.put(block, agent.handle.at(slot_of(peer))));
    endpoint.fence();
    must(endpoint.add(agent.handle.at(counter_of(peer)), 1));
    must(endpoint.fetch_add(agent.handle.at(kTotal), 1, Tag{peer}));
  }

  void await_one() {
    const Completion done = node.completions().wait(kForever).value();
    if (!done.ok()) {
      throw std::runtime_error(std::string(endpoints[done.tag].error().value().message()));
    }
    fetched.push_back(done.value);
  }

  ScratchDirectory directory;
  RunningAgent agent{limited_agent(), "/bin/sh"};
  std::vector<std::byte> blocks = std::vector<std::byte>(kPeers * kBlockBytes);
  Node node = must(Node::start({.max_connections = GetParam().peers_connections}));
  std::vector<Endpoint> endpoints;
  std::vector<std::uint64_t> fetched;
};

TEST_P(TooFewDescriptors, AnAgentServesEachOfManyPeersExactlyOnce) {
  std::vector<std::uint64_t> order(kPeers);
  std::iota(order.begin(), order.end(), 0);
  while (endpoints.size() < kPeers) endpoints.push_back(node.connect(agent.address));

  // In a new order each time, so that some peers come back just as they are being closed.
  std::mt19937 random(1);
  for (std::uint64_t round = 0; round < kRounds; ++round) {
    std::ranges::shuffle(order, random);
    for (std::uint64_t at = 0; at < kPeers + kPeersAtOnce; ++at) {
      if (at >= kPeersAtOnce) await_one();
      if (at < kPeers) hand_off(order[at], round);
    }
  }

  std::ranges::sort(fetched);
  for (std::uint64_t at = 0; at < kRounds * kPeers; ++at) ASSERT_EQ(fetched.at(at), at);
  const auto region = must(SharedRegion::open(directory / "region"));
  const auto word = [&](std::uint64_t offset) {
    return read_counter(*reinterpret_cast<std::uint64_t*>(&region.memory()[offset]));
  };
  EXPECT_EQ(word(kTotal), kRounds * kPeers);
  for (std::uint64_t peer = 0; peer < kPeers; ++peer) {
    ASSERT_EQ(word(counter_of(peer)), kRounds) << "peer " << peer;
    ASSERT_TRUE(std::ranges::equal(region.memory().subspan(slot_of(peer), kBlockBytes),
                                   std::span(blocks).subspan(peer * kBlockBytes, kBlockBytes)));
  }
}

constexpr std::size_t kNoCap = 1 << 30;

INSTANTIATE_TEST_SUITE_P(Closing, TooFewDescriptors,
                         testing::Values(Limits{"AtTheAgentsCap", 0, kNoCap},
                                         Limits{"WhenDescriptorsRunOut", kNoCap, kNoCap},
                                         Limits{"AtBothEndsAtOnce", 600, 600}),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace stile::test
