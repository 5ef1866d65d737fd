// A node with more peers than its cap on connections allows, in either role.
#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "support/pair.hpp"

namespace stile::test {
namespace {

enum class Capped : std::uint8_t { origin, target };

constexpr std::size_t kCap = 4;

/// One lane, so that an endpoint is a connection.
Node start_node(bool capped) {
  return must(
      Node::start({.lanes = {{.listen = "127.0.0.1:0"}}, .max_connections = capped ? kCap : 1000}));
}

class ConnectionCap : public testing::TestWithParam<Capped> {
 protected:
  std::uint64_t fetch_add(Endpoint& endpoint) {
    must(endpoint.fetch_add(region.handle().at(0), 1, Tag{}));
    const Completion done = next_completion(origin.completions());
    EXPECT_EQ(done.code, Errc::ok);
    return done.value;
  }

  [[nodiscard]] std::size_t connected() const {
    return std::ranges::count_if(origin.snapshot().endpoints, [](const auto& endpoint) {
      return endpoint.lanes[0].state == LaneState::up;
    });
  }

  std::uint64_t word = 0;
  Node target = start_node(GetParam() == Capped::target);
  Node origin = start_node(GetParam() == Capped::origin);
  Region region = must(target.register_region(std::as_writable_bytes(std::span(&word, 1))));
};

TEST_P(ConnectionCap, ClosesThoseUnusedForLongestAndTheyComeBack) {
  // An endpoint is known in a snapshot by how many bytes it has put: one more than its index.
  const std::vector<std::byte> zeros(2 * kCap);
  std::vector<std::byte> scratch(zeros.size());
  const Region marks = must(target.register_region(scratch));
  std::vector<Endpoint> endpoints;
  std::uint64_t adds = 0;
  while (endpoints.size() < 2 * kCap) {
    Endpoint& endpoint = endpoints.emplace_back(origin.connect(target.address()));
    must(endpoint.put(std::span(zeros).first(endpoints.size()), marks.handle().at(0)));
    EXPECT_EQ(fetch_add(endpoint), adds++);
  }
  await("the cap is kept", [&] { return connected() <= kCap; });
  for (const EndpointSnapshot& endpoint : origin.snapshot().endpoints) {
    const LaneSnapshot& lane = endpoint.lanes[0];
    EXPECT_TRUE(lane.state != LaneState::up || lane.sent_bytes > kCap) << lane.sent_bytes;
  }
  EXPECT_GT(connected(), 0U);
  for (Endpoint& endpoint : endpoints) EXPECT_EQ(fetch_add(endpoint), adds++);
}

TEST_P(ConnectionCap, IsExceededRatherThanRefuseWork) {
  std::vector<Endpoint> endpoints;
  while (endpoints.size() < 4 * kCap) endpoints.push_back(origin.connect(target.address()));
  for (std::uint64_t round = 0; round < 200; ++round) {
    for (Endpoint& endpoint : endpoints) must(endpoint.add(region.handle().at(0), 1, Tag{}));
    for (std::size_t count = 0; count < endpoints.size(); ++count) {
      ASSERT_EQ(next_completion(origin.completions()).code, Errc::ok);
    }
  }
  EXPECT_EQ(read_counter(word), 200 * endpoints.size());
}

INSTANTIATE_TEST_SUITE_P(AtThe, ConnectionCap, testing::Values(Capped::origin, Capped::target),
                         [](const auto& test) {
                           return test.param == Capped::origin ? "origin" : "target";
                         });

}  // namespace
}  // namespace stile::test
